# Repair gave way for good

**How it showed.** A review read it from the code. While a job's commits took between 160 ms and 1 s, repair stayed at 2 MB a second, or 0.5 on a lone member. Release 0.5.0 had 40.

**Cause.** `Headroom` took every slow commit for repair's doing. A far metastore or a heavy stage never gets quicker, however little repair takes.

**Fix.** Repair that has been held back for 15 to 30 s gets what the worker's cores have left, and 6 MB a second in any case. [The decision](../decisions/slow-lone-members.md) has the other options.

**Test.** `PairRepairTest.blocksAreRepairedThoughBatchesNeverHaveTimeToSpare`.
