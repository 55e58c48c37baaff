# `takt load` stalled itself, and reported late answers

**How it showed.** From Kafka to Kafka on a new, quiet virtual machine, answers were late by 1 to 7 s about every 10 s, with no fault. Commits were on time, and the host kept nothing back.
In the worst stall the load's own process took 5.2 cores, against its usual 1.8. Later runs on that machine were calm. The two misses at ef2796fd were also the first two runs on theirs.

**Cause.** The start script let G1 have half of the machine's memory. To collect less often it grew the heap to 14 GB within 35 s, for 26 MB of live data.
We infer that the stalls were the first touch of those pages, which the host must supply on a new machine. Page faults were not counted.

**Fix.** The load's heap grows by one region at a time, as a worker's does. The process then stayed under 2.8 GB, and [six runs of six](G6-catch-up.md#runs-through-kafka) kept the promise.
Only one of them was a first run. The load's records, schedule and limits are unchanged.

**Cost.** More collections in the load. `takt bench` and `takt read --follow` keep the former flags, and may stall in the same way.

**Test.** `StartScriptTest` reads the flags back from a JVM that the script has started. The stall itself has no test, since it takes a machine whose memory has not been touched.
