# Four silent connections kept a metastore member out

**How it showed.** A monitor without the secret held four idle connections to each member's ports. A follower that restarted was still out after
90 s, and the leader's death then stopped the metastore.

**Cause.** ZooKeeper's leader waits for a follower's proof on its only accepting thread, for up to 10 s each. The election's port has a pool of 20
threads for the same.

**Fix.** `OpenDoorLeader` only notes a connection there, and checks the proof first thing on the follower's own thread, before it counts as one.
Past 512 that have proved nothing, the oldest is closed. `OpenDoorElection` does the same for the election's port. A larger pool was the first try there, and
only moved the limit: ZooKeeper turns the newest connection away, and dials from the same pool. Admitting only the members' addresses was the other
option, and fails behind NAT and for a monitor on a member's machine.

**What is left.** A flood that opens 512 connections during one member's proof still pushes that one out, and it dials again.

**Cost.** A thread for each silent connection, for up to 10 s. The fix leans on the order of two calls in ZooKeeper's `LearnerHandler`.

**Test.** `SilentConnectionsTest`.
