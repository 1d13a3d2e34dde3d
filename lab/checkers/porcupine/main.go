// Command porcupine says whether a list-append history from `tessel torture` is strictly
// serializable. It exits with 0 if so, 1 if not, and 2 if it cannot tell.
//
// Each transaction is one operation on an object that holds all the lists, and Porcupine searches
// for an order of them that agrees with real time. Two things keep the search small. Lists that no
// transaction joins are separate objects. And since a list only grows, its longest read fixes the
// order of its appends and of the reads between them, so the model allows no other.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/anishathalye/porcupine"
)

const patience = 2 * time.Minute

type call struct {
	Start   int64  `json:"start_ns"`
	End     int64  `json:"end_ns"`
	Outcome string `json:"outcome"`
	Ops     []op   `json:"ops"`
}

// An op appends an element to a list, or reads it.
type op struct {
	appends bool
	key     string
	element int64
	list    []int64
}

func (o *op) UnmarshalJSON(text []byte) error {
	var kind string
	var value json.RawMessage
	if err := json.Unmarshal(text, &[]interface{}{&kind, &o.key, &value}); err != nil {
		return err
	}
	if o.appends = kind == "append"; o.appends {
		return json.Unmarshal(value, &o.element)
	}
	if value == nil {
		return nil
	}
	return json.Unmarshal(value, &o.list)
}

func parse(input io.Reader) ([]call, error) {
	var calls []call
	for decoder := json.NewDecoder(input); decoder.More(); {
		var next call
		if err := decoder.Decode(&next); err != nil {
			return nil, err
		}
		calls = append(calls, next)
	}
	return calls, nil
}

func judge(calls []call) (porcupine.CheckResult, string) {
	lists := longestReads(calls)
	applied := appliedCalls(calls, lists)
	for _, group := range groups(applied) {
		model, history, err := build(group, lists)
		if err != nil {
			return porcupine.Illegal, err.Error()
		}
		if result := porcupine.CheckOperationsTimeout(model, history, patience); result != porcupine.Ok {
			return result, fmt.Sprintf("no order found for the calls around %s", group[0].Ops[0].key)
		}
	}
	return porcupine.Ok, fmt.Sprintf("%d calls are strictly serializable", len(applied))
}

func run(paths []string) (porcupine.CheckResult, string) {
	if len(paths) != 1 {
		return porcupine.Unknown, "usage: porcupine HISTORY"
	}
	file, err := os.Open(paths[0])
	if err != nil {
		return porcupine.Unknown, err.Error()
	}
	defer file.Close()
	calls, err := parse(file)
	if err != nil {
		return porcupine.Unknown, err.Error()
	}
	return judge(calls)
}

func main() {
	result, why := run(os.Args[1:])
	fmt.Println(why)
	os.Exit(map[porcupine.CheckResult]int{porcupine.Illegal: 1, porcupine.Unknown: 2}[result])
}
