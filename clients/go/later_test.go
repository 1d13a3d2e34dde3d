package tessel

import (
	"errors"
	"testing"
)

func add[N Integer](t *testing.T, c *Client, from N, amount int64) (N, error) {
	v := must(Atomically(t.Context(), c, func(tx *Tx) (Var[N], error) { return NewVar(tx, from) }))
	sum, err := Atomically(t.Context(), c, func(tx *Tx) (Later[N], error) { return AddLater(tx, v, amount, Guard{}) })
	if err != nil {
		return 0, err
	}
	return sum.Get()
}

func TestASumMustFitItsType(t *testing.T) {
	c := connect(t)
	if must(add(t, c, uint8(250), 5)) != 255 || must(add(t, c, int8(-120), -8)) != -128 {
		t.Error("a sum at the end of its range was wrong")
	}
	expectError(t, errorOf(add(t, c, uint8(250), 6)), ErrOverflow)
	expectError(t, errorOf(add(t, c, int8(120), 8)), ErrOverflow)
	expectError(t, errorOf(add(t, c, uint64(0), -1)), ErrOverflow)
}

func TestAResultCanBeStoredBehindAPointerAndAZeroOneCannot(t *testing.T) {
	c := connect(t)
	last := must(Atomically(t.Context(), c, func(tx *Tx) (Var[*int], error) { return NewVar[*int](tx, nil) }))
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error {
		return WriteResultPointer(tx, last, must(AddLater(tx, must(NewVar(tx, 4)), 1, AtMost(5))))
	}), nil)
	expectError(t, c.Atomically(t.Context(), func(tx *Tx) error { return WriteResultPointer(tx, last, Later[int]{}) }), ErrMisuse)
	expectError(t, errorOf(Later[int]{}.Get()), ErrMisuse)
	if stored := *must(Atomically(t.Context(), c, last.Read)); stored != 5 {
		t.Errorf("stored %d", stored)
	}
}

func TestTheErrorForAnItemOfTheWrongTypeHasThatItem(t *testing.T) {
	_, err := must(Atomically(t.Context(), connect(t), func(tx *Tx) (Later[int], error) {
		texts := must(NewBag[string](tx))
		if err := texts.Put(tx, "tea"); err != nil {
			return Later[int]{}, err
		}
		return TakeLater[int](tx, must(As[Bag[int]](texts)))
	})).Get()
	if errors.Is(err, ErrWrongType) {
		t.Errorf("%v says that nothing was applied", err)
	}
	var taken *UndecodableError
	var item string
	if !errors.As(err, &taken) || taken.Item.Decode(&item) != nil || item != "tea" {
		t.Errorf("%v has the item %q", err, item)
	}
}

func TestAnAdditionWaitsForAModifyOfItsVariable(t *testing.T) {
	got := afterModifyBeside(t, func(tx *Tx, v Var[int]) error { return errorOf(AddLater(tx, v, 10, Guard{})) })
	if got != 11 {
		t.Errorf("an update was lost: the variable holds %d", got)
	}
}
