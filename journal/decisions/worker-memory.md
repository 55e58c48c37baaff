# A worker's memory and JVM flags

**Problem.** The first working version barely held 4 million events a second on 16 cores. Four workers with 1.8 GB of
state had 40 GB resident after a minute flat out, and a profile showed allocation and copying wherever memory was new.
On our virtual machines the first touch of memory costs 0.75 s a GB, and 3 s with huge pages.

Three things kept taking new memory: a young generation that G1 spread over gigabytes, buffers that glibc gave back and
took again, and kept parcels of 120 bytes an event.

## What we chose

| Change | Why |
| --- | --- |
| A fixed young generation, 24 MB a core (4e82211) | It is touched once. A pause takes 2 to 5 ms, about twice a second. |
| glibc keeps freed buffers (4e82211) | Netty frees a chunk when it is empty, which happens to all kept parcels at each checkpoint. |
| Parcels packed by column (e01ec7d) | 50 bytes an event in place of 120, on sockets and in memory. It costs 9% of a lane's time. |
| A checkpoint's early copies are packed at once (a16a029) | They waited unpacked for up to the whole checkpoint. |
| Only paced batches keep parcels (6116a88) | Flat out they fill any cap in seconds. Such a job has no deadline; a loss rebuilds it from its checkpoint. |
| Memory goes back when the last job has gone | One worker went from 1.7 to 0.7 GB, in a pause of 33 ms. |

The first five were measured together, not one by one: the same kind of run then had 7.7 GB resident.

Packing leaves out the bytes that are the same in all of a parcel's records, and a word that repeats the key. The
bit packer of rows and checkpoints was not tried there: it needs more passes over each value, and random 63-bit ids,
which are half of what is left, do not shrink.

## Flags that made no difference

`LaneBenchmark` with two lanes, all variants at once on an otherwise idle 32-vCPU VM, at e17c738. Each cell is the last
report of three runs, in nanoseconds an event.

| Flags | Java 25 | Java 17 |
| --- | --- | --- |
| G1, huge pages | 884, 904, 833 | 1011, 1005, 983 |
| the parallel collector | 918, 908, 829 | 884, 934, 968 |
| no huge pages | 905, 868, 866 | 942, 900, 983 |
| no safepoints in counted loops | 828, 884, 843 | 932, 906, 954 |
| that, and no unrolling | 845, 857, 875 | 894, 881, 947 |
| that, and no range check elimination | 794, 804, 799 | 809, 908, 936 |
| `InlineSmallCode=6000`, `FreqInlineSize=500` | 920, 849, 828 | 800, 961, 1027 |

Reports within one run differ by 10%, and the best row's earlier reports were no better than the first row's. So the
launcher passes none of the loop flags, which would also slow users' numeric loops. It does pass `InlineSmallCode=5000`,
which [paid off only in a cluster](record-path.md#the-second-round). Huge pages
stay because a chain of dependent reads over 256 MB took 241 ns a step with them and 466 ns without, though lanes, which
overlap their misses, showed no gain.

## Collectors

On the cluster at 382acbb: 4 workers, 20 million cards, one copy and `discard`. Only the workers' collector was changed,
not their other flags. Two runs at a time shared a 32-vCPU VM, and each row is one run of 20 s.

| 8 million events a second | p50 | p99 | worst | Workers' cores | Resident |
| --- | --- | --- | --- | --- | --- |
| G1 | 134 ms | 191 ms | 228 ms | 7.4 | 11.9 GiB |
| parallel | 138 ms | 207 ms | 314 ms | 7.7 | 11.5 GiB |
| Shenandoah | 181 ms | 414 ms | 500 ms | 11.4 | 28.7 GiB |
| ZGC | 181 ms | 600 ms | 674 ms | 10.3 | 46.4 GiB |

Unpaced, the parallel collector did 14.1 million a second and G1, in a later run with the VM to itself, 15.0. Shenandoah
did 6.7 million in 68 GiB. ZGC, beside it, came to a halt, probably as the two had used up the VM's memory. Both spread
garbage over the whole heap, and pay for every first touch; we did not try them with a small heap. G1 stays.

## Netty's chunks

At 15 million events a second, lanes spent 4% of their time in Netty's allocator. Before it takes a new chunk it searches
all that are nearly full, and kept parcels fill thousands. Workers now use chunks of 16 MiB in place of 4.

## Running out

Workers ran with `ExitOnOutOfMemoryError`. A function that asked for 8 GB ended all three workers of a local cluster in
turn, and its job stayed `running`.

| Option | Why not, or why |
| --- | --- |
| The coordinator fails a job after some deaths | It cannot tell them from an operator's kills, and the workers are gone by then. Not built. |
| A dying worker leaves a note on its disk | Works only where something restarts it. Not built. |
| Catch the error in the lane | Enough for one huge allocation. On a full heap it strikes any thread, and the loop cannot go on after it. |
| **That, and the loop stands still near the limit** | It then allocates nothing, so the function meets the error alone. What is still held afterwards is state or a leak, and a job is stopped for it. |

On three workers with heaps of 600 MB, beside a fraud job that went on each time, one or two runs each:

| The job | Failed after | Workers |
| --- | --- | --- |
| asks for 8 GB at once | 3 s | stay |
| keeps 20 KB of state for each record, or leaks as much | 9 to 10 s | stay |
| fills a local list without end, with small objects or arrays of 3 MB | 4 to 9 s | stay |
| fills a static list without end | 15 to 17 s | stay; one stood still for 50 s, in collections that freed nothing |

The times are from the submit, and the functions went wild after 1 s. The first version lost workers in two of these.
Arrays of 3 MB fill all of G1's regions while a quarter of the heap counts as free, so a steep rise is now an alarm too.
With the static list, timers on other threads met the error, and so did the lane while it reported its own. They now
outlive it, and a lane frees a reserve first.

With two lanes a worker, the static list still ended one worker in three. And a leak cost the sound job too: one worker
had unloaded the leaking job, whose classes were not yet gone, and blamed the only job left. No job is now blamed within
10 s of another's end.

A stack overflow used to reject its record. With a recursion 25,000 deep, 284 of 3,000 like records were rejected, and
the rest passed once the method was compiled. The same run showed a second fault of that kind: compiled code threw
89,447 of 124,992 `NullPointerException`s without their message, which is the reject's reason.
`-XX:-OmitStackTraceInFastThrow` stops that, and makes such throws slower. Other code is not affected.

## Wrong guesses

- **That escape analysis was the bottleneck.** The larger inlining limits bring allocation on Java 25 from 224 bytes an
  event to none, and a lane's time does not move. The collector's pauses do.
- **That a fixed young generation bounds the heap.** G1 then meets its goal for time spent collecting by doubling the
  heap, which reached 25 GB around 1.6 GB of data. `G1ExpandByPercentOfAvailable=0` stops that (66697c5).
- **That an idle worker can be told by its CPU time.** Heartbeats alone take 1.3% of a core, so memory never went back.
