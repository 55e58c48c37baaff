# The outside check with everything together

## The problem

`checker/check --together` had never run in full, and it cut no links. Nothing judged P76 and P77. **Only its short form has reached a verdict.** [The whole run](#the-whole-run) got through all its faults in 22 minutes, and then found a loss that kept it from ending.

## Cutting links

| option | why, or why not |
| --- | --- |
| Rules by port, on the loopback of `cluster up` | Not built. A node's new connections would get past them. |
| A host for each node, without TLS | Tried. A broker off loopback refuses to start. |
| A host for each node, with TLS, as in the drills | Chosen. It costs cores: a round on four roles took about 80 s on ten, and 50 s on loopback. |

## Runs

The machine had 32 cores and load averages of 100 to 280. The check's own cores were full, so **the times say little of a cluster with room.**

| run | build | cores | seed | result |
| --- | --- | --- | --- | --- |
| `--together`, without cuts | 1c4e521e | 10 | 652554 | **Failed after 31 minutes, with no verdict on the answers.** [N900](../bugs/N900-failed-before-state-gave-way.md) and [N901](../bugs/N901-slow-retirement.md). Builds, drills and for 7 minutes the next run shared its cores. |
| `--together 1 --short`, at a tenth of the rates | 1c4e521e | the same 10 | 276804 | **No verdict.** It ended at N902 before its storm. |
| `--together`, with cuts | 365b128d | 10 | 883323 | **Failed after 40 minutes, with no verdict on the answers.** N900 and N901 again. I had blamed the first run's neighbours, but this had only one small drill and some tests, long before. I resumed the job by hand. It took 41 GB by then. |
| `--short --twin on` | 365b128d | 8, shared | 500537 | **Headings 1, 3 and 5 broken;** see below. No row was wrong, and no acknowledged record lost. 6 and 7 were kept, so N723's fix held. 61 minutes. |
| `--together 1 --short`, at a fifth of the fraud jobs' rates, with only the five cuts for its storm and one timed cut | 81bd37da | 10 | 865519 | **Heading 5 broken:** a p99 of 737 ms, and catch-ups of 12 s after a cut and 58 s after SIGTERM. All else was kept through 22 rounds, with the rolling restart, both heirs and 405 MB of state on disk. 27 minutes. |
| `forms -k Release`, now with 721f7938 | 365b128d | 3, shared | | 10 of 12 passed. In one, `kcat` got no metadata from the brokers in time, which I did not trace; it passed in one repeat. The other was my mistake: it expected a refusal of 721f7938's export, whose sink can be checked. With that mended, it passed. |
| `drills take-over`, from 721f7938 | 81bd37da | 3 | 155289 | Kept. |

`checker/check --made-by` was not run for any release.

A run that broke off judged nothing. So a failed job or a slow retirement is now a breach of heading 5, and the run goes on. No real run has met that path yet.

### The breaches of the run with twins

- **19,342 records were in the input twice.** I classed all of them. Each is from the producer with one request in flight, which took new epochs as other records passed librdkafka's limit of 5 minutes. That is [E7](../bugs/E7-librdkafka-repeats.md), which the guarantees admit.
- **N904: an upgrade had not ended after 600 s.** The job with an archive stood still for over nine minutes, through several faults, and mostly waited for its sink to catch up. It then went on. The build lacked N940's fix, and I do not know whether that helps.
- **N903: a worker ended 13 s after SIGTERM, with status 0, and one job rebuilt 94 key groups for its loss.** The leader had been killed in the handover, and that job's sink was minutes behind. It is not traced.
- Kafka to Kafka had a p99 of 56 s before the first fault, and catch-ups took up to 164 s. Other work had about three of the eight cores. It is not traced, so a fault of twins on few cores is not ruled out.

### N902

On starved cores, `takt status` said that the metastore had no majority while jobs committed. By reading: it gives the members 1.5 s, in which its own cold JVM must also connect, and then waits only half a second more for the jobs.
The check now asks up to five times, since a fault would otherwise miss its leader.

## Making it end

The goal is a verdict within 30 minutes, with pairs, the gate and a promotion. All timings are from a crowded machine.

| change | why | what it gives up |
| --- | --- | --- |
| Each fault strikes all roles at once. | A round took 25 to 45 s, mostly for nodes to start. | No role is struck alone, unless `--together` gets minutes. |
| The rolling restart takes one node of each role at a time. | 5 turns for 13. The chart does the same. | |
| The fraud jobs get a fifth of their rates. | The loops are in Python. | Load. |
| Producers gather records for 30 ms. | Nearly each record was a round of replication. | Fewer requests are in flight. |
| Nodes stay in the check's session. | Linux shares cores by session, so all clients and commands had one node's share. `javac` got 2 s of CPU in 30 s. | |
| A round asks for the status once before it strikes. | It asked four times, each with a new JVM. | |
| The promotion comes before all other jobs. | Beside the fraud jobs, the shadow never became level. | The shadow's history is a minute long. The fraud jobs' latency is now measured beside the gateway's job. |

What failed:

- **Only Java's quick compiler.** The optimizing one took a third of the cores, but without it the brokers took 4.8 cores, against 2.9 with it and the gathering producers. The two changes were not timed apart.
- **A kill inside the promotion's pause.** The pause took 1.7 s, and the job's status did not show it. The kill now follows the command's answer.

Left to try: the refit runs flat out, at about 750 commits a second, and the gateway's job falls minutes behind in a storm.

### Order with the gate

The gate appends rows early and hides them, so the brokers' timestamps no longer give the order in which rows show. On Takt's brokers the check now follows both sinks live.
No consumer may have had a row or marker before the append of any row that it should follow. That is less sharp by the time that replication and a fetch take, so other brokers keep the old judge.
Rows that were appended early show that the gate was used.

### A second reader's view of those changes

| change | has it weakened the check? |
| --- | --- |
| The judge of order | **A little, and it had a hole.** Nothing held the live consumers of the sharded sink to any rows, so one that got nothing would have passed. Each must now have just what a later consumer gets. In one record, 1,536 batches were written ahead, and 1,081 of them by more than a consumer's usual delay of 33 to 42 ms. So a gate that held nothing would be convicted, and a rare leak of a few milliseconds would not. |
| A fifth of the rates | Not the judges of answers. Heading 5 now speaks of 800 records a second for each job, and so says nothing of load. The plain check keeps its rates. |
| Producers gather for 30 ms | Slightly, in every form: a fault meets fewer requests in flight. Latency counts those 30 ms. |
| All roles at once | No, but a role alone is struck only by the plain check, or with minutes. |
| The promotion first | Yes: it meets no other job, and a short history. |
| The judge of pairs | It is new. One pair of two is enough for it. |

### What fills the cores

On nine cores, on which a plain loop took 2.5 times its quiet CPU time, the gateway's job alone left nothing idle. These are cores from 50 to 75 s after its start, one run each.

| build | compilers | brokers | workers | coordinators | metastore | packets a second | median from close to commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 108c51138 | 2.9 | 2.2 | 2.2 | 0.5 | 0.5 | 13,900 | 248 ms |
| 2b5a7ad3 | 2.7 | 2.6 | 1.9 | 0.5 | 0.4 | 14,100 | 207 ms |

So it is no new waste. Thirteen cold JVMs compile, and batches of 50 ms cost rounds of TLS on every topic. A broker's profile is flat. A third run, which began beside a drill, is left out.

| change | what it spares |
| --- | --- |
| The launcher's archive of classes is made again. The check and the drills asked for it with `--help`, which no longer makes it. | Part of each start of a node or command. Not timed. |
| With `--together`, each HTTP client keeps its connections. | 180 handshakes a second. The coordinators fell from 1.3 cores to about 0.7. |
| Consumers' fetches wait 200 ms for rows, where they waited 20. A row still ends the wait. | By reading, most of 400 requests a second. |
| Topics are made, and jobs submitted and stopped, side by side. | The side jobs' start fell from 49 s to about 30. |
| The shadow has `--spread 2`, and the callers start once it is level. | Before, it was never promoted on nine cores. Since, it was in both runs, at the second try. Its first minutes have only the producers' input. |
| Replays wait until the gateway's job has ended, and may take 15 minutes where they had 3. | They took 27 s, against 85 on 15 cores, though with a seventh of the refit's iterations. |
| The forgeries are judged beside the record. | They end 5 s after the verdict. |
| Old disks and a killed cluster's blocks are removed once they are not needed. | The short form had taken 33 GB. |

Only the quick compiler was tried once more. It filled the cores just as well, so the nodes keep their own flags.

### The runs

| run | build | cores | seed | result |
| --- | --- | --- | --- | --- |
| `--together`, three times | a7a42d6d6 | 9 | 919203, 391810, 908235 | No verdict. Each was ended after 4 to 10 minutes, to change the above. In each the promotion had been refused for 2 minutes. |
| `--together` | 4b399b7b7 | 9 | 346006 | Ended after its promotion, for the next changes. |
| `--together --short` | 4b399b7b7 | 9 | 979405 | **Heading 5 broken,** after 18 minutes. All else was kept, and all nine forgeries were caught. |

In that short run no core was idle. From Kafka to Kafka, p99 was 2.9 s before any fault, and the catch-ups were 14, 14 and 11 s. **Those are no recoveries:** the worst latency in the 12 s before each fault was 2.1, 1.1 and 1.7 s, and in the 14 s after it 1.9, 1.1 and 0.9 s.
Where rows are late anyway, the judge finds a late one near the outage's end, and reports the outage's length. The earlier 13.5 s also came with a p99 over 400 ms, but its record is gone.
One fault did cost time. The store's job was 5.7 s late after a kill, since the starved partner was taken for dead 1.5 s later. The gateway's job had pairs in only 1 round of 8.

### The whole run

`checker/check --together` ran once on 371adcd1b, with seed 244003 and 15 cores of a crowded machine. **It has no verdict, since [it lost data](../bugs/R6-repair-never-reached-a-jar.md).** The fix came afterwards, and [had one run](#the-whole-run-again).

| minute | what happened |
| --- | --- |
| 2 | The shadow was promoted, at the first try. |
| 22 | The last of the storm's faults ended. The job with two sources had stood still since minute 20, for lack of its jar, so its `stop` never returned. It was cancelled, upgraded with the same jar and resumed by hand, which did not help. |
| 29 | All nodes were restarted, with an empty disk in each role. Readers of four jobs then waited for lineage that no worker had, and much output was being computed again. |
| 32 | The run was ended by hand, at 35 GB. |

The judges were then run by hand on what there was: the live readers, the topics and the status. That leaves out a new reader of the store, the replays, the backfill, the side jobs but the refit, all of the gateway's job, the restores and the forgeries.

| heading | result of that part |
| --- | --- |
| 1 and 2 | Kept through 32 rounds: 924,536 records from Kafka to Kafka, 1,377,038 to the store and 50,461 models. The gate held 4,943 batches. |
| 3 and 4 | Kept, through 19 epochs. |
| Pairs | The three main jobs had them at the start of 16, 21 and 15 of 23 rounds. |
| 5 | **Broken,** as follows. |

| breach | cause |
| --- | --- |
| p99 was 1,435 ms from Kafka to Kafka, and 705 ms to the store. | One core of 15 was idle, beside the gateway's job and its cold code. It was not traced further. |
| Four catch-ups took 12 to 14 s. | The same. For all six, the worst latency after the fault was lower than in the 12 s before it. |
| A worker ended on SIGTERM without handing one job over. | Another worker had been taken for dead a second earlier, so that job stood still, and a worker does not wait for such a job. |
| The gateway's job failed with `ran out of memory`, in a heap of 400 MB. | It was minutes behind, so this is like [N900](../bugs/N900-failed-before-state-gave-way.md). It was not traced further. |

No judge saw that the gateway's job committed nothing for almost 11 minutes. A rebuild of its state took 80 s, and a fault came every 40. Each recovery put it into pairs again, on two places of five workers, though its state does not fit there.

## Archives and mirrors

| drill | seed | result |
| --- | --- | --- |
| `damaged_archive` | 272684 | Kept. Four of five damaged objects were refused by name, and the copy from the fifth was exact. |
| `mirrored_input` | 272684 | Kept. |
| a first `state_from_the_archive` | 272684 | **Broken.** It froze the store, emptied every worker, and demanded that the job go on by itself. |
| `state_from_the_archive` | 190392 | Kept. |
| `archive_behind` | 190392 | **No verdict:** no trim came, probably since the drill before had restarted all workers. It has its own scene now. |
| `archive_behind` | 628146 | Kept, by an heir. |

The broken drill was wrong. It asked the archive for a page of lineage that was written while the store was frozen. `archive_behind` has the same faults, and demands that the job names its lack and that an heir ends exact.
Someone else read the change and agreed, but noted that no drill now has a running job rescue itself. The waiting job's advice named only an export, and now names the archive too.

## Four tests that had become weaker

| test | now |
| --- | --- |
| `LargePublishingTest` | It holds again that rows are split once, and also that a publisher files its pages. It fails if `PageFiles` files nothing. |
| `LagTest` | "Loses ground" is a backlog together with an allowed eviction, which is the old condition. |
| `PatchesTest` | A second failed sync is back. |
| the storm's `Trial` | Unchanged. The old rule demanded that a refit go on in heaps which its records do not fit, and the manual promises no disk for those. With the excuse turned off, `TracedJobTest` and `RepairStormTest` pass at their usual seeds. It still takes the leader's word for the lack. |

### The whole run again

The same seed ran on f2d0a7097, which repairs jars and lineage first, on 15 cores beside a build. **It has no verdict either.** All 31 rounds of faults ended by minute 22, and no job or reader waited for a jar or for lineage.
Readers waited 58 times for output that had lost every copy and was made again. So [the slow repair](../bugs/R6-repair-never-reached-a-jar.md) still costs copies.

In minute 27 the check broke off. The first cluster's gateway job had rightly failed, since its heir had taken over, and no coordinator gave its stored output in six tries. Whether that output was lost, or only slow to be made again, was not traced.

The judges were then run by hand, without the gateway's job, the backfill, the replays, three side jobs and the forgeries.

| heading | result of that part |
| --- | --- |
| 1 and 3 | Kept, by live readers and by new ones: 879,640 records from Kafka to Kafka, 981,919 to the store, 1,216,078 rows from two sources and 56,754 models. |
| 2 and 4 | Kept, through 20 epochs. The three main jobs had pairs at the start of 21, 21 and 18 of 23 rounds. |
| 5 | **Broken:** p99 was 1,156 ms from Kafka to Kafka and 632 ms to the store, and one of six catch-ups took 12.3 s. |
