# With pairs, a sink could get a batch's rows in a wrong order

**How it showed.** [The review](../decisions/pairs-review.md) found it by reading. In its test, the first member reads each batch one record early, and the sink gets a row after one that was made later.

**Cause.** The first member stores its rows before its cuts are confirmed, and the second named that block if the digests of their rows agreed. That digest is a sum over the rows' values. It leaves out their origins, which decide the order in a sink.
Other records can give the same rows, above all where rows have few values. A block that is made again would also have had another order than the half-published one.

**Fix.** What partners compare also covers the batch's basis and the digest of the place's own input, which has partitions and offsets. The latter is for jobs of one stage, which have no levels. Our first fix used the place's own level, and its test showed that this is always 0 there.

**Test.** `PairedBatchesTest.noBlockOfAWrongGuessIsNamedThoughItHasTheRightRows`.
