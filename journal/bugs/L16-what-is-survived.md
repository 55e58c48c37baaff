# Three rows of "What is survived" were false

## Output of a job that is older than its retention

**How it showed.** Three lost disks destroyed output inside the retention for good, with the input whole.

**Cause.** One mark trimmed output and lineage, and no state from before the oldest output was kept.

**Fix.** The head has a mark for output alone, and *anchors*: on each side, a full layer from before the oldest output and one successor. The
successor takes over once retention has passed it and holders have read all its chunks (`LayerChecks`). The next full layer that would be deleted
becomes the new successor, so they lie a retention apart without any timer. Trim marks name the anchors.

| option | why not |
| --- | --- |
| One anchor | Output and the first side share their sets of holders, so the same three disks take both. |
| Keep the output back to the anchor, under one mark | Up to twice the output on disk, and readers would start at batches that only one side can make. |
| Anchors every quarter of the retention | Shorter remakes, but ten full layers on disk. |
| Hold the input back to the anchor | Takt's own brokers would keep two days of input. The promise is "while its input is there". |

**Cost.** Four more full layers on disk, lineage and parameters' values for up to twice the retention, and one read of each new anchor at 40 MB/s.
A remake may replay up to twice the retention.

Measured on real processes: `fraud` with 3 million cards, of which a full layer is about 165 MB with its three copies; 4 workers on 4 crowded cores;
`--checkpoint 3s --retain 40s`; one run of 200 s each.

| | ef2796fd | with anchors |
| --- | --- | --- |
| checkpoints on all disks, mean after 110 s | 417 MB | 727 MB |
| the same, at the peak | 620 MB | 836 MB |
| the same, stopped and after `takt retain 1s` | 236 MB | 460 MB |
| checkpoints taken | 62 | 62 |
| bytes written by the workers | 1,973 MB | 2,017 MB |
| the workers' CPU time | 113 s | 129 s |

With the default `--checkpoint` and 45 s of retention, the peak was 528 and 565 MB, the stopped job kept 227 and 581 MB, and the CPU time was 107 and 123 s. An anchor is a
layer that was written anyway, so it costs room and no writing. The CPU times include all other changes since ef2796fd, and the cause of the 14% was not looked for.
A shorter retention frees a paused job's anchors (`DiskRoomTest`), but never its two sides.

## A second loss, on the other side

**How it showed.** With the above in place, a stopped job lost three disks, and minutes later three on the other side. Its state was gone: nothing reads or replaces a
stopped job's checkpoints, or any anchor.

**Fix.** `SideMirrors` checks them 30 s after as many workers as copies have changed, or its own worker has started. If a layer is lost, the job's other layers are
stored on the other side too. A mirror has its chunk's name but for the shelf, so trim marks cover it and the head need not name it. A remake of the lost side was
rejected: it needs the input, and an anchor cannot be made from a later one.

**Cost.** After a restart, a worker has its share of the jobs' older checkpoints read once, at 40 MB/s. It was not timed.

## One of two hosts

**How it showed.** One host was down for 30 s, and then the other lost its disks. State and lineage were gone.

**Cause.** A block was durable on one host if only one had workers up.

**Fix.** Lineage and jars, which cannot be made again, wait for a second host. Output and state can, so jobs go on, and hold the last checkpoint that
the other host has, with the input since. When that host is back, both sides are written again, and then the hold ends.

**Rejected.** Making every block wait: a cluster of three workers on two hosts would stop at once when one worker dies.

**Cost.** Availability: with one of two hosts down, commits wait once 8 MiB of lineage are in the metastore, and a submit with a jar waits, until the host is back or retired by
force. That breaks the promise that jobs go on with two workers, and is [an open bug](N1-one-of-two-hosts.md) of its own.

A second look found three more ways in:

| how it showed | fix | test |
| --- | --- | --- |
| The hold ended with two full checkpoints, which is a second after the host's return for a small state. Repair had not yet copied the output, and its input was released. A short outage began no hold at all. | The hold covers the outage and 5 minutes after it. That was a time and no proof, so it now also [waits for the holders](N28-hold-ends-before-repair.md). | `TwoHostsTest` |
| An export's state counted as durable on one host, though nothing can make it again. | It waits like a jar. | `PutAndGetTest` |
| A submit, an upgrade or a `set` waited to store its jar or file, and said nothing. | `StoreWaits` tells the command and the events. | `TwoHostsTest` |

They cost one more checkpoint on disk, and its input, for those 5 minutes. A hold for a lagging sink now also lasts until 5 minutes after a restart.

## Spares

**How it showed.** With four workers that were no spares, lineage had four copies, and four lost disks destroyed output.

**Fix.** Spares hold the copies of a wide shelf for which the others are too few. Raising the least number of places to five would have made a fifth worker
compute on a crowded machine. Five disks can still take all lineage, and on one machine they are always the same five.

**Tests.** `StoreLimitsTest`, `OneSideTest`, `TrimTest`, and `Fallbacks` in every simulated run.
