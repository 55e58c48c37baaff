# A change was not made exactly once when the leader changed

**How it showed.** Two upgrades both reported success, and one was never installed. `set --file` was stored at two batches.

**Cause.** After a lost answer the client guessed from the record whether its change had been made: any higher revision counted as its own, and a file was just sent again.
A leader whose term ended also told waiting requests that the job had been deleted.

**Fix.** Each change of a job carries a token, which the same write stores in the record with the result. Any leader answers a repeat from that, and checks again as it
applies the edit, since two tries can be under way at once. The client looks only for its own token, and only in the job that it first addressed.

**Cost.** The job's record is version 3, and grows by up to about 3 kB. A request that is repeated after 256 later changes of the job would be made again.

**Test.** `CommandsTest.randomCommandsAreEachMadeOnceThoughLeadersDie`. `-Dcommands.seeds=N` runs more seeds.
