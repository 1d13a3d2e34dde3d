# Machines with new addresses never all met

## How it showed

Two machines that ran `--nodes 8` were given new addresses at once. Every node ran, and some hosts stayed down.

## The cause

Each node asked each seed once, and a machine's shared port leads to one of its nodes at random. So the nodes
could fall into groups that never learnt each other's addresses.

## The fix

A node asks a seed again until that seed's map has no address that the directory has yet to record. Such a seed is in
touch with the directory, and its map leads to the others.

## What it cost

While new addresses are unrecorded, each node that has just started fetches up to five maps a second.

## The test

`a_seed_is_asked_again_until_the_directory_has_recorded_the_new_addresses`, in
`crates/tessel-node/src/seeds.rs`.
