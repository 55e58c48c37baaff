# W9: a source's own lag was ignored, and wrong times made all later records late

**How it showed.** A chargeback 30 s old was late although its source's lag was an hour. A source with an idle time of a day was given up
after 10 s. In old data, 100 wrong times and a pause of 11 s made all later records late, and so did two wrong first records, or one among
the first ten. Dropping the watermarks did not mend it, and the job ended as finished.

**Causes.** The ceiling of the present less the lag was part of a front, which an idle partition does not put forward. Unheard partitions
were waited for as long as the heard ones. A leap with 100 votes needed only 10 s of silence, since the count of earlier records stopped at 200. A job without
watermarks handed the old carry on.

**Fix,** under semantics V3.

- Each source that has not ended caps the watermark at the present less its own lag. An unheard partition puts its own idle time in the partial.
- Silence is no evidence. A leap that the records before it outnumber waits its whole size, unless records keep coming for it in batches
  worth 10 s.
- The watermark begins only when it would close something. Before that it could only make records late, so a wrong start is still undone by
  the front's coming back. Only strays, as below, make a window close later for this. Jobs with `process` are left out, since their functions read the watermark. So
  are starts within six minutes of time 0, where the harm is as small as that of a small leap: three of our own tests make a late record that
  way, and users' tests will too.
- When all partitions are silent, one with fewer than ten records does not pull the watermark far past the others.
- A batch without watermarks forgets the watermark.
- `LateBudget` stops a job whose records stay late, and keeps one from finishing whose records nearly all were. It waits for 300 batches in
  a row, since a partition that returns from an outage makes a few batches nearly all late, and that must not fail a job.

Making every start wait for ten records lost: a sparse stream would no longer close its first windows.

**What stays open.** Wrong times that are just what a true gap or a true start looks like: first records that close a window, or any in a job
with `process`; a run that outnumbers the records before it, or lasts 10 s. Any rule that ever closes a window has such an input. The budget then stops
the job, and the late output has the records. `WrongTimesInOldDataTest.afterFirstRecordsThatSpanAWindowAndAPauseTheLateOutputHasAllOthers` shows it.

**Cost.** A record for a window or join adds one to a counter. A source with a long lag now holds every window for that long, even while idle. After a true gap
near the end of old data, and then silence, windows stay open for the gap's size. The stored leap has two more fields, and the partial is
48 bytes, from 25.

**Tests.** `OwnLagAndIdleTimeTest`, `WrongTimesInOldDataTest`, `BrokenWindowsTest`. The simulator's `PlainWatermark` follows the new rule
for leaps, so it checks faults against it, and not the rule itself.

## What the fix broke

With a placeholder date in one record of nine, in four partitions, no window ever closed. Until the watermark has begun, a partition's latest
record can veto its front, and in every batch some partition ended with such a record. The more partitions, the fewer strays it takes.
The veto now ends once a partition's front has [kept moving](N54-before-the-watermark-begins.md) ten times, over 10 s or more. So
strays can delay a job's first windows until then: by about 10 s with fine times, and by ten of their steps with coarse ones such as minutes or days. It costs nothing for a record, and
`WrongTimesInOldDataTest.strayOldTimesInOnePartitionAfterAnotherDoNotKeepTheWatermarkFromBeginning` shows it.

`LateBudget`'s counts are now stored in the log's head, as [W8](W8-faults-as-rejects.md) describes.

## Why wrong times that look true have no fix

Take the input of that test: three records that span a window, a pause, and then records 29 days older. It has two readings. The first three are wrong, or they are a true start and the rest are
stragglers. The bytes and their arrival are the same, and output depends on nothing else, so a job gives one answer for both. With a true start the manual owes the first window during the pause, and calls the stragglers late.
With a wrong start none may be late. Waiting longer only moves the line: for any rule that closes a window on some endless input, that input up to the closing, followed by older records, is such a case.

One way out is to keep the stretches of time that have closed in place of one watermark, and to open windows below the first of them. That would pass this test, and is no fix.

- Right records that reach the stretch which was closed are still late, and its committed rows lack them.
- With a true start, each straggler would open a window of its own, and results would no longer come in the order of their times. A later window or join relies on that order.
- Timers have fired, joins have dropped their records, and functions have read a watermark that is promised never to fall.

So the job stops (`LateBudget`), with every record in the late output. Only a filter before `watermarks` has the knowledge that the input lacks.
