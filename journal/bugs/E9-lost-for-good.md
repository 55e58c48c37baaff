# State and output that cannot be made again

Output inside the retention can be made again since [L16](L16-what-is-survived.md). These ways to lose state or output remain. In each the job or the reader
waits and says what is lost, and goes on if the disks return.

| what is gone | why it is open | test that the loss is named |
| --- | --- | --- |
| All copies of the lineage: five disks | The cuts and digests exist nowhere else. More copies only raise the number. | `aJobNamesTheLossOfAllDisks` |
| The input since the nearest whole state | Nothing can make it again. | `aJobNamesTheLossOfItsCheckpointsAndItsEarlyInput` |
| Both sides at once, in a job that is older than its retention | See below. | `aJobThatIsOlderThanItsRetentionNamesTheLossOfBothSides` |
| Output whose lineage ef2796fd has trimmed | That release deleted the earlier states and cuts. It passes one retention after the upgrade. | `aReaderIsToldOfOutputWhoseLineageAnEarlierReleaseTrimmed` |
| Several blocks of one batch of 0dc1a56 | [See below](#output-of-0dc1a56). While the state and input are there, `takt replay` gives the rows. | `aReaderIsToldOfSeveralLostBlocksOfOneBatchOfTheFirstRelease` |

The tests are in `LostForGoodTest`. The code of a batch [is now kept](E9-forgotten-code.md) through any number of upgrades.

## Both sides at once

**The attempt.** `Anchors.lineageFrom` always gave 0, so that the job's start stayed a base. The test then passed. But retention no longer bounded the disks: in `SoakTest` they grew
from 4.6 to 8.6 MB, and in `DiskRoomTest` expiry did not free a stopped job's room. A batch's lineage takes 142 bytes with 2 partitions, 303 with 24 and 2.1 KB with 300, so each of five disks would
gain 0.1 to 1.8 GB a day for as long as the job lives. The values of its parameters could never be dropped either, so `set` would be refused for good once they fill the record.
And Takt's own brokers would have to keep all input. That trades a loss of four disks for a standstill that comes without any fault, so it was not kept.

**Why nothing else can work.** With every stored state gone, the state after n batches can only come from the input and from where each batch was cut, which the input does not say. A job may keep
those n cuts in its state, so no summary of them is shorter than they are, unless it is a stored state itself. A design therefore either keeps lineage without bound, or keeps a state in
one more place, and then fails when that place is lost too. The second is what `--copies` does.

## Output of 0dc1a56

That release did not record which rows were in which block, so no block of it was made again.

**Fixed for a batch's only lost block.** The remake takes all of the batch's rows to one worker. That asks the holders which blocks are sound, fetches the others, and takes their rows away (`LoneLosses`, `RowDifference`).
What is left is exactly the lost block. If another block has a row that the replay lacks, such as a reject whose message differs, nothing is stored. `FirstReleaseOutputTest` shows it.

On real processes, 0dc1a56 ran `fraud` on five workers, which were then upgraded. With one copy and one worker's output files deleted, `takt read` gave the same 159,981 rows.
With three copies and three workers' files deleted, it was refused at batch 2. Three workers often hold each other's blocks, so **three lost disks usually take several blocks of a batch**, and that stays open.

**Cost.** One worker holds all rows of such a batch, and the surviving blocks are read twice. Rounds are as short as on one worker. A refusal now comes after the batch is replayed, and not before. Later releases' batches are made as before.

**Why two lost blocks cannot be told apart.** A `Sink`'s shards take blocks by their position, and Takt cannot read back what a shard has written. Say one shard has taken block A, and then A and B are lost. The other shard is owed exactly B's rows.
Which key groups were on B's worker followed from measured loads, and was stored nowhere. All that remains of it is each block's size and a checksum of 32 bits, while 256 key groups can be divided in 2^256 ways.
So some two runs leave the same stored bytes and owe different rows, and no remake is right for both. The same holds if A returns with its disk beside a substitute for B.
Only a reader that has taken no block of the batch can be served, with the whole batch, and that is what `takt replay` does.
