# Full disks

The problem: when the workers' disks filled, every job stalled without a word, and nothing could end that. Retention ran only after
a page of the log was sealed, which needs commits and room. A stopped job never applied its retention, and none could be changed.

Only the chosen design was built; the others were rejected on paper.

## What stops the writing

| option | why not, or why |
| --- | --- |
| drop the oldest output | It breaks the retention, which is a promise. |
| each worker holds its own source back | One low disk would stop a job that could go on without that worker. |
| the coordinator stops sending plans | Plans run 10 s ahead, and an unpaced job writes gigabytes in that time. |
| a new state in the job's record | Every client and command would have to know it, and the metastore's disk may be the full one. |
| **a new attempt with an empty plan** | It is what a stop already does: it takes hold at once, takes a checkpoint, and keeps publishers running. |

The checkpoint matters. Retention cannot pass it, so a job that filled a small disk before its first one could free nothing. For the same
reason a paused job gives up its older checkpoint, which may be five minutes behind.

## When

A share of the disk alone is wrong at both ends: 5% of a laptop's terabyte would refuse jobs with 50 GB free, and 5% of a small disk is
gone between two heartbeats. So a reserve is a capped margin plus what a recovery would write. The rate in it counts only what the store
itself has written, since a pause does not stop other programs. It is remembered through a pause, or the job would resume at once.

The vote is a third of the workers, the same share at which a stalled disk stops being a reason to leave its worker out.

## A stopped job

A second mark in the log's head, for output apart from lineage, would free everything. But every reader would have to know it. Cutting
the log before the checkpoint needs no new format and leaves one entry, or one page of at most 64.

A finished job's output is its result, and the last release kept it for ever, as it did a stopped job's. Neither expires unasked.

## Checked

Three workers with a tmpfs of 100 MB each ran the unpaced fraud job, which wrote about 4 MB a second to each. It paused with 41 MB free.
With the retention cut to 8 s it went on in bursts, through one disk filled from outside, a stop and a resume. Its 4,801 digests equalled
those of a run with room. With a whole cluster on one tmpfs that was filled to the last byte, the job went on within a few seconds of room
returning.
