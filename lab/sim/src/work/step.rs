//! The steps from which a simulated transaction's body is made.

use std::time::Duration;

use tessel_wire::{HostId, Key, Shape, VarId};
use tessel_worker::Items;

use crate::deferred::Deferred;

/// One step of a transaction's body. Every value that it writes or puts is unique in the run.
#[derive(Clone, Debug)]
pub enum Step {
    /// Creates a variable of any kind.
    Create(HostId, Shape),
    /// Reads a variable.
    Read(Key),
    /// Reads several in one batch.
    ReadMany(Vec<Key>),
    /// Runs steps concurrently. None of them may branch.
    Join(Vec<Step>),
    /// Adds to the list in a variable.
    Append(Key),
    /// Writes a variable without reading it.
    Set(Key),
    /// The same, with a value of this many bytes.
    Fill(Key, usize),
    /// Writes back what it reads.
    Rewrite(Key),
    /// Moves an amount from the first variable to the second. Retries while the first is short.
    Transfer(Key, Key, u64),
    /// Reads a variable, and lets its value choose the next step.
    Choose(Key, Vec<Step>),
    /// Creates a variable on this host, and stores a reference to it.
    Link(Key, HostId),
    /// Appends to the variable that this one refers to, if any.
    Follow(Key),
    /// Reads the variable that this one refers to, if any.
    Trace(Key),
    /// Stores references to all that the attempt has created.
    Name(Key),
    /// Creates a variable on this host, and keeps a handle on it. The steps that use the worker's
    /// handles take the nth of those that it has, and do nothing if it has none.
    Make(HostId),
    /// Keeps a handle on what this variable refers to, if anything.
    Grab(Key),
    /// The same, for the variable of a handle.
    Visit(usize),
    /// Stores a handle in a variable.
    Pass(usize, Key),
    /// Stores the first handle in the variable of the second.
    Tie(usize, usize),
    /// Adds a handle to a bag or an unbounded queue.
    Post(usize, Items),
    /// Removes an item, and keeps the handle in it, if any. Retries while there is none.
    Collect(Items),
    /// Drops a handle once the call has succeeded.
    Discard(usize),
    /// Retries until the variable differs from what the call first saw in it.
    AwaitChange(Key),
    /// Adds to a counter.
    Add(Key, i64),
    /// Takes from a counter. Retries while it is short.
    Take(Key, i64),
    /// The same, but a first attempt does not ask whether there is enough.
    Deduct(Key, i64),
    /// Reads a counter.
    Count(Key),
    /// Adds an item to a bag or an unbounded queue.
    Put(Items),
    /// Adds an item to a queue with this capacity. Retries while it is full.
    PutBounded(VarId, i64),
    /// Removes an item. Retries while there is none.
    Pop(Items),
    /// An operation that a host may run. It keeps any handle that it takes.
    Later(Deferred),
    /// Looks at the front of a queue. Retries while it is empty.
    Peek(VarId),
    /// Counts the items.
    Len(Items),
    /// Fills a slot of a table, and counts that as a map does if it was empty.
    Insert(Key),
    /// Empties a slot of a table, and counts that as a map does.
    Remove(Key),
    /// Lists a table's filled slots, and reads them.
    Entries(VarId),
    /// Uses a copied variable or a counter field.
    Kind(super::KindStep),
    /// Runs the second steps if the first retry.
    OrElse(Vec<Step>, Vec<Step>),
    /// Runs the second steps if the first fail.
    Catch(Vec<Step>, Vec<Step>),
    /// Retries.
    Retry,
    /// Fails with an error of the body's own.
    Fail,
    /// Sleeps for this long.
    Sleep(Duration),
}
