# The size of a group

**Problem.** A group should be large enough that planning costs little, and small enough to react to load and to new
workers.

The second half turned out not to apply. Placement changes by a new attempt at any batch, not at a group's end, and
plans are sent 10 s ahead. So the size decides only how often the coordinator sends a message to each worker.

## Two rules

- **A fixed span:** as many batches as the job runs in 5 s.
- **Additive increase, multiplicative decrease** (5a4ad9a): start at 10, add 10 while sending a plan takes over 0.2% of
  the group's time, and halve under 0.05%.

`takt bench --scheduling`, the two builds in turn, three times each, on an 8-core VM with Java 25:

| | messages a batch | coordinator CPU a batch, ms | a batch, ms |
| --- | --- | --- | --- |
| 4 workers, span | 0.005, 0.007, 0.005 | 0.009, 0.011, 0.011 | 0.54, 0.73, 0.61 |
| 4 workers, AIMD | 0.031, 0.029, 0.030 | 0.011, 0.013, 0.012 | 0.53, 0.59, 0.54 |
| 600 stand-ins, span | 28, 24, 28 | 2.95, 2.70, 2.49 | 100 |
| 600 stand-ins, AIMD | 42, 49, 48 | 3.30, 3.30, 2.30 | 100 |

CPU and time differ by no more than the noise. AIMD sends more messages, since it is still climbing after 30 s, and it
starts again with every attempt. We kept the span: it is right at once and has no state.

## What is left

At 600 workers the target was 2 ms a batch, and we are at 2.7. A message costs the coordinator about 100 µs, mostly in
waking up and in the system call. About half are plans and half heartbeats. Sending the plan to the committer alone, to
go down the tree with its news, would remove the first half.

A wrong guess: we thought messages were all of it. The balancer added up 16,384 key groups four times a second, for loads
that came every five. With that and clock requests made rarer, 5.7 ms became 4.0 on a busy machine.
