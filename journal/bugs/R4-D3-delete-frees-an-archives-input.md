# D3: `delete` let an archive's input be trimmed

Found by the independent test of input.

## How it showed

A job with an archive was cancelled and deleted, to free its name for its heir. Another job on the topic had `keep_hours=0`, and trimmed within seconds. `submit --from` then exited with 0, the heir committed nothing, and 300 acknowledged payments never reached the sink.

## The cause

A job's hold on its input went with the job, though its archive stays. And no submit looked whether the input was still there.

## The fix

The tombstone of a job that has written an archive says so, in the same write that deletes the job. `Admin.deletedAmong` leaves such a job out, so this leader and every later one keep its hold.
The rule that already freed a lost cluster's hold frees this one too: once an heir has archived a later checkpoint. `takt delete --free-input` frees it at once, and without that the command says what stays.
The group that shows the job's lag still goes, so a later job of that name does not meet it.

A job from an export or an archive is now refused if a partition starts after its position, and the message has the offsets.
The independent test of this fix showed that an iterative job was refused too, though it has its input in its state: its checkpoint has no positions, which was read as "from the start".

| instead | why not |
| --- | --- |
| Refuse the `delete` | The manual and several messages advise it, for a forebear and for a wrong heir. |
| Note the archive in the hold's group | The job's workers write that group, and the operator's word would need the brokers at the moment of the `delete`. |
| Keep the hold for `keep_hours` | A restore has no deadline. |

A leader of c9991584 reads only the tombstones' names, so it frees the hold as before.

**The cost:** an archive that nobody restores holds input until its group is deleted.

## Tests

`DeletedForebearTest` asks a new leader after the `delete`. `HoldsAndGroupsTest` has the hold on real brokers, and the refusal.
