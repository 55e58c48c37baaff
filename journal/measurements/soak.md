# A soak of two hours

**Every answer was right and came once. The goal of 99.95% under 400 ms is missed: 91.6% were, and 98.25% without eight minutes in which the whole machine stood still or the job caught up from that.**
Disks, threads, open files and the metastore levelled off, but for two small topics that are kept for a day or more. No heap showed a leak. Resident memory still rose slowly.

This is one run of a7a42d6d6, which is earlier than 0.6.0's last changes to pairs, repair and brokers.

    benchmarks/soak BUILD/bin/takt FOLDER --minutes 120
    benchmarks/soak-report BUILD/bin/takt FOLDER

## The setting

| | |
| --- | --- |
| machine | 8 vCPUs of a virtual machine with 32 AMD EPYC vCPUs, on Java 17 without TLS. Builds and tests ran on the other 24, and shared the memory and the one disk. |
| cluster | 7 workers of one lane, 2 coordinators, 3 metastore members and 3 of Takt's brokers. The load, the reader and every command ran on the same 8 cores. |
| job | The fraud job from Kafka to Kafka in JSON, with `--twin on --spread all --retain 5m` and `keep_hours=0`: three pairs and a spare. The input had 4 partitions, and the sink one, which kept 10 minutes. Both had segments of 16 MiB. |
| load | 10,000 records a second on a fixed schedule, of a million cards, with 5% on one merchant; seed 1. Three minutes without faults came first, and are reported apart. |
| faults | 120, one a minute, each for 10 s. Five kinds struck four roles in a seeded order, and 23 hit the leading coordinator or the metastore's leader. One node of each role was only ever frozen, so that a leak had two hours to show. |
| beside them | 42 upgrades to the same code, and 32 refits of 200,000 records, each of which gave the job its weights. Every command succeeded. |
| latency | From a record's scheduled arrival until a Kafka consumer in the load's process had its row. |

All pairs were in step in 1,335 of 1,355 looks. No node ended by itself.

## The answers

All 73.8 million records had exactly one answer, in batch order, and each equalled the plain loop's under the weights of its batch. All 32 confirmed models were in force from the batch that the command had named.
The loop takes each record's batch from its answer. On a short run, the judge caught a model that was moved by one batch, and answers that were cut off.
Nothing read the output that the workers store, or the refits' models but for their weights.

## Late decisions

| Records | Late | Under 400 ms |
| --- | --- | --- |
| the two hours: 72,000,000 | 6,066,898 | **91.574%** |
| without the standstills: 67,095,000 | 1,172,494 | **98.252%** |
| with the warm-up too: 73,800,000 | 6,441,872 | 91.271% |

The median was 114 ms. The goal allows 36,000 late records, which is 3.6 s of this load.

A record counts with a fault if it was due from 0.5 s before that until 5 s after the node was back. Otherwise it counts with a command that ran then. So the table says when records were late, and not always why.

| during | times | with late decisions | seconds | late decisions | worst, ms |
| --- | --- | --- | --- | --- | --- |
| a model swap | 32 | 10 | 182 | 56,936 | 825 |
| a refit | 32 | 2 | 78 | 7,011 | 553 |
| a standstill of the whole machine | 2 | 1 | 490 | 4,894,404 | 357,318 |
| an upgrade | 42 | 8 | 230 | 23,195 | 732 |
| coordinator, empty-disk | 6 | 0 | 102 | 0 | 272 |
| coordinator, freeze | 6 | 1 | 95 | 24,168 | 2,614 |
| coordinator, kill | 6 | 1 | 90 | 48,844 | 732 |
| coordinator, old-disk | 6 | 1 | 104 | 118 | 412 |
| coordinator, terminate | 6 | 0 | 90 | 0 | 327 |
| kafka, empty-disk | 6 | 6 | 140 | 151,681 | 3,209 |
| kafka, freeze | 6 | 6 | 97 | 137,905 | 3,428 |
| kafka, kill | 6 | 6 | 149 | 120,579 | 2,119 |
| kafka, old-disk | 6 | 6 | 146 | 64,440 | 1,607 |
| kafka, terminate | 6 | 4 | 157 | 112,972 | 1,498 |
| metastore, empty-disk | 7 | 3 | 125 | 14,128 | 1,067 |
| metastore, freeze | 6 | 6 | 99 | 188,508 | 4,543 |
| metastore, kill | 6 | 1 | 109 | 840 | 440 |
| metastore, old-disk | 5 | 2 | 92 | 2,184 | 517 |
| metastore, terminate | 6 | 2 | 111 | 13,285 | 1,069 |
| none of these | 1 | 1 | 3,968 | 180,777 | 1,102 |
| the warm-up | 1 | 1 | 180 | 374,974 | 3,543 |
| worker, empty-disk | 6 | 1 | 110 | 2,264 | 504 |
| worker, freeze | 6 | 2 | 100 | 13,960 | 973 |
| worker, kill | 6 | 2 | 110 | 3,343 | 469 |
| worker, old-disk | 6 | 0 | 105 | 0 | 292 |
| worker, terminate | 6 | 1 | 109 | 5,356 | 632 |

- **Brokers have half of the late records outside the standstills,** from 28 of their 30 faults. Pairs do nothing for a partition without a leader, and a frozen one is replaced only after 2 s.
- **A frozen leader of the metastore** costs up to 4.5 s every time. The others give it up after 2 s, and the job then takes a new attempt. One such fault nearly uses up the goal.
- **A worker's fault** made no record late 24 times of 30. Once a worker that woke from its freeze took a sound broker for out of reach, and moved a partition's lead, which cost 973 ms.
  By the code, `BrokerRequests.isOutOfReach` counts the worker's own pause as the broker's silence. That is not fixed, and has no test.
- **A model swap** starts a new attempt. That mostly fitted into 400 ms once the JVMs were warm and the cores half idle.
- **From minute 77 to 83** the host kept back up to 35% of the cores' time, and the script made up for the faults that it had missed, 15 s apart. Those minutes have 222,000 late records: nearly all that
  stand beside coordinators' faults, and three quarters of "none of these".

### The standstills

In minute 69, programs that had nothing to do with the soak used up the machine's memory. Every process stood still for 348 s, and 44 s later for another 80 s. The run was not restarted.
The job took new attempts, gave its pairs up, and was on time 18 s after the second standstill, with a broker emptied in between. Its pairs were whole again half a minute later.

## Levels

Memory is that of the four nodes that never restarted. Threads and files are medians, and memory and disks the most of any sample. A role's disk is its fullest node's.

| to minute | 15 | 30 | 45 | 60 | 75 | 90 | 105 | 120 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| late decisions | 270,512 | 190,112 | 46,433 | 86,808 | 3,948,887 | 1,358,408 | 56,719 | 109,019 |
| coordinator-1: resident MiB | 311 | 334 | 341 | 351 | 355 | 351 | 357 | 362 |
| least heap after a collection, MiB | 21 | 24 | 25 | 27 | 28 | 29 | 29 | 30 |
| threads | 39 | 44 | 39 | 39 | 42 | 40 | 39 | 40 |
| open files | 201 | 203 | 202 | 202 | 198 | 201 | 202 | 202 |
| kafka-2: resident MiB | 609 | 633 | 653 | 687 | 726 | 861 | 862 | 864 |
| least heap after a collection, MiB | 56 | 68 | 94 | 112 | 144 | 159 | 177 | 196 |
| threads | 216 | 215 | 215 | 215 | 215 | 215 | 215 | 216 |
| open files | 308 | 331 | 333 | 328 | 322 | 330 | 327 | 326 |
| metastore-2: resident MiB | 196 | 256 | 267 | 269 | 287 | 290 | 307 | 308 |
| least heap after a collection, MiB | 29 | 33 | 31 | 26 | 32 | 35 | 36 | 50 |
| threads | 50 | 50 | 50 | 50 | 52 | 50 | 50 | 50 |
| open files | 175 | 175 | 176 | 176 | 175 | 175 | 176 | 175 |
| worker-6: resident MiB | 675 | 813 | 829 | 844 | 871 | 929 | 929 | 944 |
| least heap after a collection, MiB | 32 | 126 | 143 | 147 | 194 | 168 | 163 | 188 |
| threads | 51 | 50 | 50 | 51 | 50 | 52 | 52 | 51 |
| open files | 194 | 202 | 190 | 190 | 188 | 210 | 209 | 187 |
| a worker's disk, MiB | 146 | 195 | 218 | 146 | 181 | 245 | 233 | 244 |
| a coordinator's disk, MiB | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| a metastore member's disk, MiB | 29 | 58 | 79 | 70 | 40 | 55 | 77 | 90 |
| a broker's disk, MiB | 322 | 325 | 399 | 344 | 457 | 534 | 391 | 375 |
| of that, input, MiB | 151 | 158 | 138 | 148 | 158 | 204 | 165 | 154 |
| output, MiB | 144 | 146 | 242 | 138 | 243 | 283 | 170 | 135 |
| cuts, MiB | 5 | 9 | 12 | 16 | 18 | 22 | 25 | 29 |
| the list of batches, MiB | 4 | 5 | 7 | 9 | 10 | 11 | 13 | 15 |
| the cores' mean use, % | 62 | 61 | 49 | 41 | 67 | 70 | 47 | 46 |
| of that, kept back by the host | 1 | 6 | 2 | 0 | 9 | 11 | 0 | 0 |
| slowest synced write, ms | 70 | 61 | 82 | 564 | 122 | 72 | 86 | 100 |

- **Heaps.** The broker's figure rises all along, but it never collected its old generation. A full collection after the load left 73 MiB on the broker, 150 on the worker, 20 on the coordinator and 18 on the metastore member.
  The worker was the spare at first, and its state grew until it had seen most cards.
- **Resident memory** rose by 3 to 18 MiB a node in the last half hour. Two hours cannot show that this ends.
- **The metastore's** snapshots had 13 to 17 kB after half an hour, and 20 to 36 kB at the end. Its disk rises and falls with its logs.
- **The topic of cuts and the list of batches** grow by 14 and 7 MiB an hour on each broker. Cuts are trimmed a day behind the input, and the list keeps a week, so neither could level off here.

## What was tried first

A trial of two minutes had 20,000 records a second on 8 partitions, no warm-up, and a refit of 1,000 iterations. The cores were 99% busy, and only 14% of its records were on time. Compilers took about three cores.
That is why the soak has half of the rate and the partitions, a warm-up, and refits of 200 iterations. Even so, 15 JVMs with batches of 100 ms keep 8 such cores 40 to 60% busy, and a node that restarts fills the rest for a while.

The judge also ran twice during the soak, at the lowest priority: in minute 31, and from minute 78 to 80. The counts of live objects were taken by hand, with the command that the script now runs.
