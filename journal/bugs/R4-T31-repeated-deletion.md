# A repeated request deleted a later job of the same name

**Found by** the second independent test of the operator's tools, which saw it once. The simulator repeats it.

**How it showed.** An HTTP `cancel` and `DELETE`, each repeated with its `Takt-Token` as the manual advises, removed the job that had been submitted in between, with its state and output.

**Cause.** Tokens lay in the job's record, and went with it. `DELETE` did not look at its token at all. Commands and the Java client were safe, since they send the job's id.

**Fix.** The write that deletes a job moves its tokens, and the deletion's own, to the tombstones' parent entry. A repeated deletion is confirmed, and any other repeat is refused.
That entry is written with every tombstone and read by every new leader already. In the tombstones themselves, a leader would have had to read 10,000 entries.

At first a token was spent for all jobs, so a `DELETE` of another job with the same token got 200 and did nothing. The independent test of the fix found that. The hash now covers the job's name.

A leader of c9991584 empties the list, which only restores its own behaviour.

**Test.** `RepeatedDeletionTest`.
