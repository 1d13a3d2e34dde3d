# The simulator took a blank voter for rebuilt

**Found by** seed 300048861 of `--machines --twins --reshape`, in which a host waited for an operator for ever.

**The cause.** The wait was right. A node lost its disk just as a move gave it a vote, and the host's other nodes then lost power. The simulator asked only running replicas who had a vote,
so it took the node for rebuilt. It then emptied a second of the host's disks, and its operator, who knew of only one, accepted no loss.

**The fix.** A node stays in doubt while it lags in a host that is moving to it, and another node of that host is down. So the second disk is not spoilt then, as at any other time when one is being rebuilt.

**The test.** The seed's run is the same until another disk would be spoilt, and passes. No story keeps the case.
