# Twins and pairs on 248 one-core machines

## The questions

On 256 machines 2b5a7ad3 was late for its first 38 s, never started its twin, and then had a p99 of 695 ms. Since then frames go by range, both copies start before the clock, and pairs exist behind a switch.
One machine has neither the cores nor a network to try that on.

1. **Is the job on time from its first batch, and protected?** How long does the first output take, beside 2b5a7ad3 on the same machines?
2. **Twins, hedged pairs or eager pairs?** Calm, while ten workers stall for 350 ms every 2 s, while ten freeze or die, and when a whole pair dies.
3. **What makes the batches that are still late?**

The cluster is as large as that of the earlier run, less eight workers: above 256 machines in all, this network delays the first packet on a link that has been idle.
Half as many would put each twin on a grid of two hops, where 600 have four.
