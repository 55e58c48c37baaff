# N781: a lost early cut cost a second

A batch runs before its seal is stored, and is run again if a twin or another job has [cut it otherwise](../decisions/kafka-rounds.md). The coordinator took that for a failed read, and waited a second for the source, though the right cut was stored.
So a second job on a topic could make a calm job over a second late. We found it by reading, after a [real run](../measurements/kafka-rounds-tested.md) had lost a cut.

The worker now says that a cut is lost, and the next attempt begins at once. One that has committed nothing still waits, so a source that confirms no cut causes no storm of attempts.

`TwinsTest.aBatchWhoseEarlyCutFailsIsRunAgainWithoutAPause` failed before: every such batch took over a second. In a simulated run with the fix they took 278 and 690 ms, of which the log takes up to 600 to tell of the loss. It was not timed on real nodes.
