# Lists, maps and overlapping windows

A key's state was one value. A card's last hour as a `List` was encoded whole for each payment, and a sliding window kept an
entry for each window that a record lay in. Both costs grew with something that the user cannot choose.

## Lists and maps

Each element is an entry of an ordinary store, under the key and a slot, so undo, checkpoints and moves needed no change. Writes go
straight to the store, and a journal takes them back if the record is rejected.

Three ways to expire elements were weighed, and only the last was built:

| way | why not, or why |
| --- | --- |
| The store's own expiry by stamp | It suits a list. A map that relinks an entry's neighbours would renew their stamps. |
| Hashed buckets of a few entries | No links, but `size()` would have to look at every bucket, and the count of distinct merchants is the feature that people want. |
| A head for each key that is due when its oldest element is | Exact, and the same for both. A batch in which something expires cannot be skipped. |

With one key whose list had 1.8 million elements, and 500 more a second, the last 200 batches took 2 ms from close to commit at the
median and 5 ms at worst. That was three workers on three shared cores.

## Sliding windows

A record now goes into one pane, and a key's panes form a queue of two stacks, which needs no inverse of the merge. A tree of panes would
have taken late records in logarithmic time, but every result too. Late records instead go into the old entries, one for each window.
That also made migration free: a checkpoint of 0dc1a56 is a state in which all records were late. Turning a queue costs one merge a
pane, and keys that start together would all turn in one batch, so the first turn comes at a length that the key's hash picks.

Seconds for 12 million records of 20,000 keys, a slide of 1 s, `--sink discard`, three workers on three cores that builds were also using.
There were two runs each, old first and not in turn, so only the large differences count. The last batch's digest was the same wherever both ran.

| overlap | 0dc1a56 | panes above 3 |
| --- | --- | --- |
| 1 | 13.6, 6.4 | 9.0, 9.7 |
| 4 | 14.4, 8.1 | 12.9, 12.3 |
| 50 | 94.8, 88.3 | 15.1, 12.5 |
| 500 | not run | 15.2, 10.0 |

## Sums near 2^63

Failing at the first overflow made the outcome depend on which amounts a lane happened to add first. Parts of 128 bits would have
cost every sum a word. Now a combiner sends its part on before it would overflow, and the key's owner wraps and counts the wraps.
