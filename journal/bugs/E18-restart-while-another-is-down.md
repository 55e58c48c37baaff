# A member that restarts waits while another is down

**How it shows.** Of three members, C is down and A restarts. A and B are a majority, and do not serve until C answers.

**Why no fix is possible.** A member may come back with an old copy of its disk, and nothing that was confirmed may be lost. Take two runs:

1. B is cut off from the others for a while. C stops. A stops, and starts on its own disk.
2. B is cut off for as long. Meanwhile a copy of A's disk is taken, and A and C confirm a write. C stops. A stops, and starts on the copy.

In both, A has the same bytes and B has seen the same messages at the same times. So they act alike. In the second they must not serve, since
only C has the write, and so they cannot in the first. That B stayed up, or led, does not help: A and C can elect a leader without it. Nor does a
mark of a clean end, which the copy has too. To A and B, every restart of A that leaves time for a write is like the first run.

Only a witness outside the three disks can tell the runs apart, and it must have seen every write before that was confirmed. That is a fourth and
fifth member: of five, one may restart while another is down. Other nodes' notes of the lease are seconds old, and so can show a loss but
never its absence. An operator who knows that the disk is current says so with `--without`.

**Tests.** `FloorTest.aMemberThatRestartsJoinsTheOnlyOtherThatRuns` is expected to fail. `OldDiskTest` is the second run.
