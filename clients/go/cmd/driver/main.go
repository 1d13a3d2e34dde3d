// Driver runs the conformance suite's expressions on this package. clients/conformance defines them.
package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"sync"
	"time"

	tessel "tessel/clients/go"
)

// thrown is an error that a body returns itself.
type thrown struct{}

func (thrown) Error() string { return "the body failed" }

var (
	client              *tessel.Client
	keptTx              *tessel.Tx
	variables, commands sync.Map
	notes               []any
	notesLock           sync.Mutex
)

// A place is where an expression is evaluated.
type place struct {
	ctx context.Context
	tx  *tessel.Tx
}

func (p place) branch(expression any) func(*tessel.Tx) (any, error) {
	return func(tx *tessel.Tx) (any, error) { return place{tx.Context(), tx}.eval(expression) }
}

func (p place) eval(expression any) (any, error) {
	switch e := expression.(type) {
	case []any:
		return p.form(e[0].(string), e[1:])
	case float64:
		if e == float64(int64(e)) {
			return int64(e), nil
		}
	}
	return expression, nil
}

// form evaluates the expressions that decide when their arguments are evaluated.
func (p place) form(name string, args []any) (result any, err error) {
	switch name {
	case "atomically":
		if len(args) > 1 {
			var cancel func()
			p.ctx, cancel = context.WithTimeout(p.ctx, seconds(args[1]))
			defer cancel()
		}
		return tessel.Atomically(p.ctx, client, p.branch(args[0]))
	case "snapshot":
		read := func(s *tessel.Tx) (err error) {
			result, err = p.branch(args[0])(s)
			return err
		}
		if len(args) > 1 {
			err = client.SnapshotFor(p.ctx, seconds(args[1]), read)
		} else {
			err = client.Snapshot(p.ctx, read)
		}
		return result, err
	case "other_code":
		return tessel.Atomically(p.ctx, client, func(tx *tessel.Tx) (any, error) { return p.branch(args[0])(tx) })
	case "named":
		return tessel.Atomically(tessel.Named(p.ctx, args[0].(string)), client, p.branch(args[1]))
	case "or_else":
		var branches []func(*tessel.Tx) (any, error)
		for _, arg := range args {
			branches = append(branches, p.branch(arg))
		}
		return tessel.OrElse(p.tx, branches[0], branches[1:]...)
	case "catch":
		run := func(tx *tessel.Tx, expression any) (err error) {
			result, err = p.branch(expression)(tx)
			return err
		}
		err = tessel.Catch(p.tx, func(tx *tessel.Tx) error { return run(tx, args[0]) },
			func(tx *tessel.Tx, _ thrown) error { return run(tx, args[1]) })
		return result, err
	case "try":
		if result, err = p.eval(args[0]); err != nil {
			result, _ = describe(err)
		}
		return result, nil
	case "in_background":
		go p.eval(args[0])
		return nil, nil
	case "together", "in_thread":
		values, errs := make([]any, len(args)), make([]error, len(args))
		var group sync.WaitGroup
		for i, arg := range args {
			group.Go(func() { values[i], errs[i] = p.eval(arg) })
		}
		group.Wait()
		return values, errors.Join(errs...)
	case "repeat":
		for i := int64(0); i < int64(args[0].(float64)) && err == nil; i++ {
			variables.Store("i", i)
			_, err = p.eval(args[1])
		}
		return nil, err
	case "on":
		host, _ := p.eval(args[0])
		return p.branch(args[1])(p.tx.On(convert(host, reflect.TypeFor[tessel.Host]()).Interface().(tessel.Host)))
	case "with_kept_tx":
		return p.late(args[0])
	}
	values := make([]any, len(args))
	for i, arg := range args {
		if values[i], err = p.eval(arg); err != nil {
			return nil, err
		}
	}
	return p.function(name, values)
}

// late evaluates an expression with the kept tx, and gives its panic as an error.
func (p place) late(expression any) (_ any, err error) {
	defer func() { err, _ = recover().(error) }()
	return p.branch(expression)(keptTx)
}

func (p place) function(name string, args []any) (any, error) {
	if function, ok := p.functions()[name]; ok {
		return call(reflect.ValueOf(function), args)
	}
	if maker, ok := makers[name]; ok {
		if name == "new.mvar" && len(args) == 0 {
			maker = tessel.NewEmptyMVar[any]
		}
		return call(reflect.ValueOf(maker), append([]any{p.tx}, args...))
	}
	kind, verb, _ := strings.Cut(name, ".")
	if v, ok := args[0].(tessel.Variable); ok && kind == "map" && strings.HasSuffix(untyped(v).Kind(), "-map") {
		kind = untyped(v).Kind()
	}
	target, err := typed(kind, args[0])
	if err != nil {
		return nil, err
	}
	method := reflect.ValueOf(target).MethodByName(methodName(verb))
	return call(method, append([]any{p.tx}, args[1:]...))
}

func untyped(v any) tessel.Handle { return v.(tessel.Variable).Untyped() }

func typed(kind string, v any) (any, error) {
	if _, ok := v.(tessel.Fields[any, any]); ok {
		return v, nil
	}
	return call(reflect.ValueOf(casts[kind]), []any{v})
}

func property(v any, method string, args ...any) (any, error) {
	target, _ := typed(untyped(v).Kind(), v)
	return call(reflect.ValueOf(target).MethodByName(method), args)
}

func methodName(verb string) (name string) {
	if renamed, ok := map[string]string{"wait": "Acquire", "signal": "Release"}[verb]; ok {
		return renamed
	}
	for word := range strings.SplitSeq(verb, "_") {
		name += strings.ToUpper(word[:1]) + word[1:]
	}
	return name
}

// call gives a result that may be absent as a list of one or none, and two results as a list of two.
func call(function reflect.Value, args []any) (any, error) {
	signature, in := function.Type(), make([]reflect.Value, len(args))
	for i, arg := range args {
		if last := signature.NumIn() - 1; signature.IsVariadic() && i >= last {
			in[i] = convert(arg, signature.In(last).Elem())
		} else {
			in[i] = convert(arg, signature.In(i))
		}
	}
	var results []any
	for _, result := range function.Call(in) {
		if result.Type() != reflect.TypeFor[error]() {
			results = append(results, result.Interface())
		} else if !result.IsNil() {
			return nil, result.Interface().(error)
		}
	}
	switch {
	case len(results) < 2:
		return append(results, nil)[0], nil
	case results[1] == true:
		return results[:1], nil
	case results[1] == false:
		return []any{}, nil
	}
	return results, nil
}

func convert(value any, to reflect.Type) reflect.Value {
	if value == nil {
		return reflect.Zero(to)
	}
	if items, ok := value.([]any); ok && to.Kind() == reflect.Slice {
		slice := reflect.MakeSlice(to, 0, len(items))
		for _, item := range items {
			slice = reflect.Append(slice, convert(item, to.Elem()))
		}
		return slice
	}
	if v, ok := value.(tessel.Variable); ok && to.Kind() == reflect.Struct {
		value, _ = typed(v.Untyped().Kind(), v)
	}
	return reflect.ValueOf(value).Convert(to)
}

func makeMap(parts ...any) any {
	entries := map[any]any{}
	for i := 0; i < len(parts); i += 2 {
		key := parts[i]
		switch slice := key.(type) {
		case []any:
			key = [2]any(slice)
		case []byte:
			key = [1]byte(slice)
		}
		entries[key] = parts[i+1]
	}
	return entries
}

func note(value any) {
	notesLock.Lock()
	defer notesLock.Unlock()
	notes = append(notes, value)
}

func readNotes() []any {
	notesLock.Lock()
	defer notesLock.Unlock()
	return notes
}

func seconds(value any) time.Duration {
	return time.Duration(convert(value, reflect.TypeFor[float64]()).Float()*1000) * time.Millisecond
}

func render(value any) any {
	switch value := value.(type) {
	case tessel.Variable:
		if id := value.Untyped().ID(); id != "" {
			return []any{"handle", id}
		}
		return nil
	case tessel.Entry[any, any]:
		return render([]any{value.Key, value.Value})
	case tessel.Entry[int, any]:
		return render([]any{value.Key, value.Value})
	case tessel.Entry[int, int64]:
		return render([]any{value.Key, value.Value})
	case time.Time:
		return float64(value.UnixMilli()) / 1000
	case [1]byte:
		return render(value[:])
	case []byte:
		return []any{"bytes", hex.EncodeToString(value)}
	}
	switch v := reflect.ValueOf(value); {
	case v.CanInt() || v.CanUint():
		return []any{"int", fmt.Sprint(value)}
	case v.Kind() == reflect.Slice || v.Kind() == reflect.Array:
		list := []any{"list"}
		for _, item := range v.Seq2() {
			list = append(list, render(item.Interface()))
		}
		return list
	case v.Kind() == reflect.Map:
		entries := []any{"map"}
		for key, item := range v.Seq2() {
			entries = append(entries, render(key.Interface()), render(item.Interface()))
		}
		return entries
	}
	return value
}

var errorKinds = map[error]string{
	thrown{}: "Thrown", tessel.ErrRetry: "Retry", tessel.ErrUnreachable: "Unreachable",
	context.DeadlineExceeded: "Timeout", context.Canceled: "Cancelled", tessel.ErrClosed: "Closed",
	tessel.ErrNotFound: "NotFound", tessel.ErrNameTaken: "NameTaken", tessel.ErrTooLarge: "TooLarge",
	tessel.ErrBadValue: "BadValue", tessel.ErrWrongType: "WrongType", tessel.ErrOverflow: "Overflow",
	tessel.ErrMisuse: "Misuse", tessel.ErrForgotten: "Forgotten", tessel.ErrLeaseLost: "LeaseLost",
	tessel.ErrFull:         "Full",
	tessel.ErrSnapshotLost: "SnapshotLost", tessel.ErrFeedLost: "FeedLost",
}

func describe(err error) (kind, message string) {
	if doubt := new(tessel.InDoubtError); errors.As(err, &doubt) {
		return "InDoubt", doubt.ID
	}
	if load := new(tessel.PartlyLoadedError); errors.As(err, &load) {
		kind, _ = describe(load.Cause)
		return "PartlyLoaded by " + kind, strings.Join(load.InDoubt, " ")
	}
	if alter := new(tessel.PartlyAlteredError); errors.As(err, &alter) {
		return "PartlyAltered", strings.Join(alter.InDoubt, " ")
	}
	if errors.As(err, new(*tessel.UndecodableError)) {
		return "Undecodable", err.Error()
	}
	for known, kind := range errorKinds {
		if errors.Is(err, known) {
			return kind, err.Error()
		}
	}
	return "Unknown", err.Error()
}

// A Decimal stands in for that of any library.
type Decimal struct{ text string }

func (d Decimal) MarshalText() ([]byte, error) { return []byte(d.text), nil }

func main() {
	input := json.NewDecoder(bufio.NewReader(os.Stdin))
	for {
		var command []any
		if input.Decode(&command) != nil {
			return
		}
		ctx, cancel := context.WithCancel(context.Background())
		commands.Store(command[0], cancel)
		go func() {
			reply := map[string]any{"id": command[0]}
			if value, err := (place{ctx: ctx}).eval(command[1]); err != nil {
				reply["error"], reply["message"] = describe(err)
			} else {
				reply["value"] = render(value)
			}
			line, _ := json.Marshal(reply)
			fmt.Println(string(line))
		}()
	}
}
