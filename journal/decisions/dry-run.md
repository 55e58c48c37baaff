# A dry run before the clock

**The problem.** [On 600 one-core machines](../measurements/where-the-time-goes.md#what-stands-in-the-way) 44 to 85 batches of a job's first 8 s were late, where 5 may be. Its own code was cold, most harmfully on the top merchant's owner.
[No rehearsal can compile that](compiling-on-one-core.md#what-is-left). The first output came after 7.8 s, and may take 30.

## The questions for many machines

Only they have four threads and a tunnel on one slow core, and a slowest place among dozens.

1. With the top merchant at its full rate, is the first minute on time after a dry run, and how many rounds does that take?
2. Does it hold at three times the rate, and with two workers on a core?
3. Do the new recovery of a whole pair and the new pace of joins meet their gates?
