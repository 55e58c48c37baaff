# Large values ended workers, and a long list could not be emptied

**Found by** the independent test of state, at c9991584.

**How it showed.** 6,000 values of 200 KB ended workers with heaps of 512 MB. `clear()` or the expiry of a list of 256 MB failed a job in 400 MB at every resume.

**Cause.** A lane made room every 1,024 records, and recalled all their keys at once, whatever their size. Within a record it never made room, since the loop holds addresses. The record's journal and the undo log each kept every page that it removed.

**Fix.** Each stretch of work now ends after so many bytes: half of the lane's slack, and at least 4 MB.

- A block of records ends early, and no more than that is recalled ahead of its use. The same holds for windows' parts, a restore, and the merge of layers.
- Within a record, a step's lists and maps make room in the stores of their elements. Nobody else holds addresses there, and they let go of their own views first. A tag that has an entry in any other store stays.
- The journal then goes to the lane's files, and comes back in parts if the record throws.
- Undo goes to disk once it takes half of an overfull lane's part. Before, that needed large tables, which an emptied list does not leave.

A first version passed its unit test, and the script still ran out of memory. We blamed the collector's waste around slabs of 1 MB, and built slabs of a whole region, which changed nothing.
A histogram then showed 500 MB of live slabs. The script's values are mostly zeros, which are 16 times smaller on disk, and the recall was bounded by bytes on disk. It now assumes that growth.

At first each list made room only in its own stores. The independent test of this fix then moved 400 MB from one list to another, and ran out of memory.

| option for lists | why not |
| --- | --- |
| Note a `clear` as a range, and remove it after the batch's records | Needs no journal. But slots are handed out from 1 again, a map's index would answer from stale entries, and a loop over a long list is not helped. |
| Make room in all stores within a record | Every holder of an address would have to seek again: the value's cell, the timers, and the block's guesses. |

**Cost.** One comparison for each record, and one for each call of a list or map.

**Test.** `LargeKeysTest`. The third script of H3 is [N521](N521-a-table-failed-another-job.md).
