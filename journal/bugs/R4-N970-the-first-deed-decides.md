# N970: two replicas each gave a running heir

**Found by** the independent test of the fence, in the simulator.

**How it showed.** An heir whose rival's deed came between its look for one and its own deed ran to its end, beside the rival.

**Cause.** Each replica takes its own heir's conditional write, and neither deed names the other heir.

**Fix.** `Deeds.fence` already reads its deed back. The heir now fails if a deed before its own supplants its forebear. It has then written no description, so all its deeds have the serial 0.
That tells winner from loser in any stretch of the cuts, also one without their first deeds: a description is stale if a job outside its line follows any of its former owners and has a serial above 0.
So the loser's replica gives no heir, and the loser's deed does not make the winner's archive stale. No format changes.

**Left for [later](R4-N971-a-change-counts-with-its-deed.md).** N971 and U6 need a change to count only once its deed is read back. That alone is not enough: an heir that loses to such a deed has already fenced its forebear, so readers of the cuts must learn to pass over a void deed.

**Tests.** `StaleReplicaTest.ofTwoHeirsTheOneWithTheLaterDeedFailsAndItsReplicaGivesNoOther` and `thatDeedHarmsNeitherTheFirstHeirNorItsOwnHeir`.
