# A repeated submit makes a deleted job again

**Found by** the independent test of the fixes to heirs. **State:** fixed.

**How it showed.** An HTTP submit that was repeated with its `token` after the job's deletion made the job again. Seen in 2 of 2 runs.

**Cause.** The submit's token is among the job's traits, and is not [spent](R4-T31-repeated-deletion.md) with those of its changes.

**Fix.** A deletion spends it too, and a repeat is refused. A confirmation would tell a script with a fixed token that a job runs which does not.

**Test.** `RepeatedDeletionTest`.
