# A joiner that lost its folder left a host that was never served

## How it showed

A program opened a temporary folder with `join`, and closed it at once. Its host was never served, so no backup
could be taken, the followers failed `/ready`, and the node could not be removed. A join that was killed did the same.

## The cause

Only the joiner's folder had the host's first, empty state, until a leader sent it to the followers. Blank
followers cannot tell a new host from one whose disks were lost, so they rightly waited for ever.

## The fix

- As soon as the map admits it, the joiner orders both followers to save the first state (`Request::Found`). A
  follower is then like one with an old disk, which `rejoin` allows for, so a late order can hide no data.
- `open` returns only once the followers of a new host take part. Until then they need its answers.
- `tessel refound` makes a lost joiner's folder again. It is the way out for a join that died before its order, for
  a host with no followers, and for clusters that were already stuck. It needs `--accept-data-loss`, and refuses if
  the map or any replica shows that the host has had data.

We did not let blank replicas found a host because the map says that it is new. A node's map may be old.

## What it cost

A join waits for two more flushes, and `open` for the first election. Each wait ends after ten seconds. The wire
format has one more request.

## The test

Those in `crates/tessel-cli/tests/processes/joining.rs`, and `a_late_order_to_found_loses_nothing` in
`crates/tessel-core/src/replica/tests/coming_back.rs`.
