# What the fixes cost a batch

Several fixes touch every record: the copy of its bytes ([N50](../bugs/N50-decoders-in-place.md)), the note of its place ([C3](../bugs/C3-ends-without-a-trace.md)) and its count at a gate ([N84](../bugs/N84-retries-in-balances.md)).
The two commits took turns on 16 cores of a quiet virtual machine with an AMD EPYC and Java 17. Every digest equalled the plain loop's.

    takt bench --workers 4 --replicas 1 --sink discard --paced=false --rate 4000000 --cards 2000000 --seconds 60
    takt bench --workers 4 --rate 4000000 --cards 2000000 --seconds 20

| | ef2796fd | 5076e017 |
| --- | --- | --- |
| unpaced, million a second, over about 13 s | 19.8, 18.3, 18.8 | 18.6, 18.8, 18.2 |
| p99 at 4 million a second, ms | 166, 169, 166 | 167, 165, 163 |
| its worst, with the job's start, ms | 280, 242, 212 | 322, 332, 221 |
| cores that its workers used | 3.61, 3.71, 3.48 | 3.55, 3.54, 3.32 |

At 91638867, which also checks each metastore entry that is read ([N57](../bugs/N57-tree-in-memory.md)), the second command ran on 32 cores, in turn again. Its p99 was 164, 164 and 154 ms,
against 206, 158 and 164 ms on ef2796fd. At d79c0903, which also counts each batch's bytes ([N183](../bugs/N183-large-records-in-a-replay.md)), it was 164, 162 and 161 ms, against 197, 155 and 168 ms.

From Kafka to Kafka, `takt load` sent 500,000 records a second to 8 workers and 3 brokers on those 32 cores, and timed 30 s of calm. At 3db0fe1a the p99 was 286, 248 and 217 ms, and on ef2796fd 19,628, 218 and 216 ms.
The host kept much CPU time back in ef2796fd's first run, and some in the next. Every answer was right.

Runs this short show no difference beyond their own spread. They do not time a job from a jar, which alone leaves a trail.

## At 3bd31cd3

The commits took turns on all 32 cores, and every answer was right. The first two rows are the commands above. The third is

    takt bench --workers 4 --twin off --rate 2000000 --cards 2000000 --fault kill-worker --before-checkpoint

The last three are of 85 s from Kafka to Kafka, at 500,000 records a second with 8 workers, 3 brokers and no twins. A worker is killed after 60 s, and started again 15 s later.

| | ef2796fd | 3bd31cd3 |
| --- | --- | --- |
| unpaced, million a second, over about 10 s | 24.3, 26.9, 25.7 | 24.3, 26.2, 23.7 |
| p99 at 4 million a second, ms | 165, 158, 159 | 168, 156, 159 |
| catch-up to the store, s | 0.87, 0.88, 0.81 | 0.79, 0.98, 0.96 |
| Kafka: late in the 30 s before the kill, s | **11.3**, 0, 0 | 0, 0, 0 |
| Kafka: catch-up, s | 1.0, 1.2, 1.7 | 2.4, 2.0, 2.0 |
| Kafka: worst latency at the worker's return, ms | 547, 645, 798 | 1,128, 1,133, 1,081 |

So a recovery through Kafka takes about 0.8 s longer. The median unpaced rate is 5% lower, and the ranges overlap. [HTTP ingest](../bugs/N241-deposed-leader-took-input.md) and [a new sink's first rows](../bugs/N248-late-start-of-a-kafka-sink.md) are slower too.
