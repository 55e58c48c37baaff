# Readers that share a job's rows

**The problem.** At 40 million rows a second one reader takes in 240 MB a second, and decodes all of it. `Reading.shard` could divide the rows, but `takt bench` could not, and a shard got no [rows ahead of their commit](rows-ahead.md).
A shard is every n-th block of a manifest, and those were in the order in which receipts had arrived.

| way to have a shard's blocks pushed | verdict |
| --- | --- |
| A shard is the seats with one remainder. | Not built. It would change the shards of stored batches, so readers that resume at different batches would miss or repeat rows. Twins may also hold only some remainders. |
| **Manifests list blocks by seat, and a reader follows the workers whose blocks it last had, in each of the last two attempts.** | No format or message changes. After a change of workers, or where some have no rows, a guess is wrong and costs the fetch that was always made before. |

In `takt bench`, each reader records the digest of its own rows, and `--check` adds them up. So the readers need no link to each other, and their rows are held to the plain loop and not to the manifest.

Three readers of three workers on one machine passed that check at 50,000 records a second, once without the pushes and once with them. From seeing the commit to having the rows, p50 and p99 fell from 5.7 and 18.8 ms to 0.6 and 7.2.
It has not run with twins, or at a rate that needs it.
