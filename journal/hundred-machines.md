# A hundred one-core machines

## The first question

On 32 cores, 64 workers from Kafka to Kafka fall a minute behind, and their compilers take 9 to 20 of those cores ([publishing as a stage](publishing-stage.md)). That hides everything else: on machines of their own,
each compiler has its own core. Nor does loopback cost what a network does, and the simulator's costs [do not show the overload at 600](simulator-costs.md).

**With gatherers, what bounds a worker that reads a partition, one that owns a sink's partition, and one that does neither, when each has one core and a real network?**
A hundred workers are about the fewest whose grid crosses its lines in two hops, as that of 600 does. With 8 partitions in and 4 out at 670,000 records a second, each of the three kinds has the load that it has on 600 at 4 million.
