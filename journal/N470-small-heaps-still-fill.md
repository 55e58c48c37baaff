# N470: a small heap fills although state goes to disk

**Open, and without a test.**

**How it showed.** The built-in job with 3 million cards, stored by 721f7938, went on with `-Xmx250m` on two workers of one core. It was rebuilt and ran 600 more batches.
Then it failed: "Its heap was full at 164 MB".

**Likely cause,** from reading. The limit for state is 0.8 of `Machine.roomForState`, here 100 MB. That ignores the young generation, which `HeapGuard` does not count as room,
and which is largest on a worker of one core. The limit also leaves out the free entries and index slots that evictions leave, and the unused ends of slabs.

**Fix to try.** Derive the limit from `HeapGuard`'s own bound, less what a worker needs without state, and count tables by `Table.bytes`.
