"""A second, independent check of Tessel's promises. It uses only the docs and the Python package.

`load` and `specialists` define what clients do, and `worker` is the process that does it. `faults`,
`growth` and `backups` run meanwhile. Everything goes into a `record`, which is the only input of
the checks in `safety`, `rounds` and `timing`.
"""
