# N739: a job from a young archive was no heir

**How it showed.** A job was submitted from an archive, with the same sinks, before the archived job had opened them. It kept no archive, and the archived job ran on beside it, for the same topics.

**Cause.** A job counted as an heir only if the archive had a sink's progress.

**Fix.** The same address is enough while there is no progress. A job writes no row before its archive has the opening, so whoever owns the archive owns the sink.
If the opening gets there first, the heir fails by name and is submitted again.

**Test.** `ArchiveInS3Test`.
