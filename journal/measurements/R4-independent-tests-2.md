# Independent tests of e28e0a83 and later: what held, and leads

Each ran unchanged nodes as separate processes, on a busy machine, so no time was judged. [The first three](R4-independent-tests.md) explain the numbers of promises.

## The operator's tools, at e28e0a83

It found T29, T30 and T31.

- Three jobs got random commands while nodes went from c9991584 to the new code, back and forth. 21,532 rows were right (P1, P33, P34, P37, P55, P68, P72, P157).
- The runbook's export and submit after a restore work (P136). All 11 nodes of a cluster with TLS were upgraded under calls (P55, P64, P156 in part).
- Leads: after a change of secret, `token create` refuses an earlier token's name. A waiting heir's status can blame a sound store.
- Not tried: `retire`, one's own ZooKeeper, mirrors, an heir without the old `cuts=HOST`, a restore after the input was trimmed.

## Clients and connectors, at e28e0a83

It was cut short, and found nothing. One record of 82,474 records, 223,331 rows and 11 rounds of faults held. Only 132 of its calls got 200, and no upgrade took effect.

Leads that were seen once:

- One job fell 209 s behind beside another that kept up. It ended exact. Two heirs from the true archive were refused as stale.
- CSV ingest drops the rows `,` and `"",` with no reject.

Leads from reading:

- `accept_loss` takes any batch, even a future one. `files:` skips `notes.txt` and folders such as `_x`, even where `include` matches.
- An upgrade that gives a second output the sink's key column while a batch is half published. Aborted requests may leak from `ByteBudget`.

## The core, at 2dcac218

It found T32 and T33.

- c9991584 was upgraded node by node with a jar, Kafka, an archive and state on disk, twice. Every row was right. Iterative jobs gave a calm run's models.
- 975,894 rows were right without faults, and 63,615 with large values and kills.
- It read the changed tests of 083156e0, 1058db20 and 488ddb52, and found them as strict. It asked for a case with a high partition, which 21f88d83 adds.
- Lead: with 6 s batches, values of 200 kB and heaps of 400 MB, the replay after a kill failed for memory, twice.
- Not tried: skips across V5, resting counters, left-out options, iterative rejects, expiry on disk, recovery of large tables, a jar's URLs.

## The fixes to heirs, at cce1fed1

It found T34 to T37, and a fault in T31's fix. None lost or changed a row.

- 40 races of a `set` against a replica's heir held, with both winners. So did chains of wrong heirs, three PostgreSQL shards under kills, and 408 jobs under kills.
- It found the changed test of 8c1ef43b as strict.
- Lead: a wrong heir with another sink did not fail on a sparse job, in 3 of 3 runs. It probably bars the right one then.

## The Kafka source's fixes

It found T38, T39 and two faults in T15's fix. With two replicas on unchanged Kafka, a follower out of reach also stops a job, as on c9991584.

- Stops, kills, upgrades and deleted cuts during open transactions held, once each. So did freezes, cut links and reassignments.
- Leads: a new reader may skip the proof if DescribeConfigs is denied. `DescribeProducers` may be slow with very many producers.
- T38 could end if a broker stamped no lower than `AgreedClock`. For T39, each fetch could ask for the first partition that the job lacks.

## The decoders' fixes

It found T40, T41 and six faults in the fixes of A11, A12, A13 and A18.

- Tombstones matched a model across the upgrade, two kills and a backfill. V4's batches replayed unchanged.
- It found the changed test of d8742bc4 as strict.

## The Kafka sink's fixes

It found T42, T43, a loss after `accept_cluster` that is mended, and an ACL that the manual lacked. Any value of `accept_gaps` also waives the rows of N35, which is open.

- 14,580 rows were exact through three swaps of the cluster, with kills, a freeze and a cut link.
- It found the changed tests of f6d19cec, 7e51e90b and 042afc7a as strict. That of b55230fd is stricter, but should give `accept_gaps` the value that the status names.
- Leads: a plain `reconnect` succeeds while another cluster answers. `HeirWatch` and `MissingPartitions` check no cluster id.

## The fixes to brokers and the way in

It showed the remainders of D8 and T16 on real processes, and three regressions in the fixes of A6 and T13. Two of those are mended.

- 7,534 requests held under kills, freezes and emptied disks. So did the brokers' rolling upgrade, and compaction with a follower away.
- It found the four replaced tests as strict, that of 4e1bbb33 only together with `DecideTest`.
