# A key's elements in one piece

**The problem.** A fraud job that keeps each card's last 50 payments in a `ListState`, and reads them for each payment, took 22 µs of CPU a record. Without the list it takes 0.5. Each element
was a hash entry ([why](lists-and-panes.md)), and 64% of the profile was `KeyedStore.probe`: two cache misses an element. A plain loop over rings of 50 in one array takes 0.4 to 0.6 µs.

## How it was measured

Unless a table says otherwise: one lane of `LocalRun` with 64 key groups, Java 25, 25,000 cards by Zipf 0.6, batches of 2,500, and a delta checkpoint after each 100. The figure is the thread's CPU time in the last of ten or more such rounds.
The machine, a Xeon of 32 shared cores, had a load of 60 to 80, and each figure is of one run. So differences under a tenth mean nothing. The job without its list took 0.55 µs there.

## The options

| layout | µs a record | checkpoint, bytes a record | state, MB |
| --- | --- | --- | --- |
| an entry for each element (721f7938) | 22.3 | 36 | 158 |
| pages of 16, the newest in the head, each rewritten whole | 4.3 | 49 | 57 |
| pages of 32, without fetching ahead | 4.6 | 79 | 54 |
| pages of 32 | 3.7 | 79 | 54 |
| pages of 32, the first not trimmed until it is empty | 3.7 | 60 | 64 |
| pages of 64, so a list of 50 is one entry | 3.0 | 108 | 47 |
| **the same, patched in place** | 2.6 | 122 | 52 |

The commit "Keep a list's elements in pages, and a small map in one entry" has the losers. The last row also stopped hashing the written value, which nobody had used, and that was 6% by itself.

**The wrong guess** was that small pages would win, since a change writes fewer words. But an entry costs three dependent misses, a hash, a probe and the opening of its columns, about 0.3 µs, and to copy 30 more elements costs less.
State on disk also wants one read for a key. The price is in checkpoints: a delta has a changed key's whole head, up to 64 elements, and so is three times as large here, and more where a key changes only once between two.
It still takes less CPU than before, 0.29 µs a record against 0.43, since it scans a fiftieth of the entries. Full pages are not written again until they are trimmed.

**Patches.** Rewriting a head copied it four times, once into the undo log: 1.7 KB for each record in flight. Now a head has spare clocks for a quarter more elements, and keeps removed ones until they are a quarter. Eleven changes in twelve
set eight words and append an element, and undo keeps only those words and the old length. So an entry can be in a batch's undo log several times, and the log is unwound from its end.

**What did not have to change.**

- A page is an ordinary value of lists, so chunks, upgrades of the elements' type and `takt state` work from its type alone. That ruled out stored offsets and a ring. `Skipper` finds an element of variable size.
- A large element stays an entry of its own, so that its neighbours' changes do not copy it. An element that no page has is looked for there too. So old state needs no conversion, and before semantics V4 all elements go there.
- A list's work digest is that of its logical changes, as before. The job above has the digests of 721f7938 under every layout.

**Maps.** One of up to 64 entries and 4 KB is a page in its head, searched from the start. A larger one is linked entries as before, which cost the same at any size.

**A bug on the way.** Dropping a whole page of 64 shifted its marks by 64, which Java takes as 0. The benchmarks never met it. `CollectionStormTest` did in its first batches.

## Tried afterwards

| change | gain by itself |
| --- | --- |
| An iterator that the compiler need not allocate, and a fixed-size buffer for short strings | None that could be measured: 2.6 to 2.8 µs, and 7.9 to 7.7 with strings. The guess was that the iterator's fields held the loop up. |
| A large map's entry keeps its slot when it is put again, and its three neighbours are fetched together | A `get` and a `put` among 500 entries: 6.8 to 5.1 µs, and 53 to 15 bytes of checkpoint. |

## On a cluster

Two workers of two lanes on 12 cores of an AMD EPYC, Java 25, unpaced, with checkpoints, while another cluster ran on 8 other cores. All the workers' CPU time a record, over 8 s after 11. It is **one run each**.

| job | 721f7938 | now | goal |
| --- | --- | --- | --- |
| no list, with a watermark | 0.55 µs | 0.45 | |
| 100,000 cards with 50 elements of three longs, all read | 22.0 | 1.9 | 1.5 |
| the same with text ids, decimals and a window | 39.5 | 6.0 | 3 |

Three earlier runs each had five such clusters on the machine at once, and doubled even the job without a list. They gave 20.5 to 26.7 against 4.5 to 5.6, and 40 to 42 against 14.7 to 18.2.

**Both goals are missed.** Of the first job's time on one lane, a fifth is the job without its list, a quarter the user's function with its loop, and a tenth each the fetch, the patch and the checkpoint. The second allocates 7 KB a record,
nearly all for 50 strings and 100 decimals, and its loop is over a third of its time. That goes only if elements are no longer handed over as records of `String` and `BigDecimal`.

Elements that an earlier release stored stay loose, and so as slow as they were, until they are removed.

Deltas now have [only most lists' new elements](borrowed-state.md). On one lane with a checkpoint after each 15 changes of a key, that is 30 bytes a record.

## Beside Flink

The job with text ids, decimals and a window, over 100,000 cards, in one process on two cores of a shared Xeon, with Java 25 and a checkpoint every 10 s. Flink 2.3 had serializers written for it, and each history as one value. One run of 12 s each.

| | records a second |
| --- | --- |
| Takt, 15 s after the submit; 35 s after | 174,000; 250,000 |
| Flink on the heap, 15 s after its preload | 197,000 |
| Flink on RocksDB, with all state in its 2 GB of memory | 42,000 |

**Twice Flink's rate in memory is missed.** Its heap keeps the strings and decimals as objects, and we decode them for each record. Neither was run beyond its memory.
