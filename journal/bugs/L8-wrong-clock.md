# One wrong clock became the cluster's time

**How it showed.** All coordinators restarted, and the first had a wrong clock for a second. Two days ahead, a stopped job's output expired
after 31 s. An hour behind, jobs stood still and gave no reason.

**Cause.** A leader without a predecessor took its machine's time, and successors inherited it.

**Fix.** Such a coordinator tells nobody the time and hears no worker until `ClockPoll` has set its clock. Each node votes with its machine's
clock, and again with a former leader's time if it still has that. Only agreement moves the clock: the plain median would follow workers whose
clocks are each wrong in their own way, which is allowed. Ages go by `expiredBefore`, the earlier of the cluster's time and what most machines
have reached, and nothing expires until half of the workers, or three hosts, have answered. A job whose last batch lies ahead of the clock says so.

Two more faults showed on the way. A worker kept its samples when a leader restarted at the same address, and so its old time for minutes. And it
slept until a batch's close however the time was corrected meanwhile.

**One host with many nodes.** The first fix counted processes. A host with a coordinator and half of the workers so confirmed its own wrong
clock, alone or against all other hosts, and output expired after 31 s as before. Nodes at one address now share a vote, ages go by most
machines and most `--host` values, and a cluster that spans hosts confirms nothing by one. Hosts alone would not do for setting the time: a
rack of twenty machines would tie with one wrong coordinator.

**The first nodes share a wrong clock.** After 10 s their time is taken, or a cluster that has lost most workers would never start. At first it then stayed, since a step
forward ages the output that was stamped meanwhile. But so did the correction by hand, and any later cold start (N19). Now the lease holds the time, and a later gap of over 10 s counts as a jump, which is left out of the age of earlier stamps (`ClockJumps`).
With that, the leader can move a guess ahead by itself. A guess that is ahead stays, since jobs would wait for their last batch's time; it only keeps output longer.

**Most clocks jump while the cluster is down.** All clocks and disks then show what they would after an outage of that length. At first the lease held the time only while that was
in doubt, and output expired early. But a retention promises only a least time, so the two need not be told apart: no gap counts, an outage's neither.
A sum of all jumps would grow without end in a cluster that stops every night, so the lease lists them, and past 16 [merges old ones](N67-kept-too-long.md).
Two faults of the first form are in [clock jumps](N55-clock-jumps.md).

**What is left.** Each cold start can age output by 10 s too much. The first start after ef2796fd finds no time in the lease, and goes by most machines.

**Cost.** After a restart of all coordinators, a round trip before workers are heard, 0.3 s more if the clock is wrong, and up to 10 s while under
half of the workers are back and none of them has the old time. A cluster on two hosts whose coordinators restart while one is down expires nothing until it is back or retired. Output is kept longer by as much as most machines' clocks are behind. Each
coordinator asks 25 workers every 30 s. Workers ask for the time each second while it is a guess. Output is kept longer by the outages since it was made. With more than 16 of them, it can be kept for up to two retentions of running time. A job that catches up after an outage adds that output to a full retention's, so the disks need room for both. The lease is at version 2. There are two new messages. Nothing was timed.

**Tests.** `WrongClockTest`, `CorrectedClockTest`, `WrongHostClockTest`, `ClockVotesTest`, `ClockJumpsTest`, and the storm's `WRONG_CLOCK_AT_START`.
