# A source that is added by export is cut short, and the job says `finished`

**Found by** the independent test of the core, at c9991584. **State:** open.

**How it showed.** The job read one batch of the new source, 120 of 300 records, and ended with exit status 0 and no rejects. Seen in 3 of 3 runs; control, stopped one
batch earlier, 0 of 2.

**To reproduce.** Run a job with windows on a paced synthetic source of 7 s, with `--batch 4s`. Stop it once batch 1 is committed: after its last input and before its
final batch. Export it, and submit it with `--from` and a second, longer source.

**Cause, from reading.** The exported carry has the watermark `EventTime.ENDED`. `TimeFeedback.advance` ends the job on that alone, though the new source has more.

**A fix to consider.** Refuse to add a source to an export whose input has ended. None was tried.

**Test.** Expected to fail: `SeveralSourcesTest.aJobThatGetsMoreInputJustBeforeItsFinalBatchDoesNotEnd`. It shows the cause without an export, so a refusal at the submit
needs another test in its place.
