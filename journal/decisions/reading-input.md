# Reading input without silent mistakes

## The problem

Fourteen small inputs showed the release giving wrong answers with exit 0, twelve of them in reading: a column `isFraud` read
as 0, a label `1.0` read as 0, gzipped files left out, a hidden copy read twice, a cut-off amount scored, and files of which
every row was rejected ending as "finished".

## Names

Names are compared without case and without the marks between words. The worry was the JSON fast path, which skipped an unknown
key for free and must now ask whether it is another spelling. Folding each key to a string would allocate for every key, so the
decoder hashes a key's letters and digits in place, and keeps the spelling that it last saw for each field. The hash also replaced
a scan over all the fields' names.

Nanoseconds for one transaction, the best of 40 passes over 100,000, in three runs of each in turn (JDK 17, three cores of a busy
shared machine):

| record | 0dc1a56 | now |
| --- | --- | --- |
| CSV | 180, 191, 179 | 180, 171, 172 |
| JSON, keys in order | 275, 331, 315 | 305, 293, 310 |
| JSON, keys sorted | 554, 565, 554 | 545, 544, 533 |
| JSON, three unknown keys | 655, 672, 611 | 569, 547, 568 |
| JSON with a nested object, through the parser | 825, 914, 912 | 845, 837, 908 |

Letting the exact spelling win over a second one was considered and dropped: `is_fraud` beside `isFraud` is as likely a stale
column as the right one. `@Named` is how a user says which.

## Optional values

A bad optional value is a reject. Reading `1.0` as 1 would have suited data frames, but `12.00` in a column of cents and `1.000`
from a German spreadsheet would then be wrong in silence. The fraud job must ignore `label` and the refit must check it. A flag
on `source` would have changed the connector interface, so the component says `@Lenient`, and the refit has its own record.

Reflection found only some `@Nullable`s. It cannot see one that is kept only in the class file, or whose class is not in the jar,
so the class file is read.

## Files

- Subfolders are refused, not read. The release ignored them, so an `archive/` beside the input would have been counted twice.
- gzip is read, by keeping each such file open between batches. A mark counts unpacked bytes, so lineage is unchanged, and the
  price is that a recovery unpacks from the start. Other packings and UTF-16 are refused by name.
- A file without a good record is refused at submit, which usually costs one record for each file. Failing at the job's end would
  have come after the other files' output was committed.
- The list of 4,096 files is deflated by columns. Keeping it in a block would lift the limit on names, but a connector has no
  access to blocks. Hashes of the names would fit any, but a missing file could then not be named.

## Numbers

A sum that overflows fails the job, since merged values belong to no one record that could be rejected. Sums are merged in any
order, so amounts of both signs near 2^63 may fail on one placement and not on another. A sum that is given is always right.

## What is left

HTTP ingest knows a job's fields only as they were at submit. After an upgrade it therefore passes the other columns on to a
JSON topic as what they look like, and a new text field with only digits in a cell is rejected. A CSV topic keeps the old order.
