# A transfer, hop by hop

## The questions

One machine cannot answer these, since its packets are nearly free and all its nodes share one machine's luck.

1. At 2,500 calls a second on each machine, a typical transfer takes 2.4 times as long as a bare commit beside it. Which of its hops add that? Twenty-four machines are enough to ask this.
2. Which of a node's windows, paces and batches would shorten it?
3. On 80 machines, do leads leave the slow ones within seconds, and what does that do to the tail, beside release 0.5's?
