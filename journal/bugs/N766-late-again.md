# N766 and N767: a job with twins caught up, and was late again

**How it showed.** With four of 24 workers frozen, [two real runs](../decisions/twin-repair.md#measurements) were on time after 7.5 and 5.5 s, and had their last late batch after 11.6 and 12.3 s.

The script's reader was suspected, but it starts only after the script has stopped counting. That is at about 12 s, so those runs may have stayed late for longer.

We repeated it in the simulator, with `--workers 24 --one-machine 17 --rate 4000000 --hot 0.05 --twin ON --spread all`, and a drill that kills one worker and then freezes four for 8 s. Each row is one run.

| | on time after | then |
| --- | --- | --- |
| as it was | 8 s | At 12.5 s, 138 key groups moved off three workers that were "not needed". A new twin loaded for 9 s, and the job was up to 0.8 s behind until 28 s. |
| with N766 fixed | 6 s | The repair began at once, and the job was a second behind again. The repair was ended for that, and a new twin loaded for 7 s. From 9 s on the job was within 0.2 s, but for single late batches until 21 s. |

## N766: the halves changed with a loss

Hosts were dealt to the two halves in turn, those with a place in the grid first. On a crowded machine a spare takes a lost worker's place, which shifted the turns of other hosts. The running twin then had workers in both halves,
so the other could not be repaired, and none could start until key groups had moved. One killed worker was enough. It needs several hosts on one machine, as containers have, so it is not what the real runs met.

**Fix.** Hosts are dealt in the order of their seats. Clusters whose halves are rows of a grid were not examined. The test is `CrowdedTwinsTest`.

## N767: a repair takes cores from the twin that runs

A repair starts the moment that the job is on time, replays flat out, and is ended only once the job is a second behind. Where the halves share cores, that makes batches late again. The second row shows it, and it fits the real runs, which we did not repeat.

**It is open.** Ending the repair sooner would leave a busy machine without twins for good, so the repair needs a pace. No drill of 4 or 6 workers showed it, and that of 24 takes minutes, so it has no test.

## What did not help

On 14 cores the backlog was down to 1.1 s when it became overdue, and the move to all workers took it back to 2.5 s. We let such a backlog end first. The job was then on time about 8 s sooner, but a twin started, and cost 10 s. That was dropped.
