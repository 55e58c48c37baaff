# The remedies, on 170 machines

## The questions

[On 600 machines](where-the-time-goes.md) batches waited for pairs of slow machines, for the top merchant's place and for cold code. Since then machines are ranked and paired by speed, a split key's second round is one hop,
a batch has fewer messages, and a worker on one core compiles less.

1. **Is the job now on time from its first batch,** at a worker's load on 600 and with the top merchant of full size?
2. **Does it stay so under each kind of fault?**
3. **What is on the critical path now?**
