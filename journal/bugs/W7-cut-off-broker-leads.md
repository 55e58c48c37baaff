# W7: a broker that was cut off went on answering as leader

This is the brokers' half. The reader's own distrust of a quiet leader is a separate fix.

## How it showed

The leader of a sink's partition was cut off from the other brokers, but not from clients. A stock consumer of that partition got nothing during the cut.
When the others were killed too, consumers took its old epoch, and read 4,300 rows twice or died.

## The cause

Kafka's broker learns that it has been replaced only from the metadata, which no longer reaches it. It never doubts by itself.

## The fix

The quorum commits a record at least twice a second. A broker that sees none for 5 s ends every connection to its client port, and each new one, until it has
applied newer metadata. Its health check fails meanwhile. An error for each kind of request would have needed a patch for each, and would have kept clients asking
this broker for metadata. The only voter of a cluster is exempt.

The limit is not the 2 s after which a leader is replaced, since electing the quorum's own leader can take that long, and would cut off every client of healthy brokers.
So for up to 3 s the old leader still answers, with records that are right but not the latest.

## What it cost

With two of three voters away, the third broker serves no reads either. A network thread looks at the offset before each poll; that was not timed.

## The tests

`CutOffTest` on real brokers, and `QuorumContactTest`.
