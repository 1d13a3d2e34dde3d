# Release 0.5 on many machines

## The questions

The [retry budget, patience, gossip of leaders and waiting acknowledgements](suspicion.md) had run only on one machine. That cannot answer these, because it carries
a fortieth of 1,000 nodes' load, its packets are nearly free, and all its nodes share one machine's luck.

1. Do 1,000 nodes and 24,000 workers hold 200,000 a second for three minutes, through a real power loss, with every check passing?
2. Do they keep their rate in a burst that they cannot carry, and how soon after it are they normal?
3. On 80 machines of 4 cores, at 100,000 and 200,000 a second, what is the tail beside a bare commit's and beside release 0.4's? Which machines make it, and are any wakeups late?
4. How long does a failover from a frozen node take there?
5. What limits the busiest node, and does anything cost a node in proportion to the cluster's size?

Five machines rehearse the scripts first.
