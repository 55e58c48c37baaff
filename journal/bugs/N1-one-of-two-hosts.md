# With one of two hosts down, jobs stop in the end (open)

**How it shows.** Three workers on two hosts lose the one that is alone on its host. Jobs go on until 8 MiB of their lineage are in the metastore, and then wait until it returns
or is retired by force. `waiting_for` says so within 3 s. The manual promises that jobs go on with two workers (P44), and that the loss of one host's disks loses nothing (P42).

**Cause.** The fix of [L16](L16-what-is-survived.md#one-of-two-hosts). Lineage cannot be made again, so it must outlast the loss of either host.

## No design keeps both promises for ever

Let host B be down from some time on, and let the job confirm n more batches on host A. Then A loses its disks, and B returns. P42 demands the confirmed rows, and what is left
to make them of is B's disks as they were, the input, and the metastore. The input does not say where a live source was cut, or from which batch a parameter or a revision applied.
Two runs on the same input can differ in that at each batch, and owe different rows. So there are 2^n runs that only the metastore can tell apart, and it must hold n bits.
It has a fixed size, and keeps all of it in memory. So for some n the job must either wait, or confirm what one host's loss destroys, which ef2796fd did. Of the two promises, the
one about data is kept. The same goes for a new jar, which is why a submit waits at once.

## What was done

The first limit was 1,024 entries, or 100 s, which is less than many hosts take to restart. It came only from the head, which lists the entries and is written at each commit.
`TailPacker` now joins entries once there are 512, so the limit is that of their size alone. In the simulator, with two workers and batches of 100 ms:

| partitions | batches until the job waits | time |
| --- | --- | --- |
| 2 | 59,058 | 98 minutes |
| 24 | 27,636 | 46 minutes |
| 300 | 3,939 | 6.5 minutes |

| option | why not |
| --- | --- |
| A higher limit on the size | It is for each job, and [a full metastore](C15-large-tail.md) stops all of them. |
| Lineage on the disks of coordinators or metastore members | Where those are on a third host, a worker there does the same. Where they are not, it gains nothing. |
| Cut a repeatable source again, and keep no lineage | It serves only some sources, and nothing could confirm that the rows are those that readers had. |

**Cost.** While sealing waits, each manifest is written to the metastore once more, in a write that carries no commit. A job can now hold 8 MiB there where it held 1,024 small entries,
and its next page is as large. [Many jobs share less](N63-many-tails.md). Nothing changes below 512 entries. It was not timed.

**Tests.** `TwoHostsTest`, whose `aJobGoesOnWithTwoWorkersOfOneHostHoweverMuchLineageItWrites` is expected to fail. The storm had left this fault out after seed 2005489 failed, in which a submit
waits to store its jar. It has it again, and `SecondHostWait` recognises just these two waits. At first one such job excused all others of its run too.
Now each job that is behind must be in one of them. 400 seeds from 3100000 also passed with the tail packed from 6 entries on.
