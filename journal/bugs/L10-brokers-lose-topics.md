# L10: brokers lost acknowledged topics, and named no loss

## How it showed

- Broker 0 of three was started for 15 s with only itself in `--brokers`. After the list was mended, a topic that the other two had acknowledged was gone.
- The first three of five brokers came back empty. They founded a new cluster, and the two intact copies became strays.

## The cause

The cluster's id has the number of copies in its fifth character, and an id that differed in one character counted as damaged. So `takt3-X` was
rewritten as `takt1-X`, and one voter committed metadata alone. Its branch was longer, and only lengths were compared. Only voters were asked for metadata.

## The fix

- The id has a checksummed copy, and another number of copies is never taken for damage. A list that is shorter than that number is refused.
- A broker says its index when it is asked, so a list in another order, or with a broker twice, cannot count one disk for another. A replica
  beyond the list's end is waited for, where it was passed over.
- The chosen metadata must have the same batch, by checksum, wherever any copy's ledger says that one was committed. Epochs do not show this, since both sides count them up.
- Unless a quorum serves, brokers without a vote give their metadata too. If the voters prove nothing, all brokers are waited for.

That first fix saw no branch where a snapshot had replaced the batches that differ, and Kafka takes one every hour. Two Kafka clusters with one secret have
one id, and so has a cluster that is founded anew. One broker on the other's folder then gave all its longer history, and their topics went to `doubted/` with no loss named. Now:

- A broker that has committed more than a serving quorum holds names the loss, and gives way once that is accepted.
- If the newest snapshot knows no topic of most voters, alive or deleted, all brokers stop. Two old disks whose topics have all been deleted look the same, and need an operator too.
  [Two more cases](N21-another-history-unseen.md) widened this rule.

A branch that ends within a snapshot is still not seen if it shares a topic with the others, while no quorum serves. It can arise only from a folder that an earlier
release forked, or from `--without-missing`. Logs that the winning metadata does not know are then kept in `doubted/`.

## What it cost

A new cluster starts only when all listed brokers run, where three were enough. Going from one or two brokers to three had, by the same mistake, changed the
cluster's id and its voters; it now keeps both, and so its number of copies. There is a new file, `identity`, and a new request on the third port. Brokers of
ef2796fd work beside new ones. Nothing on the way of a record changed, so nothing was timed.

## The tests

`LostMetadataTest`, and the first three of `ClusterIdChoiceTest`.
