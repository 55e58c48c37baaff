# Export, import and replay

A job must be able to move to another cluster, and an auditor must be able to see a past batch made again. Only the
designs marked as chosen were built; the others were set aside by reasoning, and have no numbers.

## How state gets into the new cluster

| option | verdict |
| --- | --- |
| Through the coordinator's HTTP API | Gigabytes would pass through the one process that must stay prompt. |
| The client stores blocks, then submits | Workers drop the blocks of a job that does not exist, and a reservation dies with its leader. |
| Make the job first, as `IMPORTING`, with a checkpoint that names its chunks; then store them | Chosen. A takeover needs no code, and the first attempt is the ordinary recovery. |

## A Kafka sink across the move

The new job keeps the old one's id in the sink, so it fences the old publisher and finds its progress. Passing over the
batches that the sink already has would allow any export. But a record that surfaced late can fall in another batch when
it is cut again, and which rows a shard holds depends on placement, so that could lose or repeat rows. The sink must
therefore end exactly at the export. The price: after the loss of a whole cluster, output goes to a new topic.

## Where a replay runs

In the command's process, on one lane. A job in the cluster would be faster and could hold more state, but would compete
with the live job, and need a kind of attempt that commits nothing. Manifests gained the code's revision and whether the
input had ended, and the job record its earlier revisions; the rest was lineage already.

The cluster's own checkpoints reach back only seconds. Every prefix of a checkpoint's layers is one too, which helps a
little. Keeping old checkpoints would cost three copies of each, so an export serves as the starting point instead.

## What failed

The first version (7fed4e3) checked chunks with CRC-32C, and used that as the block's checksum. A chunk ends in its own
CRC-32C, so all chunks had the same one; and the store had just moved to CRC-32 for that very reason. The imported job
waited for blocks that never matched. Exports now use CRC-32, and the client fails at once if a stored block is not the
one that the checkpoint names.

## Measured

One run, on a shared 32-core machine: the fraud job at 100,000 records a second on 3 workers, with a checkpoint every 2 s.

| step | time, with the JVM's start |
| --- | --- |
| export 36.5 MB as the job ran, with a worker killed 0.9 s in | 2.5 s |
| submit it to 5 workers, with the leader and a worker killed during the import | 3.6 s |
| replay one batch, with at most 157 before it since the starting point | 5.6 s |

The 127 batches that both clusters still kept had equal digests and closing times. Nothing larger was tried.
