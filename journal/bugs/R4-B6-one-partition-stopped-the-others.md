# B6: with `order=partition`, one stalled partition stopped the others

**Found by** the independent test of Kafka, at c9991584.

**How it showed.** One partition was short of replicas, and a sound one stopped exactly 256 batches later.

**Cause.** A publisher holds each step until its batch is whole in every log, and has room for 256 steps or its memory.

**Fix.** Once it has no room and has stood for a second, a *vanguard* passes over the later batches for the logs that are idle (`Vanguards`). It feeds the same `LogAppender`, which now takes entries by their index
and passes over those it has. It lists and stores nothing, and ends when the publisher has caught up. A vanguard that is held up starts another. No message or format changes.

| option | why not |
| --- | --- |
| More steps | It only moves the limit. |
| Drop the steps, and start from the mark once the log is back | The sound logs would then wait for the whole catch-up. |

**Cost,** not timed. The batches of a long stall are fetched and encoded once more for each vanguard, and each may take a publisher's memory again. So a publisher has at most three, and further sets of logs wait.

**Left.** With an archive, no row may be far ahead of the listing, since [an heir](../decisions/archive.md) relies on that bound. A log that is slow, but finishes a step each second, still sets the pace.

**Test.** `StalledLogTest`.

## Sound partitions still stop now and then

**Found by** the independent test of that fix. **State:** open.

**How it showed.** One broker's death left 8 of 12 partitions short of replicas. They got a row only now and then, and the 4 sound ones stopped until it was back.

It showed in 1 of 5 runs, the only one in which a worker joined the job during the stall.

**Cause,** not confirmed for that run, since one publisher with 8 stalled partitions passed. The simulator shows this one: a stalled log with nothing pending counts as idle, and joins a vanguard. Its next row holds that vanguard up, and the fourth such log meets the limit of three.

**No fix was tried.** A held-up vanguard could be closed when it hands its idle logs on. By reading, its entries would stay in the `LogAppender`, outside any bound on memory,
and its stalled log would join a new vanguard at the next review. The manual states the limit.

**Test,** marked as a known bug: `StalledLogTest.alsoIfTheOthersStallOneAfterAnother`.
