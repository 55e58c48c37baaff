# Backtests, seeds and sparse history

## Seeds

| option | why, or why not |
| --- | --- |
| A job before the job, whose checkpoint is batch -1, as [planned](protocol-6.md#promotion) | Not built. It needs a head with a checkpoint and no batch, and a shift of the clock in all state. It would take a seed of any size. |
| **A source with one cut** | Chosen. It changes no format and no message. Its pin has all that the job asks later, so the source behind it is opened only for that cut. The seed must fit in one batch. |

A lane asks for every partition's decoder, and a CSV decoder reads its file's header. So the seed makes its decoder at the first record, and its reader throws if that fails, where the job would only have rejected the record.

## Exporting a finished job

| option | why, or why not |
| --- | --- |
| A checkpoint at every job's end | Every bounded job pays, and the end has fired all timers, so nothing can go on from it. |
| An attempt that rebuilds the state when an export asks | It scales, but recovery takes an ended log for one that needs no state. |
| **A replay in the command's process, to the batch before the end** | Chosen. It is needed only by a job that has ended before its first checkpoint. |

A range of a topic has its `end` in its identity, so such an export cannot go on in the live topic yet. A partition can end before the range's last batch, and its position must first be proved to be a stored cut.

## A sparse month

**The problem.** 200,000 payments over 30 days took 90 s at the live 100 ms. The goal was 10 s, and **it is missed.**

The test job has two lists that expire, by card and by merchant. Three workers, a broker and the metastore shared 4 cores, on a machine with a load of 30 to 135. Each figure is one run, in this order on fresh nodes, so they are rough.

| | first run: s; workers' CPU s | second | third | on one worker (`--spread 1`) |
| --- | --- | --- | --- | --- |
| before | 66; 198 | 44; 127 | | 66; 95 |
| lanes visit only the key groups that changed | 68; 207 | 43; 125 | 41; 119, with a profiler | |
| and three times as many manifests in a write | 54; 168 | 38; 115 | 26; 66, as the fifth run | 21; 44, then 19; 34 |

The digests of the last 1.9 million batches were compared before and after, and agree.

1. **Lanes.** Each stage of each batch looked at every key group twice for expired elements, and once for memory. That was 75% of the lanes' samples. The first change took a lane from about 2,300 samples to 490, and gained no time by itself.
2. **The log.** A write held 187 records' batches and took 12 to 40 ms, so 1,070 writes took all the time. Its size is judged by an upper bound of 350 bytes or more a manifest.
3. **What is left** is the compilers, with a third to a half of the workers' CPU, and about 40 s on the loops: receipts, a block for each row, and manifests.

**Left to do.** Two of three batches with work only remove an element that has expired, and each has a manifest, with another for the gap after it. Expiry is in no digest, and a batch begins by removing what is due, so those batches could be passed over.
That was not done, since a checkpoint could then hold an expired element, which an upgrade to a longer life would bring back. A restore must first drop those, as it does values. One block for a stretch of batches would remove most of the rest.

**Wrong guess.** The profile showed the lanes, so they were taken for the bottleneck. The times between commits showed the log in one look.
