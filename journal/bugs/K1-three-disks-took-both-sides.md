# K1: three lost disks took both sides of an old job

**How it showed.** A job older than its retention lost three disks at once, and stood with "lost and cannot be made again", though its input was whole.
That took 6 of the 20 triples on 6 workers, 16 of 56 on 8, and any triple at all on 4 or 5 workers with a host each.

**Cause.** The second side used mirror images of the first side's patterns. On a long line a pattern and its mirror differ, but wrapped around a short
one they meet: on 5 seats, {0, 1, 4} and {0, 3, 4} are both three neighbours. The test tried sizes on which they happen not to. And nothing kept the sides apart once a
worker stood in for another, or when the two sides had been stored under different rosters.

## The rule

Each seat has a colour, 0 or 1, that follows from its number alone. A set of seats belongs to the side that is the sum of its colours, modulo 2. With c copies:

> A key group's shelf on side s has either c holders that belong to side s, or c + 1 holders.

`chooseOnSide` ends only when that holds. It picks the last holder by its colour. If no worker of that colour is left on a host that the set needs, it takes any, and then one more.

**Why c lost disks damage one side at most.**

1. A checkpoint counts once each chunk is on all its holders, under some roster. A worker drops a copy only after all holders under a later roster have confirmed theirs, and a leaving worker goes only
   then. So until disks are lost, each chunk is on all its holders under *some* roster.
2. Suppose that the c disks L hold all copies of a chunk of side s. Then L contains its holders under that roster. Those are not c + 1, so they are L, and L belongs to side s.
3. L's side depends on no roster. So L cannot do the same to a chunk of the other side.
4. The wide shelf has min(2c - 1, workers up) holders, which is more than c. So no index, lineage or jar is lost.

The argument uses nothing about the size, the hosts, the grid, the patterns or who is down. Those decide only how few the sets are, and how often the extra copy is needed.

**Where it is impossible.**

| case | why |
| --- | --- |
| No more than c workers are up, such as 3 of 3 | They hold everything. Blocks of such a time are safe once more workers are up and repair has moved them. |
| One copy | The user asked for it, and is promised nothing. |
| A chunk of 721f7938, until repair has moved it | It lies where that release put it. Workers offer it to the new holders when they start, and keep the old copies until those have confirmed. |
| Disks that were lost earlier and are not refilled yet | They count among the c. |

## Options

| option | result |
| --- | --- |
| Other patterns, or a search for each size | Could be right for one roster at a time. A retirement shifts the grid, and the sides of one job are stored minutes or a day apart. |
| Any fixed assignment of triples to sides, with no extra copy | Impossible. Four workers must offer a triple of each side, but by Ramsey's theorem any 13 seats have four whose triples all got the same side, and those four may be the ones that are up. |
| Always a fourth copy on the second side | The simplest proof. It costs a sixth more checkpoint traffic and disk on every cluster. |
| Colour = the seat's parity | In a grid of even width a whole column has one colour, so a column has sets of one side only. The parity of the seat's bits has the same flaw for widths such as 15 and 17. Neither was built. |
| **Colours hashed in pairs, and a fourth copy only where no set fits** | Chosen. With a host for each worker and all of them up, no shelf has a fourth copy on any size from 4 to 200, 600 or 1,000. With hosts of 1, 1 and n workers, each key group whose home is on the large host has one on one side. |

The sets are the same 6n as before: three patterns and their mirror images. A key group now takes one of its home's 18 that belongs to its side, where it took one of 9 by the kind of pattern.

A first sketch only changed the last pick. With two hosts that let a usual holder drop out when another went down, and `DiskDoubts` relies on each usual holder that was up having the block.
So the usual holders are now worked out first, as if nobody were down, and stand-ins only fill the gaps.

## Cost

Counted from the placement, with 32 key groups a worker or so. The load is the busiest worker's share of one side's chunks, over the mean.

| workers / on each host | sets before | of those on both sides | sets now | load before | load now |
| --- | --- | --- | --- | --- | --- |
| 4 / 1 | 4 | 4 | 4 | 1.16 | 1.33 |
| 5 / 1 | 10 | 10 | 10 | 1.13 | 1.18 |
| 6 / 1 | 20 | 6 | 20 | 1.10 | 1.30 |
| 8 / 1 | 32 | 16 | 31 | 1.10 | 1.27 |
| 16 / 1 | 64 | 32 | 64 | 1.15 | 1.30 |
| 24 / 8 | 420 | 10 | 427 | 1.19 | 1.17 |
| 32 / 16 | 88 | 0 | 148 | 1.52 | 1.40 |
| 100 / 1 | 599 | 0 | 583 | 1.29 | 1.56 |
| 600 / 1 | 3,599 | 0 | 3,527 | 1.25 | 1.77 |
| 1,000 / 8 | 5,983 | 0 | 5,649 | 1.44 | 2.01 |

A seat's 18 sets do not split evenly, so a worker that holds more of one side holds less of the other. What that does to a checkpoint's duration was not timed. Output's placement is unchanged.
At the upgrade, about half of the stored chunks get other holders, at the pace of repair.

**A test of memory failed.** `RecoveryTest` demands that overload does not double a worker's peak of buffers. On 4 workers two now hold all of a side, and the peak was 234 KB against a limit of 201. It comes when an overdue
checkpoint is written flat out. Most of it was `SegmentWriter`'s buffer, which grew by doubling. That is now allocated once, at the size needed, and the test is unchanged.

| peak in overload, 4 workers and 6 seeds | mean | over twice the calm peak |
| --- | --- | --- |
| old placement | 178 KB | 4 of 24 |
| new placement | 193 KB | 7 of 24 |
| new placement and exact buffer | 148 KB | 1 of 24 |

## The run with a retirement

One run under load lost its state after a retirement from 6 workers to 5, two empty disks and an old one, and two checkpoints that had begun before never counted. A second cause was suspected.

None was found. On 5 workers every triple held both sides, so any three disks sufficed. `ThreeDisksTest.twoEmptyAndAnOldOneAfterARetirement` ends with the same message on the old placement.
A sweep of that test on the new one passed 40 of 40: each triple of the five, four moments, a holder's disk hanging for the last 1.5 s so that checkpoints are under way, and a restart of all nodes or of just the three.
Each demanded new checkpoints on both sides. The run's own record was not at hand, so why its two checkpoints did not count is not shown. One that is under way when three disks go is abandoned by the rebuild, which would explain it.

[N270](N270-lost-block-held-up-checkpoints.md) is another way for a checkpoint never to count. It needs 64 MiB of blocks that lack a third copy and a writer that lives on, and whether that run had both is not known.

## An independent check

- A separate program drew 49,898 rosters with 2 to 5 copies, up to 155 seats, uneven hosts, spares and all standings, and kept one record of the sets' sides across them. None of 3.2 million shelves broke the rule.
- On real processes, 721f7938 left a running and two stopped jobs on 6 workers, and again on 8. About 30 s after the upgrade, three disks that used to hold both sides were emptied. The running job and a stopped one, both older
  than their retention, went on. All rows of the third were read as before.

**Evening out the load was tried, and not kept.** The proof allows any choice among a home's sets of a side. So a set was drawn with the weight 1 / (a · b)^e, where a and b count that side's sets of its other two seats.

| workers / on each host | load now | e = 1 | e = 2 | e = 3 | ms to place all shelves: now, and e = 1 |
| --- | --- | --- | --- | --- | --- |
| 32 / 1 | 1.41 | 1.46 | | | 15, 16 |
| 64 / 1 | 1.73 | 1.47 | 1.52 | 1.68 | 7, 14 |
| 300 / 1 | 1.89 | 1.77 | 1.77 | 1.81 | 22, 29 |
| 600 / 1 | 1.77 | 1.61 | 1.88 | 2.08 | 22, 65 |
| 1,000 / 8 | 2.01 | 1.73 | 1.81 | 2.16 | 25, 86 |

We had expected about 1.3. The likely reason for the miss is that a home with only two or three sets of a side must load those, whatever their weights. A tenth less load did not pay for placing three times as slowly after each change
of the roster; those times are from a crowded machine. Weights that are fitted over the whole grid, or more patterns, were not tried.

## Tests

- `SidesTest` checks the rule on every size from 4 to 200, 600 and 1,000 with seven spreads of hosts, on random rosters with spares and all standings, and on every roster of six seats with 2, 3 and 4 copies. Each test keeps one
  record of the sets' sides across all its rosters. 8 of its 9 cases fail on the old placement.
- `ThreeDisksTest` in the simulator loses the state in all five cases on the old placement.
- `RepairTest.chunksOnOtherHoldersAreFoundAndMoveWithoutEverHavingFewerCopies`.
- The simulator's last step no longer spares a job whose sides share the wiped disks.
- Two tests changed. `PlacementTest` counted output and the first side together as at most 3n sets; it now counts output as at most 3n, and output with *both* sides as at most 6n. `PutAndGetTest` allows the extra copy
  where there is just one more worker than copies.
- Three tests of the simulator relied on chance, and failed because some key groups now run on other workers. `MovesTest` demanded a block from each worker in one batch, and now does so in one of the last two. `PublishingTest` demanded that no
  row is encoded twice, which holds only while every batch has as many blocks; it has three times the records now, and checks that premise. The race of C3 in `UntracedEndsTest` was won on its one seed with 8 workers, as on 2 of 8 seeds. It must now be won on three.
- A review found the first two weaker than they had to be. `MovesTest` now also demands that all workers own key groups in the last batch. `PublishingTest` has its first workload again, in a test that allows a second encoding only of batches that have more blocks than the last.
