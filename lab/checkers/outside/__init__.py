"""A second check of Tessel's promises, which knows only the documents and the public package.

`load` and `specialists` are what clients do, `worker` the processes that do it, and `faults`,
`growth` and `backups` what happens meanwhile. All of it goes into a `record`, which is all that
`safety`, `rounds` and `timing` see.
"""
