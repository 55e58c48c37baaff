# A sound jar was held back after losses in a row

**How it showed.** Of ten workers, three were killed, each during the recovery from the one before. A sound job from a jar then stood still for 6 to 8 s with seven workers up, and twice as long
after each further loss, up to 98 s. A built-in job went on at once.

**Cause.** The fix for [ends without a trace](C3-ends-without-a-trace.md) made such a job wait for the lost workers, so that their trails could fail it before it had ended the rest.

**Fix.** Losses alone hold no job. They are only logged.

| option | why not |
| --- | --- |
| Hold only on a trail. | Until a lost worker is back, the leader sees the same for a job that kills and for machines that fail. After that the third trail is a few recoveries away, and fails the job. |
| Spare just the last worker. | One worker can commit small batches, so that holds a sound job too. It also does not let other jobs store second copies. |
| Hold after more losses, or for less time. | It moves the bug to another sequence of faults. |

So one must choose: any rule that keeps a killing job from the next worker, before the first is back, also keeps a sound job from it. Failing machines are the commoner case, and a hold stalled the killer's neighbours too.

**Cost.** A job that kills on one record may now have all workers down at once, for as long as a worker takes to start. It is still failed, and until then ends each worker once, and once more for each that is back too early for the verdict.
Those are two with a trail, and one for each twin, whose first attempt was too old to leave one. So the test allows three ends more than there are workers, or four with twins.
If nobody starts workers again, it ends them as quickly as it did in ef2796fd.

**Tests.** `SoundJarTest`. `UntracedEndsTest.itIsFailedBeforeItHasEndedThemAll` is now expected to fail, and `itIsFailedAndThenEndsNoMore` has its other checks.
