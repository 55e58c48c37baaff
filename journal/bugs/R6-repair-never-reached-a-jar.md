# Repair never reached a jar or old lineage

**How it showed.** In [the whole check with everything together](../measurements/outside-check-together.md#the-whole-run), a job stood still for good, since no worker had its jar of 4 KB. Later, readers of four other jobs waited for lineage that no worker had.
Both have five copies. The five workers' disks had been emptied or damaged one or two at a time, over 13 minutes for the jar and 24 for the lineage. Before the jar's last copy went, `retire` had said that a worker may be shut down.

**Cause,** by reading. A worker offered its shelves in the order in which it had met them, and began at the first again whenever the peer restarted or the holders changed. One job was late all the time, which keeps repair at a few megabytes a second, and it wrote checkpoints of hundreds.
So small blocks that nothing can replace waited behind large ones that can be recomputed. Ten minutes after their disks were emptied, two workers had under half as many files of jars as the others.

**Fix.** Each offer names the blocks of wide shelves first. Those are lineage, checkpoint indexes and jars.

**Test.** `RepairTest.aJarIsCopiedAgainBeforeWhatCanBeRecomputed`. [The same seed then lost no jar or lineage](../measurements/outside-check-together.md#the-whole-run-again), as far as that run came.

**What is left.** Old output and checkpoints still wait at the slow pace, and many blocks of output had lost all three copies in that run. They can be computed again only while the input is there.
`retire` waits for the leaver's own sound copies, and not for those that it lacks or that are damaged.
