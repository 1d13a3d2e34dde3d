# A stop by systemd skipped the handover of `--nodes`

## How it showed

With one machine dead, `systemctl restart` of another that ran `--nodes` left hosts down until an override.
The nodes had skipped their handover, and with it the stop note.

## The cause

systemd sends SIGTERM to every process of a unit, and the first process passed its own on. Each node took the
second signal as the order to stop at once, and so stopped while it still led its hosts.

## The fix

A node of `--nodes` now ignores a repeated SIGTERM. When the first process is signalled again it sends SIGINT,
which does stop a node at once. Setting `KillMode=mixed` would have mended only new copies of our own unit.

The [stop note has since gone](spent-stop-note.md), so a restart beside a dead machine needs an override however
the nodes are stopped. What the fix still gives is the handover. With every machine up, a node gave up no lead in 4
stops of 6 before the fix, and every node gave up all its leads in 6 of 6 after it.

## What it cost

A second SIGTERM that is sent straight to one of the nodes no longer hurries it.

## The test

`a_sibling_that_is_sent_sigterm_twice_still_hands_over`, in `crates/tessel-cli/src/node.rs`.
