# What a worker costs a batch

**The problem.** On [a hundred machines](hundred-machines.md) a light batch takes 55 ms from its close to its commit, and a worker's loop 8 ms of CPU time for it. We wanted fewer messages, hops, wake-ups and fsyncs.
**Little was found.** The loop's profile is flat: sockets and TLS 30%, sleeping and waking 11%, the message codec 8%, and no part of the protocol over 3% by itself.

## Tried, and not kept

One run each, on Java 25.

| idea | result |
| --- | --- |
| Two hops a shuffle on 100 workers, in place of four | Simulated close to commit, p50: 49 ms against 47 at 670,000 a second, and 73 against 72 at 5 million. The median core goes from 13 to 20%. |
| Two hops on 16 workers, in place of one: 12 frames a batch for 30 | At 500,000 a second on loopback, 3.2 cores against 2.9, and 26 ms against 24. |
| On one core, a lane that is woken might run before the loop has flushed its frames. So wake it after the flush. | Three pinned workers with TLS, switching every second, 270 batches each: 11.6 ms against 11.9. With the lane at a lower priority too, 12.0. |
| The compiler might delay each wake-up by a tick, so give it `SCHED_IDLE`. | A sleeper beside a spinner is late by 3.9 ms at p99 at equal priority, but only by 0.09 at the compiler's present one. |
| Segments that are filled with zeros ahead, so that an fsync need not change the file's size | Two writes with fsync took 0.7 ms in place of 1.0, and 1.3 in place of 2.1 with 16 writers. It would write every byte twice. Slower disks may gain more. |
| Keep reflection from generating a class for each field of each message (`CUSTOMIZE_THRESHOLD=-1`) | Workers side by side, CPU seconds in a job's first 65: 15.7 and 15.9 against 15.9 and 15.1. In a second run, 13.8 and 12.6 against 16.8 and 14.2. |
| That, and no inlining of the engine, the store, Netty's channels and streams | 12.3 and 16.1 in that second run. Workers with the same flags differ more than the flags do. |
| That, and those kept from the optimizing compiler | 14.6 and 12.3; then 12.6 and 15.0. Perhaps a tenth, [as before](../decisions/need-and-room.md). |

Half of the optimizing compiler's time in a job's first 50 s goes to the path of a record, which cannot do without it. Two methods, `KeyedLoop.process` and `ScanLoop.process`, take a sixth. The rest is spread over 550 methods.

## Kept

Neither was timed by itself, and both together are below what a run on one machine can show.

- A worker looked for late frames every 8 ms while it awaited any, which was 2.5% of its loop, without the wake-ups. It now sleeps until one can be late: 20 ms for a batch's, 200 for news and 1,000 for a checkpoint's.
- A block's fsync wakes the loop once, and not twice.

## From Kafka to Kafka

Workers' CPU time at 500,000 records a second, 60 to 80 s into the load, with heaps of 512 MB, 48 partitions in and 24 out, and no TLS. One run each, and neither was followed to its check.

| | µs a record | goal |
| --- | --- | --- |
| 2 workers, on 4 cores of a busy Xeon that the brokers and the load share | **2.7**: lanes 0.72, compilers 0.70, encoding 0.32, fetches and cuts 0.31, loops 0.30, the collector 0.11 | 1.2 |
| 16 workers at d0f25d2f, profiled, on 21 cores of a host that kept time back | **20**; the run did not end in its 200 s | 2 |

Late in that run, with their lanes idle, those 16 still took 0.9 cores in loops, 0.7 in fetches and cuts and up to 0.8 in compilers, where the goal is one core for everything. So it is out of reach while all 16 compute batches of 100 ms.
An earlier run of the two never caught up: its lanes spent 95% of their time fetching and unpacking input again, a whole fetch for each batch and partition. The source no longer does that.

## Unpaced

We found no loss against 721f7938 to explain. On 16 quiet cores the release did 20.8 million a second, and d0f25d2f 26.8, or 23.9 under a profiler. On 4 busy cores, in turn, the release did 5.8, 4.2 and 4.7, and the present code 3.9, 4.7 and 5.0.

Lanes take 12.5 of the 16 cores, loops 0.7 and the compiler 0.7. Of the lanes' time about a fifth goes to finding and writing state, and a sixth to packing and sorting parcels. No method has over 6%.
The busiest lane is at 92% and the median one at 78%, so evening them out sooner may be worth up to 8%. That was not tried.

## Dense history

Unpaced, with stored rows, on 2 workers of 2 lanes, and 4 cores for all nodes:

| records a batch | 300 | 3,000 | 30,000 | 200,000 |
| --- | --- | --- | --- | --- |
| million a second | 1.9 | 4.2 | 5.3 | 5.0 |

So half of the full rate needs about 600 records a batch here, and probably more on more lanes, since each sends every other a parcel.

At 300, all that concerns blocks is about a third of the loops, or 8% of the workers. That is the most that [one block for a stretch](../decisions/fused-batches.md#departures-from-the-plan) could gain, so the format stays.
Undo pages grew eightfold within each batch, to 75 KB for 10 KB of copies. Sizing them by the batch before took the collector from 12 to 7% of a core, and the rate from 1.8 to 1.9 million.

Replays keep `StretchRun`. They already [split hot keys](../decisions/small-parcels.md#hot-keys-in-a-replay), and remakes share their bundles, so the live pipeline would add no ability and remove little.
