# Hundreds of one-core machines

## The question

On [a hundred](hundred-machines.md#the-seventh-question), the synthetic job keeps its promise, and keeps up with ten times a worker's load of the brief. But a grid of 600 has 2.5 times the messages for each worker,
every batch waits for the slowest of six times as many hosts, and one coordinator hears them all. That is where 721f7938 collapsed, and the simulator [does not show it](simulator-costs.md).

**Do 600 hold 4 million a second under 400 ms, catch up within 10 s through a fault every 13 s at 8 million with a hot merchant, and at which rate do they fall behind?**

No more than 500 machines could be had, so we ask it of 484 workers, a grid of 22 by 22. At the same rates each has a quarter more load than one of 600.
