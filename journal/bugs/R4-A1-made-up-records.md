# A1: made-up records changed real rows

Found by the independent test of input. N780 had admitted the side effects, but not the wrong rows.

## How it showed

A job kept each merchant's rating in a static map. On a topic of 8 partitions, with all defaults, 45% of its committed rows had the rating of a made-up record. Another job noted 1,600 payments that nobody had sent.

## The cause

A worker rehearsed a new Kafka job with the very classes that then ran it, on records that `AcceptedRecords` made up.

## The fix

A rehearsal no longer gets the job's code: `Loader.Rehearser` takes only the spec. `PracticeJob` always stands in, now in the job's own formats, so that Takt's decoders and encoders are still compiled.
`AcceptedRecords`, `Audition`, `RehearsedJob` and the restart after a failed rehearsal are deleted, about 400 lines.

| instead | why not |
| --- | --- |
| Rehearse a second copy of the classes | Side effects remain, and the JVM compiles the real copy anew. |
| Rehearse code that looks pure | A cache in a library's static field looks like nothing. |
| Rehearse only the built-in jobs | It would help the published figures, and no user. |

The same mistake was in the [warm-up](R4-H6-warm-up-with-untrue-steps.md), and is still in [the trial of an upgrade's new code](R4-A7-trial-of-known-code.md#open).

**The cost:** a Kafka job's own functions start cold. [The costs of the fixes](../measurements/R4-costs.md) has the figures.

## Tests

`RealRecordsTest` runs a job that notes its records in a file, beside a real worker that rehearses. Before the fix the file began with 1, 0, 2, 16 and 128. Both modes of the first case now hold.
