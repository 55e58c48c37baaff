# N676: a second twin that overflowed kept no parcels again

**How it showed.** By reading, while we looked for why repairs among 600 simulated workers rebuilt more than the lost key groups.

**Cause.** At its cap a worker dropped the parcels up to the checkpoint that had been ordered. If that was not enough, it dropped all until the next order. A second twin hears of no order.

**Fix.** The oldest batches go, so the rest serve whichever checkpoint counts next. That needs no knowledge of orders, and is less code. One repair of that drill fell from 801 key groups to 381, but two other rebuilds did not shrink, so it is not the only cause.

Test: `ShuffleBackupTest`.
