/**
 * Finds out when a quiet partition has really ended, so that the clock may close its batch.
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
 */
@NullMarked
package takt.kafka.source.ends;

import org.jspecify.annotations.NullMarked;
