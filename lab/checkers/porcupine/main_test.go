package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/anishathalye/porcupine"
)

func line(start, end int, outcome, ops string) string {
	return fmt.Sprintf(`{"start_ns":%d,"end_ns":%d,"outcome":%q,"ops":[%s]}`, start, end, outcome, ops)
}

func expect(t *testing.T, name string, want porcupine.CheckResult, lines ...string) {
	calls, err := parse(strings.NewReader(strings.Join(lines, "\n")))
	if err != nil {
		t.Fatal(err)
	}
	if got, why := judge(calls); got != want {
		t.Errorf("%s is %s: %s", name, got, why)
	}
}

func TestSoundHistoriesPass(t *testing.T) {
	expect(t, "a read beside an append", porcupine.Ok,
		line(1, 5, "ok", `["append","x",1],["r","x",[1]]`),
		line(2, 6, "ok", `["r","x",[]]`))
	expect(t, "unknown calls, one late and one lost", porcupine.Ok,
		line(1, 2, "unknown", `["append","x",1],["r","x",null]`),
		line(1, 2, "unknown", `["append","x",2]`),
		line(3, 4, "ok", `["r","x",[]]`),
		line(5, 6, "ok", `["r","x",[1]]`))
}

func TestPlantedAnomaliesFail(t *testing.T) {
	last := line(8, 9, "ok", `["r","x",[1]],["r","y",[2]]`)
	both := line(1, 4, "ok", `["append","x",1],["append","y",2]`)
	for name, lines := range map[string][]string{
		"a stale read":      {both, line(5, 6, "ok", `["r","x",[]]`), last},
		"a fractured read":  {both, line(2, 3, "ok", `["r","x",[1]],["r","y",[]]`), last},
		"a lost append":     {both, line(5, 6, "ok", `["append","x",3]`), last},
		"an invented value": {line(1, 4, "ok", `["append","x",1]`), last},
		"a failed call":     {line(1, 4, "fail", `["append","x",1],["append","y",2]`), last},
		"a fork":            {both, line(2, 3, "ok", `["r","x",[7]]`), last},
		"write skew": {
			line(1, 4, "ok", `["r","y",[]],["append","x",1]`),
			line(1, 4, "ok", `["r","x",[]],["append","y",2]`), last},
		"causal reverse": {
			line(1, 2, "ok", `["append","x",1]`), line(3, 4, "ok", `["append","y",2]`),
			line(0, 5, "ok", `["r","x",[]],["r","y",[2]]`), last},
	} {
		expect(t, name, porcupine.Illegal, lines...)
	}
}
