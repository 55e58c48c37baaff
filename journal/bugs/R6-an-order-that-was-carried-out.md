# With pairs, checkpoints could stop for the rest of an attempt

**How it showed.** [The review](../decisions/pairs-review.md) found it by reading. In its test, no checkpoint counts in the 20 s after the first committer is lost.

**Cause.** The second committer keeps the order that it hears of, and drops it when it next reads the first one's write. Over a link that had stalled, an order came after its checkpoint had counted, and the first wrote nothing more.
The second then became the first, and waited for chunks that nobody would save again. It orders no other checkpoint meanwhile.

**Fix.** It takes no order from news that knows an older checkpoint than its own head has.

**Test.** `PairedBatchesTest.aSecondCommitterTakesOverNoOrderThatIsCarriedOut`.
