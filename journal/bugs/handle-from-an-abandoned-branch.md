# A second connection stored a handle that led nowhere

**How it showed.** A body made a variable in a branch that was then abandoned, and returned its handle. The same
connection refused to store that handle. Another connection of the process stored it, and its reader got `NotFound`.

**Cause.** The session that makes a variable marks it as uncommitted until a commit that creates it is sent. A commit
looked only at its own session's marks, though a handle works with every connection of its process.

**Fix.** A variable's id names its maker, and the process lists its sessions by their makers (`link/makers.rs`). A commit
asks the maker of each variable that it refers to. The mark lasts while that session holds the variable, and a session
lingers for its handles. Below the C ABI, a closed connection gave up its holds once another was sure of them. It now keeps
those that are marked. All five languages share both changes.

| other way | why not |
| --- | --- |
| Put a flag in the handle | A value reaches the commit as bytes, and four languages pass their handles as bytes too. Each would need its own check. |
| Ask every session of the process | A commit would take a lock for each connection and each reference. |
| Have the variable's host refuse the commit | It would cover other processes too. But it is a new rule in the commit protocol, and a handle [may rightly arrive before its variable](handle-sent-before-its-commit.md). |

**Cost.** One lookup for each reference that a commit stores. It was not timed.

**What is not checked.** A handle that has gone to another process, by a fork, a pickle or its text. Its use there fails with `NotFound`.

**Test.** "Nor can another connection store one", in `clients/conformance/cases/misuse.yaml`, in all five languages.
