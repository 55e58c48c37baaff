# Three independent tests of c9991584: what held, and leads

Each ran unchanged nodes as separate processes. Numbers such as P105 are those of the list of 168 promises that was drawn from the manual for these tests.

## Clients and connectors

Its finds, by the numbers used below:

1. A range finishes without acknowledged records that lie behind an open transaction.
2. An export repeats rows once `TOPIC._batches` has expired.
3. A payment gets 200 with no row and no reject, and is never scored.
4. Another Kafka cluster at the sink's address gets the rows, and some never reach the true one.
5. The same at `cuts=HOST:PORT`: a backfill makes other batches, unrefused.
6. One broker's wrong clock empties the sink.
7. `submit --from` goes on in the old sink with another key or format.
8. A job whose sink is its own input is accepted, and feeds on itself.
9. Java's `Gateway` spends its 30 s on dead idle connections.
10. Emptying the keys' topic lets a repeat be scored twice, where deleting it is noticed.
11. Java's `Gateway` gives up within milliseconds on 429.
12. A data file is passed over as a README.

### What held

The load average was 35 to 105, so no time was judged.

- **R: a check of clients' records under faults,** seed 4711, with two jobs, `pay` and `lite`: 37,722 records and 7 rounds of faults, among them the loss of all processes and an emptied broker. All held.
- **C: a check of connectors:** ingest without keys, Java's `Gateway`, two followers, an Avro source with 31 schemas, and sinks in five formats on two Kafka clusters.
  14,859 records and 74,295 rows in sinks were exact through 7 faults. An earlier run with 18 faults met the first lead below. Its log, store, requests, calls and JSON sink were right,
  but it has no verdict, since the judge could then not reach the unchanged broker, for an unknown reason.
- **E: edge cases:** 38 checks of refusals, limits, files, deletion and absent nodes. All held.

### Leads

- **A job stood still for about 340 s after its topic of cuts was deleted** (P105). The status said that a worker found the topic "made anew", and kept trying.
  It then went on by itself. That is near Kafka's `metadata.max.age.ms`, so a pooled wire's stale metadata is a guess. The nodes' logs were not kept.
  It did not come again in a second run, or in 27 deletions.
- In a registry's outage, the status says that the job waits "for its own code to stop throwing". It does quote the registry's error. Seen twice.
- `token create >/dev/full` exits with 1, and leaves a token that nobody has seen. Seen once.
- By reading: `reconnect` runs `checkLatest`, so a password cannot be changed while the registry is away or the subject's newest schema does not fit.
- By reading: `LeaderLink` waits five minutes on one silent connection while the leader stays the same.
- By reading: a job with a short `grace_ms` closes the batches of one with a long grace on the same topic. Unknown names in `accept=` pass. `?key=` moves if a job is submitted anew after its topic has grown.
- Not tried: a broker's clock a day ahead against idempotent producers (P25); find 6 with a second job that reads the sink; `accept_loss`, `accept_repeats` and `accept_gaps`.

### Verdicts

20 broken; 66 held; 7 not testable here; 75 not tried. "Held" covers only what its line names, and known bugs were not run again.

| promises | verdict | on what |
| --- | --- | --- |
| 1 | broken | finds 2 and 4. Held in R and C |
| 2 | broken | find 1. Held in R and C |
| 4 | broken | find 3. Held in R and C |
| 11 | broken | finds 1 and 5. Held in R and C |
| 17 | broken | find 7. Held in R and C |
| 19 | broken | finds 4 and 6 |
| 26 | broken | find 8. Trimming was not tried |
| 34 | broken | find 4, with `stop`. Held in R and C |
| 37 | broken | finds 2 and 7 |
| 57 | broken | find 2 |
| 64 | broken | finds 3 and 10. Held in R |
| 81 | broken | finds 3 and 6 |
| 99 | broken | find 10. E: a deleted topic gives 429 |
| 103 | broken | find 1. C: a range equalled the live job |
| 105 | broken | find 5. After a deletion, jobs went on, but one only after over five minutes (first lead) |
| 106 | broken | find 12. E: the rest held |
| 111 | broken | find 7. Held in C for added partitions |
| 113 | broken | find 4 |
| 118 | broken | finds 9 and 11. C: isOpen() was right |
| 119 | broken | find 8. E: refusals leave no job |
| 3, 10 | held | R and C: no batch fell or was skipped; live rows equal the final ones |
| 5 | held | E: 429 past the bound, with nothing stored. R, C: nothing refused was stored |
| 6-7, 32-33 | held | R: 4 epochs, 19 confirmed parameters in force |
| 12, 59 | held | R: jobs with other settings agree. C: so does a range. Fusing is not seen |
| 14, 70, 88-89 | held | R: rows of `lite` equal the loop's |
| 15 | held | R: rejects equal the loop's, with 5 skips. By hand: deeply nested JSON, a huge number and half a surrogate pair are rejects |
| 16 | held | E: only that a changed file fails the job by name |
| 18 | held | R: 3,596 markers |
| 20, 110 | held | C: five sinks, four of them away for 10 s or more |
| 21 | held | R, C: 445 answers of 200 |
| 22 | held | R, C, E: also torn bodies |
| 23 | held | R: overlapping repeats under faults. Not the 12 hours. See find 10, shown through decide |
| 24 | held | C: no refusal beside stored records. Only outages of seconds |
| 25 | held | R (Java) and C (librdkafka) |
| 27 | held | R: all brokers killed, and one emptied |
| 29, 65 | held | R, C |
| 30 | held | R, C. E: 505. Not the 4 s |
| 31 | held | R: `--retain 15s`. E: 410 |
| 35 | held | R: rows were right across one upgrade and one that was refused |
| 38 | held | R: 125 replayed batches, 97 reads of state |
| 39 | held | R: sums in 760 statuses. By hand: exit 1 on a full stdout |
| 41 | held | R: a coordinator's and a broker's empty folder |
| 51 | held | E: 8 refusals by name. Known A13 was not tried |
| 52 | held | E: only 401 on three HTTP paths |
| 53 | held | E: a password was in no file, export or status |
| 56 | held | E: the topics' settings only |
| 61 | held | E: 429 and its end. Not the quota |
| 63 | held | R, C: 3,724 decisions. Find 3's empty answer is counted under P4 and P64 |
| 66-68, 102, 104, 117 | held | R |
| 69 | held | R: 42 uses of reading tokens |
| 72 | held | R: one heir in the same cluster. No empty machines |
| 82 | held | R: order only |
| 83-84 | held | R: 5 held records were skipped. No other remedy |
| 100 | held | C: through growth, with an unread column |
| 101 | held | R, C: added partitions. By hand: 3,000 aborted records. No gap |
| 107 | held | E: spellings, and five rejects. Known A11 and A12 were not tried |
| 108 | held | C: 31 Avro schemas, an outage and a replay, on a stand-in registry. No Protobuf source |
| 112, 115, 120, 122, 134 | held | E |
| 116 | held | E: only 409 and the limit of wait_ms. R: 410 |
| 123 | held | E: a stopped job only. Known B3 was not tried |
| 127 | held | R: one export of a stopped job. By hand: one of a running job |
| 129 | held | E: only the standby's 307 |
| 130 | held | E: only 400 and 404 |
| 150 | held | E: only that tokens are refused without the metastore |
| 154 | held | E: only that an accepted setting allows no other |
| 158 | held | E: only /health/leader on a woken leader |
| 8-9, 46-47, 168 | not testable here | four shared cores, at a load average of 35 to 105 |
| 79, 142 | not testable here | needs hundreds of workers or machines |
| 13, 28, 36, 40, 42-45, 48-50, 54-55, 58, 60, 62, 71, 73-78, 80, 85-87, 90-98, 114, 121, 124-126, 128, 131-132, 135-141, 143-149, 151-153, 155-157, 159-167 | not tried |  |
| 109, 133 | not tried | only JDK 17 was used |

## The core

Its finds, by the numbers used below:

1. A window after a `union` of a shuffled and an unshuffled stream fails the job whenever it is behind.
2. `takt skip` is confirmed and does nothing when an iteration is held on an aggregate's result.
3. An iterative job with small mini-batches escapes the limit on rejects.
4. `takt state` says that a key of an iterative job has no value.
5. A source that is added by export is cut short, and the job says `finished`.

### What held

A fuzzer runs random job graphs twice, once on one key group and once with varied layouts, and compares all rows. It thus checks the engine against itself.
It kills and freezes workers, changes jobs, and at last wipes three of five disks and reads again. No rows differed in:

- about 67 graphs under faults, where it hit only find 1;
- 30 with two sources, upgrades that change the shape, and exports;
- 15 with hot keys (that keys were split was not confirmed);
- 4 with 180 to 390 MB of state files on small heaps. A fifth, iterative, ran out of memory, which resembles N900 and H3;
- 25 with clocks up to ten days wrong, changed and swapped worker addresses, and changed `--cores`. One round took 250 s, for an unknown reason.

With established connections silently dropped on each port, the longest gap between commits was 5.4 s (one run; rows not checked).

### Leads

- By the code, all results of one aggregate batch land in one slice and key group of an iteration.
- A repeated `cancel` or `delete` with the same token could hit a later job of that name.
- Not tried: a duplicate or changed `--id`, changed addresses of coordinators, five members, one's own ZooKeeper, over 24 workers, retention under wrong clocks.

## The operator's tools

Its finds, by the numbers used below:

1. An heir with `end=` spoils the archive for good.
2. An export or archive gives a file parameter another's file.
3. `submit --from` takes the old sink for a new one if `TOPIC._batches` is empty.
4. A move forgets the sink's `key=` and `format=`.
5. `reconnect` and `submit --from` drop a decoder's secret option.
6. If a partition was empty at the export, other input passes as an exact mirror.
7. An heir in a mirror forgets a confirmed `skip`.
8. An archive that is split over two stores looks healthy.
9. Two jobs from one export each win a sink, and both fail.
10. The runbook's restore brings a revoked token back.
11. `reconnect` gives a sink a registry with other ids.

### What held

- Random commands, seeds 1 to 5: 15 jobs with batches of 5 ms to 7 s, `--retain 0s`, `--checkpoint 1ms`, twins and other odd settings, under random set, skip, upgrade, rollback,
  stop, cancel, reconnect, added partitions, moves and heirs. No row was wrong or repeated. One run met the known H5, so that job was not checked for missing rows; the others had none.
- Two workers retired at once and wiped, with `--replicas 1` and a killed leader. Then rollback, read and replay.
- A cold restore of the metastore with a repeated epoch and another upgrade. A change of secret with stopped jobs, and then empty coordinators.
- `state` and expiry of values, lists and maps across an upgrade and an export that lengthen the expiry. The lag group is exact after `stop`.
- An old archive of a moved job fails by name. So does a moved job whose PostgreSQL is restored to before the move.

### Leads

All from reading.

- Find 1 with any other fact of a wrong heir: `accept=other_reading`, a wrong mirror, or an option that adds a state.
- Find 2 with an old and a new model of one parameter. Find 3 after the runbook's restore, or with `TOPIC._batches` deleted.
- `LaterWriter` hides a gap if a moved job's own sink is restored to before its first row.
- An heir without the old `cuts=HOST`, on a quiet topic, files its fence on the wrong brokers.
- A trial hold on input lapses after an hour, so a long import or a neighbour's fast clock may let input be trimmed.
- `--drop NAME` also covers a state, output or nested field of the same name. HTTP's delete ignores `Takt-Token`.
- Not run: wrong clocks, changed addresses and stalled connections.
