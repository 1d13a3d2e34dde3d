package tessel

// A Copied is a variable for a setting, which many transactions read and few write. Each host has a
// copy, so a read adds no host to its transaction. A write needs all those hosts.
type Copied[T any] struct{ Handle }

func (Copied[T]) kind() string { return "copied" }

// NewCopied makes a variable with a copy on each of hosts. Any other host gets its copy when a
// transaction there first reads the variable, up to 1,000 copies in all.
func NewCopied[T any](tx *Tx, hosts []Host, value T) (Copied[T], error) {
	return create[Copied[T]](tx, "copied", hosts, declared[T]{value})
}

// Read returns its value. The first attempt after a change may get the old value, and is then rerun.
func (c Copied[T]) Read(tx *Tx) (T, error) {
	return get[T](tx, "copied.read", c.Handle)
}

// Write sets every copy, if the transaction commits.
func (c Copied[T]) Write(tx *Tx, value T) error {
	return tx.do(nil, "copied.write", c.Handle, declared[T]{value})
}
