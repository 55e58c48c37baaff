# G6, G7 and E16: the promised times are missed

**How it showed.** At ef2796fd, from Kafka to Kafka at 500,000 records a second, catching up after a killed worker took 10.9 and 17.7 s in two of six runs, and one
run was late for 25 s with no fault. On 600 machines a fault every 13 s built a backlog. Twins hide one failure at a time.

**Causes.** One is [C18](../bugs.md), which made a Kafka job recover with no fault. A recovery leaves a backlog, which only spare capacity clears: in the simulator, a
cluster that is two thirds busy catches up within 10 s of a frozen worker, and one that is three quarters busy takes 15 s. A new twin loads a checkpoint, and a second
failure in that time costs the usual recovery. Any three losses in two minutes [forced full checkpoints](G6-scattered-losses.md), and
`takt load` [stalled itself](N45-load-stalls-itself.md).

**Open.** `LatenessTest` shows the busy cluster, the second failure, and a worker that returns with cold code, which it models as a slow machine. All three are expected to fail.
The other stalls below need real brokers and a compiler, and no simulated run shows them.

One seed of the storm, 17100275 at cfa8ba0a, misses its catch-up. Power losses kept a job from committing anything of its backlog of 11,000 batches. It then committed about 1,400 a second,
and was still late 10 s after the last fault. So did 9803629 and 9806835 at 2e76cb5c, two of 10,000. Their jobs were resumed only seconds before the limit, and were still committing their backlogs.
Only a faster catch-up would help, so the storm's limit stays as it is.

| stall | worst answer | what was seen |
| --- | --- | --- |
| about 5 s after a killed broker is started again, for 1 s | 0.4 to 0.7 s | Commits are on time. That broker takes 2 to 3 cores, most of it to compile and to load its logs. |
| about 5 s after a killed worker is started again, without twins, mostly for 1 to 2 s | 0.6 to 1.4 s | Commits are mostly on time, so it is the publishing. Probably the returned worker takes a share of it with cold code: its warm-up has no sink. |
| with twins, as a worker is lost or returns | up to 0.7 s | Commits are on time, and one worker compiles. |
| with twins and no fault, about once a run, for under 1 s | 0.4 to 0.6 s | Commits are on time. The cause is not known. |

**A starved host.** No feedback loop was found, and none is ruled out. Where the host kept back a fifth of the CPU, answers were late for as long as that lasted, and on time afterwards.
The source's wait for producers cannot hold up a partition whose records flow, and checkpoints are mirrored only after a layer is lost; both by reading. The two suspects that are left are older
than the fixes: publishers write one batch at a time, and producers are slowed once the backlog is over its bound.

## Runs through Kafka

At 500,000 records a second, with 8 workers and 3 brokers, on virtual machines of 32 AMD EPYC cores with Java 17. Each block is one new machine, and its runs are in order.
Every answer was right in the runs that ended. The last two blocks have the smaller heap for `takt load`.

| commit | twins | CPU kept back, s | late in the calm minute, s | catch-up: a worker killed, s | one frozen | a broker killed |
| --- | --- | --- | --- | --- | --- | --- |
| 79db18f6 | on | 3,421 | **the load had not ended 3 minutes after the last fault** | | | |
| | off | 613 | **26.3** | 1.8 | 9.5 | 3.7 |
| | on | 80 | 0 | 0 | 0 | 4.5 |
| 9955180b | off | 56 | **16.0** | **10.7** | 2.3 | 3.7 |
| | on | 9 | 0 | 0 | 0 | 4.5 |
| | off | 30 | 0 | 2.5 | 4.3 | 4.5 |
| 40a92430 with the fixes of N45, N2 and the scattered losses | off | 152 | 0 | 2.7 | 3.2 | 3.9 |
| | on | 52 | 0 | 0.9 | 0.6 | 4.8 |
| | off | 11 | 0 | 2.5 | 2.7 | 3.8 |
| | on | 91 | 0.3 | 1.6 | 0 | 4.2 |
| | off | 200 | 0 | 2.6 | 2.6 | 6.2 |
| | on | 42 | 0.2 | 3.5 | 0 | 4.5 |
| 318db575 | off | 6 | 0 | 2.5 | 2.6 | 3.7 |
| | on | 38 | 0 | 0 | 0 | 7.3 |
| | off | 15 | 0 | 1.6 | 2.9 | 3.9 |
| | on | 7 | 0 | 0 | 0 | 5.5 |
| | off | 3 | 0 | 1.9 | 2.2 | 5.0 |
| | on | 22 | 0 | 0 | 0 | 4.6 |

A script beside the runs sampled the threads and the commits, and the JVMs logged their pauses.

## Earlier runs

From Kafka to Kafka at 500,000 records a second, with 8 workers, 3 brokers and `--twin off`, on a virtual machine of 32 AMD EPYC cores with Java 17. The two commits took turns.
Every answer was right. The host kept CPU time back in all but the last pair, so only that pair says much, and there the two are alike. The other runs are misses all the same.

| commit | CPU kept back, s | late in the calm minute, s | catch-up: a worker killed, s | one frozen | a broker killed |
| --- | --- | --- | --- | --- | --- |
| ef2796fd | 292 | **49.1** | 1.6 | 3.3 | 3.8 |
| 951a5ad4 | 567 | 0 | 4.1 | **31.6** | 4.1 |
| ef2796fd | 777 | **28.0** | 1.7 | **29.0** | 3.5 |
| 951a5ad4 | 697 | **21.3** | **75.7** | **53.6** | **23.6** |
| ef2796fd | 12 | 0 | 1.7 | 4.2 | 5.9 |
| 951a5ad4 | 85 | 0 | 1.6 | 2.6 | 5.1 |

To the store at 4 million a second, with 2 million cards on 16 of those cores, three runs of 30 s each: p99 was 206, 161 and 162 ms at ef2796fd, and 167, 163 and 165 ms at acd986f6.
The workers used 3.92, 3.27 and 3.27 cores, against 3.59, 3.37 and 3.52, and stored 4% more.
