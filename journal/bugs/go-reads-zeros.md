# Go read another type as zeros

**How it showed.** A job `{"bin": "A1", "count": 5}` was claimed as a struct without tags, as zeros
and with no error. A struct that embedded a `time.Time` and a `netip.Addr` was stored without
either.

**The cause.** A field that was not stored kept its zero. An embedded struct was stored by its
exported fields, and those two have none. Embedding both also hides their `MarshalText`, on which
the only check depended.

**The fix.** A field may be absent only if it can be nil, as with `Option` in Rust, and a struct
must have at least one of the stored fields. An embedded field is refused if its content would be
lost. That includes one that is embedded by pointer, through an unexported type, or further down.

**The cost.** A field that is added to a struct later must be a pointer, or another type that can be
nil, if older values are to be read.

**The test.** `TestARecordOfAnotherTypeIsNotReadAsZeros` and `TestAnEmbeddedFieldIsNeverDropped`, in
`clients/go/tessel_test.go`.
