# N77: an earlier release's job failed on a file that nobody had touched

**How it showed.** A job of ef2796fd read a topic and a file of over 1 GiB. After the upgrade it failed, and said that the file had been replaced.

**Cause.** The fix of [W13](W13-input-changed-in-silence.md) took the job's origin for its start. With a topic among its sources, that is the time of the topic's first record. After `--from` it is the exported job's origin.

**Fix.** The file's change time is compared with the time of the submit, which `ReaderContext` now has.

**Cost.** `ReaderContext` has a fifth component. Its earlier constructors remain.

**Test.** `ChangedFilesTest.oneThatIsOlderThanTheSubmitIsReadThoughTheJobsOriginIsOlderStill`.
