# Large parameters

A parameter's JSON lies in the job's record, which every attempt sends to every worker, so it is limited to 64 KiB. Models are larger,
and opening one takes seconds: setting a tree model of 64 MiB took 6.6 and 8.6 s on three shared cores.

| way | why not, or why |
| --- | --- |
| A path and a checksum | The file would be lineage that the cluster does not hold. Replacing it would make every replay fail. Not built. |
| Blocks that a lane fetches when a batch needs them | Right, but that batch waits for the opening. It stays as the way of a worker that comes later. |
| The same blocks, opened on all workers before the value is set | The switch is then an ordinary attempt. Its batch took 16 and 65 ms. Chosen. |

Opening ahead is only an errand: no answer depends on it, and a new leader need not know of it. It still takes a core. With three
workers and all other nodes on three cores, batches during the opening took up to 669 ms.

A value may hold native memory, and stages of one worker can be many batches apart in a replay. So each stage holds the value that
it uses, and the last to let go closes it.

The blocks are of the kind that jars are, which has no floor. They stay until the job is deleted. A floor by age would not do, since
one parameter that never changes would hold back all the others.
