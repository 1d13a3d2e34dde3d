# `resolve` of a forgotten commit waits for every host

**How it showed.** The check of the promises asked about a killed worker's doubt, after `--keep-outcomes` had passed. A host that had taken no part in
the commit was down, and `resolve` waited until its timeout. With every host up it said "forgotten" at once. No answer was wrong.

**The cause.** A participant that has no record of a commit, and has forgotten later ones, cannot tell whether it was applied. It was not, if its worker
is still enrolled anywhere, since nothing of a live worker's is forgotten. So `resolve` asks the other hosts (`worker/resolve.rs`).

**Why it is open.** To answer "forgotten" without the absent host would break the promise that a live process can always resolve its commits. A doubt's id
could name a host at which its worker is enrolled, but `resolve` would then still need that host. That was not tried.

**The test.** `known_issue_a_forgotten_commit_is_called_so_while_another_host_is_down` in `lab/sim/tests/forgetting.rs`.
