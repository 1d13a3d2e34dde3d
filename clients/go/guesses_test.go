package tessel

import "testing"

func TestAPanicFromAWrongGuessDoesNotReachTheCaller(t *testing.T) {
	c, other := connect(t), connect(t)
	counter := newCounter(t, c)
	setting, err := Atomically(t.Context(), c, func(tx *Tx) (Var[int], error) { return NewVar(tx, 0) })
	if err != nil {
		t.Fatal(err)
	}
	// On a busy machine, a value may grow too old to be guessed.
	panics := 0
	for call := 0; panics == 0; call++ {
		latest := call / 20
		if call == 2000 {
			t.Fatal("nothing was ever guessed")
		} else if call%20 == 0 {
			if err := other.Atomically(t.Context(), func(tx *Tx) error { return setting.Write(tx, latest) }); err != nil {
				t.Fatal(err)
			}
		}
		err := c.Atomically(t.Context(), func(tx *Tx) error {
			if value, err := setting.Read(tx); err == nil && value != latest {
				panics++
				panic("the setting is out of date")
			}
			return counter.Add(tx, 1)
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
