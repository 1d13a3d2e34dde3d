package tessel

import "context"

// An Alteration is some changes that [OrderedMap.Alter] makes together.
type Alteration struct {
	// AddIndexes and Numbers are as in a [Schema]. To give an index other fields, drop it too.
	AddIndexes map[string][]string
	Numbers    []string
	// DropIndexes and RebuildIndexes have the names of indexes.
	DropIndexes, RebuildIndexes []string
	// Counters has the fields to make counters. PartitionBy is as in a [Schema], unless it is zero.
	Counters    []string
	PartitionBy int
	// Spread gives the map a part on every host, and Hosts one on each of those.
	Spread bool
	Hosts  []Host
	// Bytes says that no indexed value of 16 bytes is an integer of Rust's.
	Bytes bool
	// Resume finishes the alteration that is under way, and Cancel calls it off. Either goes alone.
	Resume, Cancel bool
}

// Alter changes the map while it is in use, and reports whether there was anything to do.
//
// If a record does not fit, [ErrMisuse] names it, and the map stays as it was. After a [*PartlyAlteredError]
// the alteration may be under way. Then make the same call again, or resume or cancel it.
func (m OrderedMap[K, V]) Alter(ctx context.Context, c *Client, a Alteration) (changed bool, err error) {
	if err := refuseNesting(ctx); err != nil {
		return false, err
	}
	options := map[string]any{
		"add_indexes": a.AddIndexes, "drop_indexes": a.DropIndexes, "rebuild_indexes": a.RebuildIndexes,
		"numbers": a.Numbers, "bytes": a.Bytes, "resume": a.Resume, "cancel": a.Cancel,
		"counters": a.Counters, "spread": a.Spread,
	}
	if a.Hosts != nil {
		options["hosts"] = a.Hosts
	}
	if a.PartitionBy != 0 {
		options["partition_by"] = a.PartitionBy
	}
	err = c.ask(ctx, &changed, "alter", m.Handle, options, decimalsOf[V](), namesOf[V](), defaultedOf[V]())
	if partly, ok := err.(*PartlyAlteredError); ok {
		partly.Cause = contextError(ctx, partly.Cause)
	}
	return changed, err
}
