package tessel

import (
	"encoding/json"
	"errors"
	"testing"
)

func TestACopyThroughJSONIsRefusedSinceItWouldLoseTheReference(t *testing.T) {
	handle, err := hold(packed{})
	if err != nil {
		t.Fatal(err)
	}
	defer handle.Close()
	if text, err := json.Marshal(map[string]Var[int]{"stock": {handle}}); !errors.Is(err, ErrBadValue) {
		t.Fatalf("it gave %s and %v", text, err)
	}
}
