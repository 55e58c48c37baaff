# L1, L7, E8, K1, N125 and L12: which have no fix

The review of the known bugs asked for a proof for each. These are arguments, and no code changed. Most give two histories that leave the same bytes and demand different things.

| id | the argument | what it does not cover |
| --- | --- | --- |
| L1: all members are put back from a copy that is seconds old | In one history a batch is committed after the copy, and the power fails. In the other its request is lost, and the cluster must start. They differ only on a disk that synced news of the commit. If each commit waits for such a disk, that is one more member, and can be put back too. | The window could shrink from 2 s to one renewal of the lease, for several more syncs a second on each coordinator. That was not built. It cannot close. |
| L7: rot in a member's last record, and the loss of its other copy | A and B sync a write, which is confirmed while C lags. A's record rots into the bytes of a tear, and B's disk is emptied. In the other history A's write was torn, and nothing was confirmed. No disk has the write, so no rule brings it back. A rule that stops in the first also stops after a power loss with one lost disk, which must be survived. | Some rot looks like no tear, such as one flipped bit in a record whose sectors were all written. `LogFile.isTorn` cuts that too. It could be named, if disks are trusted to write a sector whole. Both copies of the write are damaged or gone either way. |
| E8: one acknowledging broker is emptied, and the other gets an old image | [The two histories](E8-brokers-miss-a-loss.md#every-copy-lost-and-an-old-image-back-no-fix-is-possible) stand, and no disk has the record. | The read-only folder is another bug (R4-D10). |
| K1: three disks go before repair has moved the chunks of 721f7938 | Let them go just before the first upgraded worker starts. No code of a later release has run, so none can have made a copy. Later, the window is at least the bytes over the disks' speed. | Repair takes only 40 MB/s of that speed. Where the input is whole and this release trimmed the lineage, it is [E9](R4-E9-E4-whole-input.md). |
| N125: several blocks of a batch of 0dc1a56 | Which rows were in which block [was never stored](E9-lost-for-good.md#output-of-0dc1a56), so a shard that has taken one of them cannot be given exactly the rest. Lineage that ef2796fd deleted is gone too. | **A reader that has taken no block of the batch could get all its rows,** as `takt replay` does. `takt read` does not do that, so this part is open. |
| L12, K11: a sink loses rows of 0dc1a56, or of an old export | One job wrote n rows, of which k were lost from the middle. Another wrote n - k, and the other offsets were a stranger's, since compacted away. With no count and no producer id stored, and the store's rows expired, both leave the same export and topic. The submit [refuses such an export](K11-unchecked-sinks.md) until that is accepted. | `accept_gaps` ends the watch on earlier jobs' rows [only with a time after them](R4-T44-options-accept-too-much.md). |
