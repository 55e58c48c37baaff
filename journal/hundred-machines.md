# A hundred one-core machines

## The first question

On 32 cores, 64 workers from Kafka to Kafka fall a minute behind, and their compilers take 9 to 20 of those cores ([publishing as a stage](publishing-stage.md)). That hides everything else: on machines of their own,
each compiler has its own core. Nor does loopback cost what a network does, and the simulator's costs [do not show the overload at 600](simulator-costs.md).

**With gatherers, what bounds a worker that reads a partition, one that owns a sink's partition, and one that does neither, when each has one core and a real network?**
A hundred workers are about the fewest whose grid crosses its lines in two hops, as that of 600 does. With 8 partitions in and 4 out at 670,000 records a second, each of the three kinds has the load that it has on 600 at 4 million.

### The runs

42256899 on Java 25 with TLS, `--spread all --twin off`. There were 100 workers of one core, 3 brokers and 2 loads of 8 cores, and 3 machines of 2 cores for the metastore and the coordinators. The network is tunnelled through each
machine's own cores, with a round trip of 2 ms. Hosts kept back a median of 2 to 3% of a worker's time, and up to 36%. Three jobs ran in a row, once each, and 96 or 97 workers computed the last two. Every worker was profiled for 15 s of each job, which costs it some time.

| job | close to commit, medians of 10 s | result |
| --- | --- | --- |
| Kafka, 8 in and 4 out, 670,000 a second for 60 s | 145 to 1,418 ms | p99 4.4 s in the second half, and 1.2 s at its end. All 40.2 million answers were right. |
| Kafka, 48 in and 24 out, a million a second | 165 to 1,009 ms | Answers took 0.7 s at best. After two new attempts the sink fell 11 s behind, and then the producers were slowed and never recovered. Not checked. |
| synthetic, no reader of rows: 0.67, 2 and 5 million a second | 55 to 63 ms; at 5 million 140 to 192, after 2 s behind | Not checked. 5 million here is a worker's load at 30 million on 600. |

Percent of a core in the first job:

| worker | process | C2 compiler | loop | fetch and cuts | lane | encode and append | idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 14 | 5 | 7 | | 1 | | 70 |
| reads 84,000 records a second | 44 | 25 | 8.5 | 9 | 4 | | 36 |
| owns 167,000 rows a second | 46 | 18 | 10 | | 1 | 18 | 32 |
| both, as rank 0 was | 60 | 6 | 14 | 11 | 4 | 25 | **0** |

### What they showed

Our guess was that the owners' and readers' own work fills their cores. It does not: each needs about a quarter. The job is late while most cores are idle.

- **The compiler is the largest item** on readers and owners, a minute into the job. Until it is done, they run slow code.
- **Slowing the producers for 2.5 s stopped them for over 40 s.** It is another way in which overload feeds itself.
- **A new attempt stalls the sink** for longer than it stalls commits: 3 s there became 11.
- **Batches of a quiet Kafka topic are committed 125 to 160 ms after their close,** and full synthetic ones after 60.
- **The first 10 s of a Kafka job had commits 4.5 s late,** even in the second job on the same processes.
- Rank 0 read, owned a partition and led the publishers, and was the only worker with no idle time.
- At 5 million a second a worker sends 12 MB a second, or 230 bytes for each of its records. Its lane takes 5%, its loop 11%, of which TLS is 7, and the tunnel about 20%.

## The second question

Since then batches are [fused](fused-batches.md), [small parcels](small-parcels.md) are packed, publishers sort columns, producers are [slowed by degrees](N380-slowed-producers-stayed-muted.md), and a busy worker is [told from a dead one](N354-busy-or-dead.md).
One machine cannot run a hundred workers at these rates, and the simulator has no compiler and no tunnel.

**Do the same three jobs now stay under 400 ms, and does a backlog fall through faults?** If so, 600 are worth a run. Two more things show only on separate machines: whether cloned ones are taken
for [one kernel](need-and-room.md), and whether a loss of power loses anything.
