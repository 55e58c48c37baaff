# N215: a job from an export of ef2796fd wrote its rows to the topic of a dropped output

**How it showed.** A tester of the operator's tools dropped a job's first output on ef2796fd, so that only `alerts` was left, in `out.alerts`. After an export and an upgrade of Takt, the new job sent its alerts to `out`.

**Cause.** Such an export does not say which output has the plain topic, so [the topics must show it](W5-sink-topics-and-rivals.md). A job's only output was taken for that one without a look.

**Fix.** The topics are asked for any number of outputs, and the submit is refused if each has one of its own name. An export by this release says where each goes.

**Cost.** Such a submit is also refused if that topic is another job's.

**Test.** `SinkSuccessionTest.alsoIfOnlyOneOutputIsLeft`.
