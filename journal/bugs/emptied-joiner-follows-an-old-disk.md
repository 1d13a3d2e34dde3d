# An emptied second machine is rebuilt from the first one's old disk

**Found by** an outside test of the fixes.

**How it showed.** A cluster grew from two machines to five replicas. Cut off from the rest, the first machine was rolled back in place to when it had two of each host's three replicas.
The second started empty, with its usual `--join`. They served old values, and confirmed writes that were then lost. In one run two replicas diverged.

**The cause,** from reading. [The rules for emptied witnesses](emptied-witness-vouches.md) cover a host that is all on one machine. For this layout they only wait for strangers in the emptied node's own `--peers`, and it names none.

**No fix has been tried.** No test shows it yet.
