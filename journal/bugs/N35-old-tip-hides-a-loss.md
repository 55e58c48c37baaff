# N35: a tip of ef2796fd hid the loss of all of a partition's rows

**How it showed.** By reading, and then in a test. A partition had expired some records, and then lost all of the job's. Its offsets had not fallen, since others had written over them or the broker kept them as a gap. The job went on without them.

**Cause.** A tip of ef2796fd does not say where the job's last row lies. If none was found and the log no longer started at 0, all were taken for expired.

**Fix.** That holds only if some record batch still ends at the tip's offset, as one did when the tip was taken. Otherwise the rows are written again.

**Left.** If another producer's record batch ends just there, nothing tells a loss from expiry. The first look that finds a row ends the doubt for good.

**Cost.** None in requests. The search for that row reads back through a shared partition until it finds one, at worst all of it, once. In a shared partition, a refill may repeat rows that had expired unseen.

**Test.** `SinkTipsTest.aTipOfAnEarlierReleaseShowsALossThoughRecordsHaveExpired`.
