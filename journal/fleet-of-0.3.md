# Release 0.3 on many machines

## The questions

One machine cannot answer these, because there a packet costs a tenth as much, and all nodes share one machine's luck.

1. Do the settings that were chosen on 32 cores suit machines of 4? Ten machines, each with its share of the peak, can tell.
2. How few machines hold 200,000 a second within 100 ms?
3. On 80 machines, what is the worst p99 beside a bare commit's and beside release 0.2's, also with `--ordered --rush`, and as a machine loses power?
