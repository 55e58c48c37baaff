# N92: a paused job named too few full disks

**How it showed.** `DiskRoomTest` failed in the simulator once a head had grown by a few bytes. All three disks lacked room, and `waiting_for` went on saying two.

**Cause.** The reason was written at the moment of the pause, when the third disk was just short of its limit, and never again.

**Fix.** It is written again whenever the number of such disks changes.

**Cost.** One event for each change.

**Test.** `DiskRoomTest.aJobPausesWithRoomLeftSaysWhyAndGoesOnWhenRoomReturns`, unchanged.
