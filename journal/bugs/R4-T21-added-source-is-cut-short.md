# A source that is added by export is cut short, and the job says `finished`

**Found by** the independent test of the core, at c9991584. **State:** fixed.

**How it showed.** The job read one batch of the new source, 120 of 300 records, and ended with exit status 0 and no rejects. Seen in 3 of 3 runs; control, stopped one
batch earlier, 0 of 2.

**To reproduce.** Run a job with windows on a paced synthetic source of 7 s, with `--batch 4s`. Stop it once batch 1 is committed: after its last input and before its
final batch. Export it, and submit it with `--from` and a second, longer source.

**Cause, from reading.** The exported carry has the watermark `EventTime.ENDED`. `TimeFeedback.advance` ends the job on that alone, though the new source has more.

**Fix.** The submit refuses to add a source to such an export (`JobSources`). To go on, the job would need the watermark that its last input batch would have given,
and `ENDED` has replaced it. The old input is bounded, so a new job can read it again.

**Test.** `SourceChoiceTest.aJobWhoseTimeHasEndedGainsNoSource`. It replaces the marked test in `SeveralSourcesTest`, which had no submit to refuse.
