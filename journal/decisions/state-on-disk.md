# State on disk

**Problem.** A job failed once its state passed the heap. A fraud team's histories are 1 to 2 KB a card, so that came at a few million cards a worker.

## RocksDB or our own runs

Both were built under the same cache: the tables, the eviction and the bundles are shared, and only the place of a bundle differs. Commit c9f389f9 has the trial, as `benchmarks/cold/run`; our side of it needs the next commit's fix to `ColdState`.

One lane, 800,000 histories of 50 with 1,200 random bytes each (960 MB), 120 MB of memory, Zipf 0.6, batches of 2,048, each history read whole and written.
Three cores of a crowded VM, Java 17, RocksDB 9.10 with Bloom filters and no log. One run of 20 s each, some beside a compiler, so trust CPU and bytes more than rates.
*Cold* drops the files from the page cache five times a second. The VM's host may still cache them.

| | page cache | records a second | CPU a record | read, written a record | a batch: p99, worst | new keys a second |
| --- | --- | --- | --- | --- | --- | --- |
| **our runs** | cold | 57,000 | 18.8 µs | 4.7 KB, 1.1 KB | 62, 78 ms | 164,000 |
| RocksDB | cold | 45,000 | 41.6 µs | 9.4 KB, 4.0 KB | 104, 166 ms | 54,000 |
| RocksDB with blob files | cold | 44,000 | 43.5 µs | 6.5 KB, 1.4 KB | 79, 151 ms | 61,000 |
| **our runs** | warm | 104,000 | 10.3 µs | 0, 1.3 KB | 31, 34 ms | 178,000 |
| RocksDB | warm | 70,000 | 27.1 µs | 0, 4.9 KB | 36, 40 ms | 67,000 |
| RocksDB with blob files | warm | 62,000 | 32.7 µs | 0, 2.5 KB | 48, 66 ms | 65,000 |

RocksDB got 24 threads for its cold `multiGet`s and about 70 MB more memory, and was spared the deletes that recalls would need. It was not tuned further.

**We took our own runs:** less than half the CPU, and a quarter of the writes of RocksDB's levels. They also go through `Disk`, so the simulator runs, fills and damages them. RocksDB would have needed a stand-in there.

**What we pay.** The index has a word for each key on disk, where a Bloom filter has 10 bits. For histories that is under 1% of the state. For keys with a few numbers it bounds the state at about five times the heap.

**The floor.** About 6 in 10 records miss. A cold miss reads 1.3 pages, and a direct read of a page costs 4.6 µs of CPU at a depth of 64 with asynchronous I/O, which Java 17 lacks. So about 6 µs a record
are possible, and the rest of our 19 is mostly the waking of a thread for each read. Warm, the profile is flat: eviction has 42% of the lane, recalls 31% and cleaning 8%. The largest single item, the packing of words at 17%,
then lost its check for each word; that gain was not timed by itself.

## On a cluster

The first run had 6.4 GB, which is 2.3 times the heaps and about five times what they cache. The goal was 32 GB, eight times four workers of 1 GiB, with a p99 under 400 ms and a catch-up in 10 s.
That was not run, since its checkpoints did not fit the disk. **Expect it to miss both.** Already here 1.7% of the batches were late, most of them just after the load. Three survivors took over 1.6 GB within 2.7 s, which makes about 13 s for 8 GB.

**A job that fits** shows no loss that we could tell from noise, but the noise is over 5%. These are ns of CPU a record, unpaced, with 21b27b1c and this change in turn:

| | before | after |
| --- | --- | --- |
| the built-in job | 723, 782, 717 | 743, 865, 760 |
| the same, four clusters at once on a busy host: median and range of 11 and 12 runs | 1,308; 1,150 to 1,501 | 1,175; 956 to 1,383 |
| strings, decimals, a list of 50 and a window | 10,116, 9,328, 8,757 | 8,707, 9,011, 8,614 |

## Decisions

| question | choice | what lost, by reasoning unless it has numbers |
| --- | --- | --- |
| Is the cache inclusive? | No: an entry is in one place. So undo, savers and expiry stay as they were, runs need no order, and a cleared key needs no tombstone on disk. | Clean copies would spare a key that is only read its second write. They need a dirty mark on the hot path. |
| Sorted runs? | No, a hash index. Cleaning is a recall, so there is no merge at all. It wrote 1.3 KB a record where evictions alone write 0.8. | Tiered merges write each byte about four times, and a miss asks a filter for each run. |
| What moves together? | A key's entries in all stores. A card's value, list and pages cost one read and one word of index. | An index for each store: three reads a miss, and 32 bytes a key. A hot key's old pages would also be evicted again and again. |
| Which keys go? | Those written longest ago, by the stamps that entries have anyway. A job that fits pays one branch for a block of keys, and one for a new key. | A bit for use is a write on each read. |
| Damage | It is latched in the lane, since a job's code can catch what a list's read throws. The worker then drops all of the job. | Dropping one key group would save little, and a stage that broke off may have touched any. |

## Wrong guesses

- **Slices of one Netty buffer are not independent.** They share one `ByteBuffer` for channel reads, so parallel reads landed in each other's places. The checksums caught it in the first run. The simulator reads in turn, and never would have.
- **"Evict a third of a key group" ran away** where key groups were small. Runs got small, their objects took the memory, so the tables shrank and runs got smaller still: twice the limit in `ColdStateTest`. We first blamed the cleaning's pace. Small key groups now give up to nine tenths.
- **A thread more at a worker's start** shifted every seed's timing, and `RecoveryTest`'s bound of twice the calm memory failed at 2.05 times, with no state on disk. The files now share the deletion of the files for sorting. That bound is still close.

## Since then

A new owner [starts before it has loaded all](borrowed-state.md), and [one batch may touch more than fits](../bugs/N522-many-stores-in-a-small-heap.md).

Still open: `takt replay` and the test kit keep all state in memory, evictions and a checkpoint's reads run on the lane's thread, and no metric tells the state on disk from that in memory.
