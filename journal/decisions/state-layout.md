# State layout

**Problem.** 20 million cards must fit in 128 bytes each, out of the collector's way. The same tables
must be undone to the last committed batch, saved exactly as of one batch while later batches run, and
grow without a pause.

All numbers are from a shared 32-vCPU AMD EPYC VM with JDK 17, under load averages of 10 to 85.
[The per-record path](record-path.md) says how they were taken.

## What the machine allows

A loop over a large array, with huge pages on in the guest:

| Access | ns |
| --- | --- |
| a miss that depends on the one before | 220 to 285 |
| independent misses, in blocks of 32, 128, 512 | 19, 14, 13 |
| the same through an array of arrays, blocks of 128 | 22 |
| three reads across an 80-byte entry, blocks of 128 | 37 |

So a lookup made record by record would cost two misses, some 500 ns, and one made in blocks about 60.
That mattered more than the layout. The keyed loop touches the index slots of 1,024 records, then the entries
of 256 at a time, and only then runs the user's code. Java has no prefetch instruction, so these are real
reads whose sum is kept. [Their loops must be bare](record-path.md#what-the-machine-does): in the first version
they cost 155 ns an event, not 60.

## Options

| Layout | For | Against |
| --- | --- | --- |
| entries inside an open-addressing table | one miss | a card's entry is 80 bytes, so 107 to 213 at loads of 3/4 to 3/8; growth moves entries under the undo log and a running checkpoint |
| **dense entries and a separate index** | 80 + 12 to 36 bytes; entries never move; growth rewrites 8-byte slots of one key group | two misses |

Only the second was built; the first fails the memory target by arithmetic. The price is the index's
miss, which was 9% of the fraud job's profile. Each group's index doubles at its own load, from 45 to 65%,
so that a flood of new keys does not grow them all in one batch. Until 19a2882 that was 60 to 80%, and a probe often
ran on into a line that had not been fetched. Guessing the entry went from 21 to 15 ns an event, with other changes,
and 20 million cards from 94 to 104 bytes each.

Entries lie in `long[]` slabs of 8 MB on the heap, not in direct buffers. On the heap one JVM flag gives
huge pages, codecs read entries in place, and G1 never copies an array of that size. Direct memory was
not measured. Without huge pages, one run took 770 ns an event where its neighbours took 640 to 720.

## One stamp

An entry's first word is the batch that last wrote it. That answers four questions: has it expired, does
a delta need it, is this the batch's first write (so undo needs a copy), and does a checkpoint under way
still need the old value. Deltas scan all stamps in place of keeping a dirty list: at 4 million events a
second most cards change between two checkpoints anyway.

Freeing is where the mistakes hide. An entry may go only if it has expired as of a batch that cannot be
undone, never during a checkpoint, and a cleared key only once a checkpoint that has the clearing counts.
We broke these rules, and three others, one at a time: the seeded storm test noticed five of the six. Freeing
during a checkpoint got through, and now has a test of its own.
Because freeing happens at no fixed time, an upgrade may not lengthen an expiry.

## Wrong guesses

- **Undo by ownership.** For values of varying size, the undo log first took over the old value's memory
  and the write got a new piece, to save a copy (last in b2c1d17). Taking that piece from the free list
  was a cache miss that no prefetch covered: 10% of a job with string keys. Since 0dcbca3 the log copies
  and the write is in place. Two runs side by side gave 1,500 and 1,650 ns an event before, 1,570 and 1,120
  after: within the noise, but the code is shorter.
- **`System.arraycopy` for the undo copy** was 5% of the profile. A plain loop took the card stage from 14.1
  to 12.6 units. `-XX:UseAVX=2` had given about the same, so the 64-byte loads are the suspect.

## Values whose sizes drift

Freed pieces are reused only at their own size. If many keys' values grow in step, each size that they pass keeps a full
set of pieces. In `CompactionTest`, 4,000 values grow to 4 KB: the slabs held 196 MB around 16.6 MB of state.

| Option | Why not, or why |
| --- | --- |
| Merge neighbours in the free lists | A cache miss for each free piece, in one pause, and live pieces still split the holes. Not built. |
| Pages of one size each, given back when empty | One straggler pins a page. Not built. |
| **Move what is in use to new slabs** | Only its entry points to a piece, so this needs no care for undo or checkpoints. |

Once a third of a store's pieces is free, each batch moves up to twice as many entries as it has records, and the old slabs
then go to the collector. The test then ended with 25 MB. A write that keeps its size does no more than before; one that
changes it also tests a bit and counts words. Pages of entries never move, so those stay at a key group's peak.

The first version freed no old slab until all was moved, so it held the old slabs and a second copy of what was in use.
Giving key groups away also leaves holes, so adding workers to a cluster that was short of memory could have filled the
heaps of the others. Old slabs are now emptied a quarter at a time, in four passes over the entries.

## Sizes

With 1.25 million cards on a lane and 250,000 events a second, a delta every 10 s was 27 MB, or 10.6 bytes
and 40 to 55 ns for each event. Checkpoints use the packer of the output rows, a column for each word.
