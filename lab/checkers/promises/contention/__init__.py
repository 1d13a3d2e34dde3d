"""The load of `check.py --contention`: every kind of variable against a model, and the fast paths.

`load`, `jobs` and `specialists` define what clients do, `worker` is the process that does it, and
`crew` starts, kills and pauses those processes. `run` conducts all that while `check.py` deals its
faults to the nodes. Everything goes into a `record`, which is the only input of the checks in
`safety`, `rounds`, `jobs` and `timing`. `verdict` runs them.
"""
