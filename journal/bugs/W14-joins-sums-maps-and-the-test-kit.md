# W14: a join's pages, sums in panes, a parameter's map, and the test kit

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| 900 records of 10 kB with one time gave 848 pairs, and 16 of 600 kB gave 13 | A page had 16 records of any size, and pages of one time were joined into one entry. | A record of over 8 KB is a page of its own. A page whose time is taken goes under a later one, which only keeps it some milliseconds longer. | A record of varying size is encoded once more, to measure it. |
| -b, b, b, -b failed a sum, although every window fitted | The queue of panes added exactly. | Parts wrap around, and the store `WINDOW/wraps` has the count for those that did. Only a window's whole is checked. | A look into a store that is nearly always empty, for each part that a queue reads or writes. Nothing for a record. |
| A parameter's map had the JSON's order | Its entries were encoded as they came. The initial value was not encoded at all. | Both are put in the order of their keys. | None for a record. |
| The driver lost keys after an upgrade lengthened an expiry | Its deltas built on a checkpoint of the old code. | It takes a full one, as a cluster does. | None. |
| The driver counted twice after an I/O failure | The batch was not taken back. | `LocalRun` undoes a batch that throws. | None. |
| `take` threw after an upgrade added a column | Older rows are shorter. | They have null there. | None. |

The first three hang on semantics V3. Nothing was timed.

**Tests.** `OneEntryForManyTest`, `LargeSumsTest` and `SmallPromisesTest`.
