# N111: a repeat with a key was stored again once its first try had been trimmed

**How it showed.** A tester of the connectors sent a request with an `Idempotency-Key` to a job with `keep_hours=0`, restarted the brokers after the trim, and sent it again. It was stored and scored twice.

**Cause.** The coordinator had not read the entry that settled its own last claim, and so searched the partition for the piece. A search that began after the log's start had passed the piece
answered "not there". The same happened to a claim that was really unsettled, because its coordinator had died after the append.

**Fix.** A claim that seems unsettled is read again from the end of the log. Before a job trims, `OpenClaims` searches for each unsettled piece that could lie there. It settles one that it finds, and
moves the start of the search on for one that it does not. Holding the input instead would have kept up to 12 hours of it for each abandoned request, on disks that were sized for none.

If something else has deleted those offsets, as a broker's retention can, nothing shows any more whether the piece was stored. The request then gets 410 with the offsets, and one without a key gets 503.

**Cost.** A job with `keep_hours` under 12 lists the topics before each trim, and keeps a copy of the keys in memory if there are any. It does not trim while it cannot read them. While a request is unfinished, for up to 12 hours,
its partition is read once more, and each trim writes one entry. The entries keep their version; an earlier release passes over the new ones. Nothing was timed.

**Test.** `AppenderTest.aRepeatIsKnownAfterItsRecordsAreTrimmed`, and the two after it.
