# TypeScript's `insertMany` stored nothing in a rerun

**Found by** looking for a bug of the Python client in the others.

**How it showed.** A body passed `insertMany` or `getMany` an iterator that was made outside it. After a rerun the call
succeeded, with no entries.

**Cause.** The first attempt used the iterator up. Rust, Go and Java take slices or collections there.

**Fix.** A call remembers what each iterator gave (`iterators.ts`).

**Cost.** The items are kept for as long as the iterator is.

**Test.** "an iterator that was made outside a body gives each attempt all its items".
