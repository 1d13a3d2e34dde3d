package tessel

import (
	"sync"
	"sync/atomic"
)

// rememberedHomes is how many homes a [recent] remembers, at least.
const rememberedHomes = 100_000

// A recent remembers something for each of the latest homes.
type recent[V any] struct {
	sync.Mutex
	hasAny       atomic.Bool
	newer, older map[home]V
}

func (r *recent[V]) put(at home, value V) {
	r.Lock()
	defer r.Unlock()
	if len(r.newer) == rememberedHomes {
		r.older, r.newer = r.newer, nil
	}
	r.newer = with(r.newer, at, value)
	r.hasAny.Store(true)
}

func (r *recent[V]) forget(at home) {
	r.Lock()
	defer r.Unlock()
	delete(r.older, at)
	delete(r.newer, at)
}

func (r *recent[V]) get(at home) (value V, isKnown bool) {
	r.Lock()
	defer r.Unlock()
	if value, isKnown = r.newer[at]; !isKnown {
		value, isKnown = r.older[at]
	}
	return value, isKnown
}
