# A new owner that starts before it has loaded all

**Problem.** A rebuild loaded all of a lost worker's state before it replayed: 2.7 s for 1.6 GB, so about 13 s for the 8 GB of our goal, against a promise of 10. And a delta had the whole of each changed list: 1.7 KB for a change of 32 bytes.

## Options

Only the last was built. The others lost by calculation.

| option | why not |
| --- | --- |
| Load faster, by copying runs as they are | A disk of 400 MB a second still needs 20 s for 8 GB. |
| Give the key groups to the workers that hold their chunks | A key group's layers lie on two sides, and the holders are few. |
| Sorted runs with a sparse index, as an LSM tree has | The directory would be a hundredth of ours. But a checkpoint has up to 130 layers, each of which a miss must ask, and a base would need a merge of 500 unsorted runs. |
| Chunks of columns with small segments, and a directory of those | It changes no format, but costs a read and a word of index for each store and layer. |
| **Chunks that are runs of bundles, with a directory of their tags** | |

The directory still grows with the state, at 6 bytes for a history of 1,600, and about three times that with its deltas.

## Decisions

| question | choice | what lost |
| --- | --- | --- |
| How does a lane wait for the network in mid-stage? | It blocks, as for the disk. In the simulator such a task gets a thread of its own, which takes turns with the simulation's. | Breaking the stage off and trying again: a replay has no undo. A nested event loop: a wait behind a partition would hold up every wait that began before it. |
| What bounds the reads for a hot key, which is in every layer? | A bundle that has all of its tag is marked *complete*, and the index then forgets the earlier ones. So a checkpoint's early copies wait, to join their tag's other entries. | A hash of the keys in the directory. Two keys with one hash would give a wrong answer. |
| How does a lane know what is new in a list? | By the elements' clocks, which it stores anyway. The hot path pays nothing. | A log of changes. |
| How long may a chain of tails get? | One delta in eight has the whole head, by a hash of key and batch. | Always tails: by calculation a base would collect 20 for each key, and a miss would cost over 10 reads. Tails since the base: 2 reads, but each order would need every cohort's base. |
| How is a lost chunk noticed? | The holders are asked for no bytes of each chunk before the replay, so the usual fallback sees it. A later loss ends the lane's wait after 2 to 4 s, and the next rebuild then asks. | Remembering the lost block on the worker. The next attempt gives its key group to another. |
| Who checks a part of a block? | The lane, by the bundle's checksum. On a mismatch it gets the whole block, which marks the bad copy and finds another. | |
| Which key groups are saved as runs? | Those with more on disk than in memory for each store. | All that have any: columns are a third of the size for small values. |

## Measured

On four shared cores, survivors took over 600 MB and were on time after 1.4 s at 5,000 records a second. With 720 MB and 20,000 a second it took 3.0 s. Each is one run, and the old rebuild was not run beside them.
So that the time no longer grows with the state is shown only by `BorrowedStateTest`, in which a new owner gets under 2% of the bytes before it replays.

## Wrong guesses

- **Bundles in the order of their tags** would all have crowded into the start of a growing index, whose places followed the tags. It now scrambles them. We saw that before it ran.
- **Headers count.** Runs and their directory each repeat all stores' shapes. With 20 keys in a key group a delta became as large as the state, so each checkpoint was full, which `StateOnDiskTest` caught. Such key groups keep their columns.
