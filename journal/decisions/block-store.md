# The block store

Every batch waits for its output to be fsynced on two workers, ten to 2,000 times a second, on
machines that also write checkpoints and may come back with any disk. The metastore cannot record
where millions of copies are, and among 600 one-core workers a message costs about 100 µs.

Only the first choice below was measured against its alternative. The rest were argued, built once
and then tested.

## Homes: a deal, not a hash

The plan was a jump consistent hash from shelf to seat. But a key group should run where its
checkpoint lies, so the homes of shelves 0 to G-1 are also the first placement, and a hash is only
even on average. The fewest and most shelves on one seat:

| Workers | G | Jump hash | Deal |
| --- | --- | --- | --- |
| 8 | 256 | 23 to 44 | 32 |
| 20 | 512 | 19 to 39 | 25 to 26 |
| 100 | 2,048 | 9 to 31 | 19 to 21 |
| 600 | 16,384 | 13 to 43 | 26 to 28 |
| 1,000 | 16,384 | 6 to 31 | 14 to 17 |

The deal adds seats one by one, and each takes its share of every power-of-two prefix from the seats
that have most. It moves as little as the hash does. The hash was compared in a scratch program and
never was in the product. I expected the deal to be exact; seats can fall one or two short, but none
in this table exceeds its rounded-up share, and the busiest seat is what sets the latency.

The holders of 16,384 shelves on 600 workers take 18 to 35 ms once compiled. The first time in a JVM
it is 155 ms, the deal and class loading included.

## Holders in one line

At first the other copies went to any of the home's grid neighbours (commit 0df31fd). A test expected
49 quiet workers to have confirmed everything within 20 s at one offer a second, and they had not. A
row neighbour and a column neighbour are not each other's neighbours, so a worker had more peers than
the grid's 12, and repair opened links that nothing else uses. Each shelf now keeps to its home's row
or to its column.

## Few triples

With each shelf's other holders hashed over a row or column, 600 workers had 23,000 different triples, and a drill that
froze ten found all copies of a chunk among them. The chance is the number of triples times 120 in 35.8 million.

Giving each home a few triples of its own leaves it few partners: three triples, six partners. But a triple can serve
all three of its members as their own. Three patterns of distances, shifted along a line, put each seat in nine triples
with 18 partners, and the cluster still has only three a seat. Long columns take all three patterns, so a host or a row
that is lost holds one copy at most. Random partitions of each line would do as well, but all change when the line grows.

| | triples | ten random workers hold a whole one | partners of a home's key groups | key groups held, least to most |
| --- | --- | --- | --- | --- |
| 600, hashed (16769ce) | 23,053 | 7.0% | 32.8 | 61 to 104 |
| 600, patterns | 1,800 | 0.62% | 17.3 | 60 to 102 |
| 1,000 at 8 a host, hashed | 29,656 | 2.0% | 24.9 | 28 to 65 |
| the same, patterns | 3,000 | 0.21% | 15.4 | 31 to 70 |
| 100, hashed | 1,855 | 69% | 16.4 | 41 to 79 |
| 100, patterns | 300 | 20% | 12.2 | 47 to 77 |

Checkpoints and output are counted together, in 200,000 draws. A loss that does happen now takes 13 times as many blocks.
Stand-ins are still hashed, so that many workers share a repair; each worker that is down adds some 130 triples. Where a
pattern does not span three hosts, as on one machine, the hash places all copies as before.

A lost worker has 27 key groups and now only 18 partners. The rest used to go to any idle lane, and would have opened new
links. They now go to neighbours of a holder. `sim/run --drill calm,kill,freeze,kill_ten`, seeds 1 to 3, catch-up in ms:

| | kill | freeze | ten killed | new links for ten |
| --- | --- | --- | --- | --- |
| hashed | 909, 912, 960 | 2,329, 2,377, 2,478 | 1,141, 1,767, 1,110 | 54, 302, 47 |
| patterns | 820, 929, 1,020 | 2,297, 2,241, 2,442 | 1,187, 1,118, 1,092 | 49, 52, 47 |

That is no difference. The simulator's chunks are tiny, so it does not show that each holder now reads out twice as much.

**The upgrade.** The home did not change, so a read finds an old block at once, and repair treats the rest as a change of
roster. A real cluster of 12 workers on 10 named hosts ran a job on 16769ce, stopped, lost one disk, and started on the
new build. It gave the same rows and resumed from the old checkpoint. After two more disks were emptied it gave the same
rows again, and every old block had three copies or more. The mean was 5.9 before that second loss: segments are not
compacted, and workers that start late also get stand-ins. The first try at this proved nothing, since `cluster up` puts
all workers on one host.

## Two sides, and shelves that spell their holders

A fallback needs a whole older checkpoint, since a replay is checked by sums over all rebuilt groups. My first plan gave each
key group another triple for each full layer. That does nothing: with 16,384 groups on 1,800 triples, every checkpoint has groups
on every triple, so the loss that damages one damages all. The two checkpoints must use disjoint *families* of triples. The second
side has the patterns' mirror images. Where no pattern spans three hosts, as on one machine, the sides split all sets of three
by the parity of their seats. Plain seat numbers failed there: in a grid of width 6 a column's seats are all even. Chessboard
colours work. `PlacementTest` finds no shared triple for 4 to 1,000 workers. Where only some patterns fit, as with 6 workers
on 6 hosts, a hashed set of one side can be a pattern of the other.

Triples followed from the grid, so the 626th worker, which widens it, gave nearly all retained output new holders. Triples that
ignore the grid would put every batch's copies on links that nothing else uses, and a sticky width only makes the move rarer.
Instead an output block's shelf now holds its three seats. New blocks follow the new grid, and old ones stay until they expire. It
costs a byte a block in the manifest. Checkpoints still move, but are replaced within minutes, and so does output on fewer than
three hosts.

## Receipts name a question, not a worker

A receipt must count only for the incarnation that gave it. The server could state its incarnation,
but it learns that from a roster, which may be stale. Instead a client makes a ticket for each copy
and incarnation, and forgets it when the roster moves on. The request names the worker, since a
restarted cluster may hand one worker's port to another, and one disk would then count twice.

A late receipt leads to a question, not to the bytes again. The server tells "writing" from "never
came", so a hung disk gets a block once.

## The index is in memory, 20 bytes a block

Paging indexes from disk would keep the heap flat, but would make every lookup asynchronous. A day at
ten blocks a second is 2.6 million copies a worker, which at the measured 22 bytes is 57 MB. That was
accepted. **It does not hold for 2,000 blocks a second kept for a day**, which would be 11 GB.

Confirmations cost nothing for each block: a peer has a cursor into each run of rows that it has not
confirmed, and no entry for the others.

## Dropping a copy

Two workers with different rosters can each think that it is the one too many, and drop on the
other's word. So a drop needs fresh confirmations from holders with the very same roster version.
Random flapping with rosters up to a minute stale did not notice when either rule was taken out: a
change of standing never reorders the holders. A test with two reordered rosters catches the first
removal in 7 of 10 seeds and the second in all 10. No test yet fails without a third safeguard, by
which a worker that becomes a holder again has its peers forget what it confirmed before a drop.

A copy that fails to read is only marked. If it were dropped, a passing error on all three holders,
such as running out of file handles, would lose the block for good.

Segments are not compacted. After the grid changes shape, a segment that mixes needed and surplus
blocks stays until it is trimmed.

## What can hold up output

On 600 machines one batch in each half minute was late, and we suspected the store's chores. We timed the CPU of every
task on four one-lane workers, each with the state and rate of one of the 600. Once warm, the only tasks over 3 ms
were the scrub's steps, at up to 5 ms, and 11 while cold. They are now a quarter as large and four times as frequent.
[The pause with that period](metastore.md#the-members-collector) was in the metastore.

One cost grows with the cluster. The committer decodes and encodes each checkpoint's index on its loop: 14 to 30 ms for
32,768 chunks in a scratch program. Passing the children's bytes on unread would save that, and is not built.

On the disk, output has its own thread and files, and one slow holder of three delays nothing. What strikes all holders
at once was only reasoned about: a new segment costs one more fsync, of the folder; a chunk's three copies are up to
1 MiB in the way; and trimming deletes files on all workers together. Spreading those out in time was rejected on paper.
Among 1,800 triples two members of some triple would still meet, and then in many batches and not one.

## What the simulator found

A flipped bit in a record's header went unnoticed for ever: the index said where the bytes were, and
their checksum was right. The copy would have vanished with the index. Reads and the scrub now check
the header too. After that fix, 400 seeds of each random scenario passed: power loss everywhere with
one host's disks or any two disks, storms of faults on 2 to 27 workers, and stale rosters.

## On real sockets and files

A scratch program ran four workers with three copies in one JVM (Java 17), on loopback without TLS,
all on one disk of about 300 MB/s. The 32-core machine was shared with builds and tests, at load
averages of 8, 27 and 32 in the three runs. Latency runs from a put's scheduled time until it is
durable; the rows at 10 a second have only 400 samples.

| Each worker writes | p50, ms | p99, ms |
| --- | --- | --- |
| 10 blocks of 32 KiB a second | 3.9, 3.9, 3.8 | 20, 20, 18 |
| the same, and 8 MiB of checkpoint every 2 s, all workers at once | 3.6, 3.5, 3.5 | 59, 40, 36 |
| 2,000 blocks of 100 bytes a second | 1.3, 1.2, 1.7 | 3.8, 4.1, 6.6 |
| 1,000 blocks of 1,000 bytes a second, in the JVM's first 2 s | 3.2, 69, 2.8 | 444, 804, 436 |

| The whole cluster | Three runs |
| --- | --- |
| blocks of 100 bytes copied a second, flat out | 110,000, 131,000, 103,000 |
| 128 checkpoint blocks of 1 MiB copied | 566, 320, 521 ms |
| the same read by one worker, from the page cache | 75, 51, 230 ms |
| heap for each copy | 21.7, 21.9, 22.5 bytes |
| a worker's start with about 330,000 copies | 193, 184, 173 ms |
| all confirmed again after that start | 12.5, 12.6, 12.5 s |
| that many copies (290 MB) back on an emptied disk, and confirmed | 16.4, 16.0, 16.5 s |

Checkpoints have their own thread and files and are fsynced a MiB at a time. They still doubled or
tripled the output's p99 here, where twelve copies of them met on one device. Repair of tiny blocks is
bound by the pace of offers, not by bytes.
