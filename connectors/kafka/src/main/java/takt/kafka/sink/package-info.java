/**
 * Kafka topics as a job's output. Each write is a conditional append, by an idempotent producer's
 * sequence.
 *
 * <p>Rows without a key stay together while a batch has under 8,192 records, and the partitions
 * take turns. From there on they go to 2 partitions, and to twice as many each time the batch
 * doubles. This is because a batch with rows in several partitions takes a round of replication to
 * itself, while batches that go to one partition share a round.
 *
 * <p>Offsets do not prove that rows are there, since others may write over lost ones. So a
 * publisher reads the job's last record batch ({@code TipSearch}) at its start, on each new
 * connection, after each refusal, and once a minute while it is idle. Lost rows at a partition's
 * end are written again before any new row, but for those that Takt has seen expire or be deleted.
 * Retention waits meanwhile. {@code GapWatch} finds the other losses, at up to 20 MiB/s, so an old
 * gap can take hours.
 *
 * <p>Records may be deleted before they were checked, by brokers that have forgotten the producer.
 * Publishing then goes on only if no row can have been among them, as at the first look after a
 * stop.
 *
 * <p>A restore of the cluster may forget what was published. So a publisher reads the list of
 * batches before it writes, and a job writes its claim ({@code SinkClaims}) before its first row. A
 * job that meets batches, rows or a claim that it does not know fails, and drops no row in their
 * place.
 *
 * <p>On Takt's brokers a write may have rows that are not yet open, and marks them so ({@code
 * TopicGate}). The sink's own reads pass that gate.
 *
 * <p>Partners both publish, so the brokers receive each row twice and store it once. If a leader
 * serves the other brokers but no worker, another copy is elected, or else the workers connect
 * through a coordinator.
 */
@NullMarked
package takt.kafka.sink;

import org.jspecify.annotations.NullMarked;
