# B13: the status blamed the workers for a missing ACL

**Found by** the independent test of logins, at c9991584.

**How it showed.** A job's login lost Read on its topic of cuts. The job stood still, and the status said to check the workers.

**Cause.** A reader gives a batch before its cut is stored, and the commit waits for that. `ReadWatch` asked only readers that were not ready what they waited for. The first guess, that `SealKeeper` reports nothing, was wrong.

**Fix.** It asks the ready ones too. Their answer is shown, and counts against no worker.

**Cost.** One more call of each reader at each look.

**Left.** For a sink or an input without ACLs, the cause is named, but the advice is still about the network.

**Test.** `UnconfirmedCutsTest`.
