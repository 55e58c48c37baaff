# N170: a job from an export could decode its topic differently

**How it showed.** A tester of the fixes suspected it, and a test showed it. `submit --from` took an address with another decoder, other options for it, or none. The job then made
other records of the same input, without a word. A `cap_bytes` that was left out fell back to the default, which moves records to other batches.

**Cause.** A topic's identity is its id and its format. `takt reconnect` compared the decoder's options, but an export had nothing to compare with.

**Fix.** An export's facts have a `TopicReading`: the decoder's class, `cap_bytes`, and a checksum of the settings that `reconnect` compares. Logins are left out, so that a
password can change and no checksum of one is stored. The new job inherits the cap, and any difference is refused. An export is the only way to change these on purpose, so
`accept=other_reading` allows it. They are not part of the source's identity, which is fixed at submit and has no such way round.

**What cannot be fixed.** An export of an earlier release has no trace of them. An option whose name looks like a login's, such as `decoder.key_column`, is not compared, as in `reconnect`.

**Cost.** The facts, which are unreleased, grow by one object. A renamed decoder class needs `accept=other_reading`.

**Tests.** `TopicReadingTest`. `soDoesOneFromAnExportOfAnEarlierRelease` is expected to fail.
