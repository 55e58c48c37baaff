# C14: many open sessions failed a job, and a split scan crashed on a timer's record

**Sessions.** One key with 2,100 sessions of 4 kB passed the 8 MB limit, and 40,000 small ones took 22 s. All of a key's open sessions
were one entry, decoded and encoded for each record.

Under semantics V3 the key's entry has only its first session, and each other one is an entry of `WINDOW/later` under its start. An old
entry is spread out when it is next written. Neighbours are found in an ordered set of that store's keys. Like the heap of due entries, the
set is no state, and is made anew after an undo or a restore. The digest leaves out that store's cleared entries, since for an aggregator in
any order they depend on the placement.

A key with one session pays for one look into the set. Each further session takes about 100 bytes of heap that the state's size does not count.

**The split scan.** `Timer.atEventTime(watermarkMs())` before the first watermark gives records the offset -2^63. The scan took their sum
for the notice that a key is split, which has that offset, and the state for their helper got the offset one below, which wrapped around.
A notice is now also known by its partition 0, and the offset does not wrap. It costs nothing.

**Tests.** `OneEntryForManyTest`, `RandomJobsTest`, `ReleasedSemanticsTest` for old entries, and `SmallPromisesTest` for the scan.
