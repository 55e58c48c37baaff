# Every operator's cost

**The problem.** Lists, windows and timers had been timed at one size each, with a driver that was not kept. A cost that shows only with many keys, or only with small batches, would have gone unseen.

`benchmarks/operators` now runs each operator on one lane. The small input has 1,000 cards and batches of 100 records, and the large one 500,000 cards and batches of 20,000. It prints a sum of the digests, so two versions can be compared for their answers too.

## Sessions

The worst gap was here: 1.1 µs a record on the small input, and 3.4 on the large one. No other operator grew by more than half.

Over 40% of the lane's time was `StoreCursor.seekNear`. A key group's later sessions were in one tree, which each part and each closing asked, even for a key that had none. That is two cache misses on each of about ten levels.

| the index of later sessions | µs a record, large input, three runs side by side |
| --- | --- |
| one tree for a key group | 2.79, 3.44, 3.52 |
| **slots by the key's hash, with a tree only where a slot has several** (`TimedKeys`) | 2.00, 2.17, 2.22 |

The digests are the same, and the index is not stored. A map from key to tree lost by calculation: about twice the memory and six misses.

## Strings in a history

A list of 50 elements with a text and a decimal makes 50 strings for each record that reads it. That is 13% of the workers' CPU time in the whole job. Two ways around it were tried, and neither was kept or committed.

| `text-list`, 25,000 cards, batches of 2,500 | µs a record, three runs side by side |
| --- | --- |
| **as it was:** the words go to an array, which the constructor copies | 2.90, 3.27, 3.28 |
| the JDK's private constructor, which takes the array as it is | 2.81, 2.92, 3.29 |
| a cache of the last 1,024 short strings, by their words | 4.39, 4.66, 5.20 |

**The wrong guess** was that the copy mattered, since it leads the profile at 7%. Without it the gain is within the noise, and it would need `java.lang` opened. The cache probably loses because a miss allocates more than before, and the branch cannot be predicted.

## Sliding windows

Before a window closes, its queue is sought again through the index, which is 5% of the profile. Fetching those slots ahead gained nothing: 2.02 to 2.56 µs against 2.11 to 2.41, in six runs each. It was not kept.

All of these runs were on five cores of an AMD EPYC whose other cores were overloaded, with Java 25.
