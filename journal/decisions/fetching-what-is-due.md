# Fetching ahead for windows and timers

**The problem.** A sliding window, or a timer for each record, cost four times what the rest of a job does. Plain values were fetched for 256 records at a time, but `StoreCursor` took each miss alone. With timers, 17% of the time went into probes and 9% into the heap.

**What changed.** Digests and stored entries are as before.

- `Lookahead` gathers the keys of a block of parts, timers or lists, and hands its guesses to the seeks that follow. A timer's change waits for its block, unless a firing under way could see it.
- `DueHeap` keeps late times unsorted, and sorts the earliest fifth when it needs them. So it knows the next 256 entries, and their keys' state is fetched too.
- A store's digest is kept up at each write. Before, a second pass visited and hashed every changed key.
- Panes of a built-in sum no longer look for wraps, some ten times for each key and slide, while there are none.
- Windows of one time close in a tighter loop, and each aggregate has its own copy of `ResultStep`.

**Numbers,** measured [as for lists](elements-together.md#how-it-was-measured), one run each. The first four changes were timed only together.

| one lane, µs a record | before | the first four | with the fifth |
| --- | --- | --- | --- |
| a timer 5 s after each record, 500,000 cards | 2.4 | 1.8 | |
| a sum over 60 s each 10 s | 2.3 | 1.9 | |
| the batch that closes tumbling windows over 5 million cards | not run | 324 ms | 250 ms |

On [a cluster](elements-together.md#on-a-cluster) with 2 million cards, timers went from 2.2 to 1.6 µs and the sliding window from 2.35 to 1.56. **The goal of 1 µs is missed.** Of each gain, 0.1 came from other work on watermarks.

**The wrong guess** was that misses were nearly all of it. No method now has over 4% of the profile. A timer is still a hash entry that is inserted, copied for undo twice, saved, cleared, saved as cleared and swept, and a slide takes a key
through a dozen seeks in three stores. The next step is fewer entries: timers as appended runs by time, and a key's panes in one entry. Neither was built.

A time before the sorted run's last goes into a binary heap, and is not fetched ahead. That happens where most timers lie far ahead and a few near.

## The other operators

One lane, after these changes, in the third round of 100 batches. The job with one value for each card takes 0.55 µs.

| operator | µs a record | what is left |
| --- | --- | --- |
| running sum, 500,000 keys | 0.6 | |
| sessions, 200,000 keys | 1.7, and 1.9 to 2.1 without fetching ahead | An entry is decoded whole, and later sessions are found through a tree. |
| `get` and `put` in a map of 30; with `toMap` | 1.9; 3.1 | |
| near timers among far ones | 2.1 | the binary heap |
| a list whose elements each expire | 2.5 | |
| join of one record with one | 3.1 | A value and a timer for each record, and the value is decoded whole for both. |
| `get` and `put` in a map of 500 | 5.1, the worst; it was 6.8 | Six entries, whose keys are known only once the user's code runs. |

## Timed again

At 6afdd37e, on one lane with Java 25, in µs a record: a running sum 0.7, a map of 30 1.4, a sliding window 1.5, a timer 1.6, sessions 1.6, a list of 50 1.9, an expiring list 2.2, a join 3.7, a map of 500 4.9, and a list of strings and decimals 7. No goal is met yet.

The profiler gave a tenth of the time to boxing a `Long`. That is an error of attribution: under `-XX:-EliminateAutoBox` the item goes, and the total stays. The size of the young generation and the allocation's prefetching changed nothing either.
