/**
 * A Kafka topic as a job's input, cut into batches by its timestamps.
 *
 * <p>docs/kafka.md has what a user sees. These rules span several classes.
 *
 * <h2>Where batch 0 opens</h2>
 *
 * <p>With {@code start=earliest} it opens as {@code OriginChoice} says, and timestamps before 2010
 * do not count. With {@code latest} it opens at the submit, with {@code group} at the oldest of the
 * first records, and with a time at that time, but never earlier than with {@code earliest}. A job
 * from an export keeps the exported job's {@code TopicFacts}, and reads a partition that was added
 * since from offset 0.
 *
 * <h2>Waits before the clock closes a batch</h2>
 *
 * <p>{@code PartitionEnds} always waits for a leader's uncommitted records, and for a leader that
 * no other copy has lately confirmed. Where producers stamp the records, a reader also waits for
 * them. A record that was stamped after the stall, and comes promptly, ends such a wait. Otherwise
 * it lasts:
 *
 * <ul>
 *   <li>after a broker's late answer, as long again, up to the grace ({@code BrokerPauses});
 *   <li>after a stall or a change of leader, twice as long as the stall if the partition had
 *       records just before, and else as long as the stall, up to 5 s ({@code ProducerPatience}). A
 *       pause of the reader itself counts too, and brokers that are always that slow do not;
 *   <li>after a change of a steady stream's leader, 35 s, since producers wait 30 s for a frozen
 *       broker;
 *   <li>after any other change of leader, until 2 s after each former leader has answered or
 *       refused a connection, and at most 35 s ({@code FormerLeaders}). In a new attempt, a copy
 *       that is out of sync or slow to answer counts as a former leader. Before Kafka 4.0, a worker
 *       that never saw that broker up cannot find it, and waits all 35 s;
 *   <li>in a new attempt whose partition has changed its leader since its last record, until 35 s
 *       after that record.
 * </ul>
 *
 * <p>A worker that waits for producers, for a slow broker or for a batch's backlog is not left out
 * of its job.
 *
 * <h2>Cuts</h2>
 *
 * <p>For each batch, even an empty one, each worker appends an entry to each log of cuts in which
 * it has partitions. A log takes its appends in turn, each with an fsync, which is why there are
 * several. A batch may run while its entry is written ({@code EarlyCut}, {@code Rivals}), and only
 * its commit waits.
 *
 * <p>Cuts are final, so a job never goes back to a clock that its cuts have passed. A job whose
 * clock is over an hour ahead of the brokers' raises {@code message.timestamp.after.max.ms} of the
 * topic of cuts, and beyond that limit it waits.
 *
 * <p>Readers that hear of a new partition fetch nothing until their coordinator has added it. Once
 * one job reads it, the others wait until they have noticed it too, so that all put its records in
 * the same batches. In a backfill it holds no watermark back before the batch in which it joined
 * the live job.
 *
 * <h2>Losses</h2>
 *
 * <p>A reader that meets a flaw reads another copy. Input counts as lost only if every copy agrees.
 * A gap is passed over only if it is accepted, and most copies and all in sync have shown it. A
 * position's witness ({@code Marks}) is checked at each start and whenever a broker was away. A log
 * that has lost its end and grown again passes that check once in 2 million times.
 *
 * <h2>Memory and threads</h2>
 *
 * <p>A lane keeps a bounded number of bytes ({@code ReaderPartitions}), and further values are
 * fetched again when their batch runs. If even the records without their values do not fit, it
 * finds the batch's end in a few partitions at a time. A worker has one fetching thread for each
 * lane with partitions, and one for its cuts. With {@code EarlyDecoding}, a record's constructor
 * may run on another thread than its lane, and twice.
 *
 * <h2>Consumer groups</h2>
 *
 * <p>A job leaves the group of its lag alone while that has an offset which something else has
 * committed. Its own group {@code takt-reach-NAME-ID} always shows the lag. The brokers do not show
 * a classic group's subscriptions while it rebalances, so a trim waits for such a group unless it
 * has a commit on the topic.
 */
@NullMarked
package takt.kafka.source;

import org.jspecify.annotations.NullMarked;
