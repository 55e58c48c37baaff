# E8: brokers miss a loss that looks like an earlier time

## All disks empty: fixed

Brokers whose disks were all emptied, or not mounted, founded a new cluster under the old id and named no loss. Nothing that they read differed from a first start,
so the fix needs a witness elsewhere.

| option | why not, or why |
| --- | --- |
| A record in the metastore | Brokers start without it, in any order. They would have to wait for it, or serve before they know. Not built. |
| An option that allows a founding | It stays in a unit file, and every documented first start would break. Not built. |
| **A file in the cluster's folder** | Every broker has that folder before it starts, and it lies outside `--dir`. |

A broker that has served leaves `served-HOST-PORT` there. Blank metadata beside that file is a loss like any other, which an operator must accept. Brokers of the
earlier releases get the file at their first start. It costs one more step for whoever founds a new cluster with the same keys and addresses. It does not help if
the cluster's folder is lost with the disks, or cannot be written, of which the broker warns.

`LostMetadataTest.disksThatAreAllEmptyAreALossOnceTheBrokersHaveServed` shows it.

## Every copy lost, and an old image back: no fix is possible

Take two histories. In the first, all three brokers hold the same log, stop, and A's disk is emptied. They must go on by themselves, since one disk may be lost.
In the second, C stops at that same point, and A and B acknowledge one more record. Then A's disk is emptied, and B gets back an image from before that record.

At the next start, every byte that any broker can read is the same in both. So any rule does the same in both: it goes on and misses the loss, or it stops after
the loss of a single disk. The record itself is gone either way.

To tell them apart, something other than A and B must learn of each record before it is acknowledged. That is a third copy: with it no write is acknowledged while
one broker is away, and the same two histories exist for three lost disks. A note that is written later only narrows the time that it misses.

It is now [an assumption](../../docs/guarantees.md#outside-the-fault-model). `LostMetadataTest` has both neighbours of the case: two empty disks, and an image that has the record.
