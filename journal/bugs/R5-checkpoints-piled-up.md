# Checkpoints piled up while workers kept failing

**How it showed.** After 61 rounds of faults, `checker/check --together` had 57 GB of checkpoints of one job whose state was about 1 GB.

**Wrong guess.** The job had been upgraded over 20 times, so the suspect was the rule that keeps a new revision's first checkpoint as an anchor.
But that needs an accepted replay. In the simulator the disks grew with no upgrade at all.

| one of four workers is killed | checkpoints on all disks after 1, 5 and 10 minutes, for 0.18 MB of state |
| --- | --- |
| every 15 s | 3.4, 3.8 and 3.9 MB |
| every 7 s | 7, 55 and 120 MB |

**Cause.** After three losses within two minutes, a checkpoint may have lost a block. The next one is then full, and goes to the *same* side, so that the older one stays to fall back on.
Workers kept every layer from the older checkpoint's base on. So while each checkpoint met a loss, all of them stayed. A large state takes long to write, and meets one more easily.

**Fix.** The trim mark is the last checkpoint's base. Before it stay only the layers that the log's head names: the older checkpoint's, a held one's and the anchors'.
Marks already had a list for anchors, so no format changed, and a worker of the release before trims alike.

| option | |
| --- | --- |
| Change sides even so | It would give up the one checkpoint that may be whole. |
| Make the mark the last checkpoint's own batch | It would also free replaced deltas at once, under an export or an upload that still reads them. Those are bounded by the next base. |

**Left.** Parts of checkpoints that were given up stay until the next base counts. To free them sooner, the leader would have to know that no later attempt finishes them.
The older checkpoint holds its input for as long as the losses go on. The run of 88 minutes was not repeated, so it is not shown that this was its only cause.

**Test.** `CheckpointRoomTest`.
