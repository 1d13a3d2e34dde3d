package main

import (
	"fmt"
	"math"
	"reflect"

	"github.com/anishathalye/porcupine"
)

// A move is an op, as a step in the life of its list.
type move struct {
	list    int
	appends bool
	// How long the list must be beforehand.
	length int
}

// The state of one list: its length, and how many reads have seen it at that length.
type progress struct{ length, reads int }

func longestReads(calls []call) map[string][]int64 {
	lists := map[string][]int64{}
	for _, c := range calls {
		for _, o := range c.Ops {
			if c.Outcome == "ok" && len(o.list) > len(lists[o.key]) {
				lists[o.key] = o.list
			}
		}
	}
	return lists
}

func place(list []int64, element int64) int {
	for i, each := range list {
		if each == element {
			return i
		}
	}
	return -1
}

// appliedCalls keeps the calls that succeeded, and the appends of each unknown call that was seen.
// The history ends with a read of every key, so one that was never seen can be left out.
func appliedCalls(calls []call, lists map[string][]int64) []call {
	var applied []call
	for _, c := range calls {
		if c.Outcome == "unknown" {
			var appends []op
			for _, o := range c.Ops {
				if o.appends {
					appends = append(appends, o)
					if place(lists[o.key], o.element) >= 0 {
						c.Outcome = "ok"
					}
				}
			}
			c.Ops, c.End = appends, math.MaxInt64
		}
		if c.Outcome == "ok" && len(c.Ops) > 0 {
			applied = append(applied, c)
		}
	}
	return applied
}

// groups splits the calls into sets that share no key. Linearizability holds of the whole exactly
// when it holds of each.
func groups(calls []call) map[string][]call {
	parents := map[string]string{}
	var root func(key string) string
	root = func(key string) string {
		if parent, ok := parents[key]; ok && parent != key {
			parents[key] = root(parent)
			return parents[key]
		}
		return key
	}
	for _, c := range calls {
		for _, o := range c.Ops {
			parents[root(o.key)] = root(c.Ops[0].key)
		}
	}
	groups := map[string][]call{}
	for _, c := range calls {
		key := root(c.Ops[0].key)
		groups[key] = append(groups[key], c)
	}
	return groups
}

func build(calls []call, lists map[string][]int64) (porcupine.Model, []porcupine.Operation, error) {
	numbers, reads := map[string]int{}, map[move]int{}
	var history []porcupine.Operation
	for _, c := range calls {
		var moves []move
		for _, o := range c.Ops {
			if _, ok := numbers[o.key]; !ok {
				numbers[o.key] = len(numbers)
			}
			longest, next := lists[o.key], move{numbers[o.key], o.appends, len(o.list)}
			if o.appends {
				next.length = place(longest, o.element)
			} else if len(o.list) > 0 && !reflect.DeepEqual(o.list, longest[:len(o.list)]) {
				return porcupine.Model{}, nil, fmt.Errorf("%s was read as %v and as %v", o.key, o.list, longest)
			} else {
				reads[next]++
			}
			if next.length < 0 {
				return porcupine.Model{}, nil, fmt.Errorf("%d was appended to %s and never seen", o.element, o.key)
			}
			moves = append(moves, next)
		}
		history = append(history, porcupine.Operation{Input: moves, Call: c.Start, Return: c.End})
	}
	return porcupine.Model{
		Init:  func() interface{} { return make([]progress, len(numbers)) },
		Equal: reflect.DeepEqual,
		Step: func(state, input, _ interface{}) (bool, interface{}) {
			return step(state.([]progress), input.([]move), reads)
		},
	}, history, nil
}

// step refuses an append while a read of the shorter list is still to come, since none could follow.
func step(before []progress, moves []move, reads map[move]int) (bool, []progress) {
	after := append([]progress(nil), before...)
	for _, m := range moves {
		list := &after[m.list]
		switch {
		case list.length != m.length:
			return false, nil
		case !m.appends:
			list.reads++
		case list.reads < reads[move{m.list, false, m.length}]:
			return false, nil
		default:
			*list = progress{length: list.length + 1}
		}
	}
	return true, after
}
