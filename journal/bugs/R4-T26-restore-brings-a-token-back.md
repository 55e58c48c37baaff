# The runbook's restore brings a revoked token back

**Found by** the independent test of the operator's tools, at c9991584. **State:** open.

**How it showed.** A revoked token got 200 again, and the runbook had no step for it. Seen in 2 of 2 runs; the control was a plain restart. One can argue that a restore
is no fault.

**To reproduce.** Create a token, back the metastore up, and revoke the token. Restore the backup as the runbook says, and use the token.

**Cause, from reading.** The backup is older than the revocation, and tokens live only in the metastore.

**A fix to consider.** Have a restore void all tokens, or keep revocations in a second place. At the least, the runbook should say to list the tokens and revoke again.
None was tried.

**Test.** `RestoredTokensTest`, which is expected to fail.
