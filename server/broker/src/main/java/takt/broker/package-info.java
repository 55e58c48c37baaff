/**
 * Runs one Apache Kafka broker, set up so that nothing it acknowledged is lost.
 *
 * <p>Kafka believes its files, and a leader's losses spread to its followers. So before Kafka
 * starts, a broker's {@code CatchUp} takes these steps:
 *
 * <ol>
 *   <li>It makes sure that its folder is this cluster's ({@code ClusterIdChoice}), and takes the
 *       newest metadata from the first three brokers. Unless those serve, it asks the others too.
 *   <li>It reads each log's newest segment, every other that has not been checked, and those that
 *       Kafka will read ({@code StartReads}). If Kafka ended the process during the last start, it
 *       reads them all.
 *   <li>It compares its copies with the others' ({@code BestCopy}). The metadata needs two of its
 *       three brokers as witnesses.
 *   <li>It stops, with nothing changed, if there are {@code Losses}.
 *   <li>It rebuilds each log that is behind, on a dead branch or damaged ({@code Rebuild}).
 *   <li>It replaces each compacted log whose content is wrong ({@code CopyComparison}), and stops
 *       if it cannot tell.
 *   <li>It writes Kafka's small files anew: the ids, the leader epochs, the checkpoints and the
 *       vote. Kafka derives its indexes and its memory of producers from the log.
 * </ol>
 *
 * <p>While Kafka runs, each fetch is checked for its offsets, and for its checksums unless it was
 * appended in the last two seconds ({@code Guards}). So is what a look-up by time ({@code
 * TimeGuard}) or a compaction ({@code CleanerGuard}) reads. The {@code SegmentScrubber} checks
 * whole segments, and that their files are there. Wrong bytes in a sealed segment of a topic that
 * is not compacted are mended in place. For any other damage the broker hands over its partitions,
 * in its {@code RepairTurn}, and goes through a start.
 *
 * <p>{@code SafeSettings}, {@code HeldInput} and {@code Replicas} keep a topic from becoming
 * unsafe, and {@code Growth} gives it replicas on brokers that were added.
 *
 * <p>A write goes through {@code LeaderAppends}, and is synced beside the followers ({@code
 * LogSync}). Consumers get it once the {@code Gate} is open. {@code SlowCopies} has a slow broker
 * sit out.
 */
@NullMarked
package takt.broker;

import org.jspecify.annotations.NullMarked;
