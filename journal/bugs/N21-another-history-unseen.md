# N21 and N22: another cluster's metadata still replaced the brokers' own

Both need one broker on the folder of another Kafka cluster with the same secret, as in [L10](L10-brokers-lose-topics.md). The brokers then took that folder's snapshot,
in which their topics are unknown, and named no loss. Both were found by reading, and shown on folders that a test fills.

| id | the cause | the fix |
| --- | --- | --- |
| N21 | Brokers stopped only if the newest snapshot knew no topic of most voters. One of two is not most, nor is one beside an empty disk. | They stop unless more voters speak for that snapshot than against it. An empty disk does not speak. |
| N22 | The foreign snapshot ended within our log, and had no batch after it that was known to be committed. Nothing was compared, and our later batches were joined to it. | Our log is replayed up to that snapshot's end, and must have the same topics there. |

## What it cost

An old disk whose topics have all been deleted since needs an operator if it is one of two voters', or if another voter's is empty. A start replays each copy of the metadata
up to twice more, which was not timed.

Four brokers and two were killed, singly and all at once, in 22 rounds, with a snapshot every 1,500 bytes while topics came and went. No start named a loss, and all 305,200 records were read once.

## The tests

In `LostMetadataTest`: `norThatOfOneOfTwoVoters`, `norThatOfOneVoterBesideAnEmptyOne`, and the three after them.
