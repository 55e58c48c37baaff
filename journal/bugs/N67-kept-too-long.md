# N67: merged jumps kept output without a bound

It came with the [list of jumps](L8-wrong-clock.md), and no release has it.

**How it showed.** In a model of `ClockJumps`, 16 starts were 55 years ahead and were put right. The cluster then ran eight hours a day for a year.
Output with a retention of a day was kept for 911 hours of running time. With outages alone, output was kept for up to six retentions, the longer the more outages there were.
The test's limit of three retentions and half a day had been fitted to what it saw.

**Cause.** The list had 16 places, and the jump that was shortest for its age was merged into the next, however far away that was. A jump that had been set back kept its
length, and so its place. Later outages then shared one place, and their sum moved ahead with each.

**Fix.** Setting the time back shortens the jumps that it undoes. A jump is merged only if the cluster ran no longer between its neighbours than it has since.
So a stamp counts as old enough after at most twice the retention in running time.

**Cost.** The list can pass 16, by two for each doubling of the cluster's running time. It reached 26 in 20,000 outages. The format is the same.

**Tests.** `ClockJumpsTest`.
