# K11: an old export says nothing of its sink's rows (the rest of L12)

**How it showed.** A job from an export of 0dc1a56 or ef2796fd went on in the exported job's topics. It missed any loss of that job's rows, but for the last record batch that it found, and said nothing of that limit.

**Cause.** Those exports have no tips and no producer ids, and nothing else says [how many rows there were](L12-inherited-rows.md).

**Fix.** The check cannot be made, so the submit is refused if the topics have the line's batches and the export has no account of them. It names the topic and two ways on: a new export, which has the tips, or
`accept=unchecked_export` in the sink's address, the word that [a source takes](K11-unchecked-exports.md) too. A new topic takes any export, as before. The rule asks what the export has, and not for its version, so it also covers an address
under which the exported job did not know those topics.

Counting the rows at the submit would only show what is there now, which the checksum at each partition's end already watches.

**Left.** What 0dc1a56 wrote in transactions has no tips even after the job has run on a later release. Only that checksum watches those rows.

**Tests.** `SinkSuccessionTest.anExportThatDoesNotSayWhatWasWrittenGoesOnInItsSinkOnlyIfThatIsAccepted` replaces `SinkOnFailingBrokersTest.aLossAfterAnExportOfAnEarlierReleaseIsNamed`, which was expected to fail.
`checker/forms -k Release` has real exports of both releases refused, and then accepted.
