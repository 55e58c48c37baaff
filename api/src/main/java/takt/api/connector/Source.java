package takt.api.connector;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A partitioned log that can be read again. All methods are thread-safe, and may block unless they
 * say otherwise.
 */
public interface Source extends Closeable {
  /** The number of partitions now. It never falls. The coordinator asks every few seconds. */
  int partitions() throws IOException;

  /**
   * The Unix time at which batch 0 opens, or empty while that is not known. The coordinator asks
   * until it has an answer, and stores that.
   *
   * @param nowMs when the job can begin, which after a warm-up is a few seconds ahead
   */
  default OptionalLong origin(long nowMs) throws IOException {
    return OptionalLong.of(nowMs);
  }

  /**
   * For a paced source, the Unix time at which any job first read this log. A partition whose next
   * record is due before it holds the watermark back. Every job on the log must get the same
   * answer, or a backfill would differ from the live run. Does not block.
   */
  default long backlogEndMs() {
    return 0;
  }

  /**
   * Whether this bounded source is a part of a paced log, and repeats the cuts of a job that read
   * that live. Its partitions then hold the watermark as they did there, by {@link #backlogEndMs}
   * and the idle time, so that the rows are the same too. Does not block.
   */
  default boolean repeatsLiveCuts() {
    return false;
  }

  /** Whether batch b waits until {@code origin + (b + 1) * interval}. Does not block. */
  boolean paced();

  /**
   * Whether any two readers cut every batch alike, whenever and wherever they run. Only then can a
   * job have pairs. Does not block.
   *
   * <p>With pairs a killed or frozen worker made no batch late, against 0.6 to 1.9 s of catch-up.
   * It is off because partners that cut differently disagree. Turn it on if cuts follow from the
   * log alone. See journal/decisions/quicker-recovery.md.
   */
  default boolean cutsRepeatably() {
    return false;
  }

  /** Whether every partition ends. Does not block. */
  boolean bounded();

  /**
   * About how many records a bounded source has, erring high, or empty if that is not known. An
   * iterative job with few records then starts on few workers. Does not block.
   */
  default OptionalLong estimatedRecords() {
    return OptionalLong.empty();
  }

  /**
   * About how many records a second a paced source will bring at first, or empty if that is not
   * known. A job that is too heavy for cold code then gets ready before its clock starts. Does not
   * block.
   */
  default OptionalLong expectedRate() {
    return OptionalLong.empty();
  }

  /**
   * Input for a <em>dry run</em>, in which a heavy job runs its first seconds again and again
   * before {@link #origin} is asked, and commits nothing. That gets its code compiled. Empty if
   * there is none.
   *
   * <p>The result must have only true records of this log, and its readers must store nothing. Each
   * reads from batch 0, at the job's pace and with an origin of its own. Its cuts must follow from
   * the log and that origin alone. It is never closed, so it should hold only what this source
   * closes.
   *
   * <p>It is off because most logs have no record before its time. Turn it on if true records can
   * be had. See journal/decisions/dry-run.md for the gain.
   */
  default Optional<Source> forDryRun() throws IOException {
    return Optional.empty();
  }

  /**
   * Whether a record's batch tells when it arrived. If not, as in files, batches without records
   * say nothing about event time, so only records can confirm a leap. Does not block.
   */
  default boolean hasArrivalTimes() {
    return paced() || !bounded();
  }

  /**
   * Names what decides the log's records, positions and cuts, wherever the log is kept. A job goes
   * on from an export only if these are the same as the exported job's. They are shown to users, so
   * they must be short and hold no password. Does not block.
   */
  default Map<String, String> identity() {
    return Map.of();
  }

  /** Where a partition starts. Always gives the same answer, and does not block. */
  default Position start(int partition) {
    return new Position(partition, 0, 0);
  }

  /**
   * Whether the partition was part of the log in the batch that ended here. Until it is, it holds
   * no watermark back, so a job that reads a later partition from batch 0 on agrees with one that
   * saw it being added. Does not block.
   */
  default boolean hasJoined(Position end) {
    return true;
  }

  /**
   * Called once, at submit.
   *
   * @param resumed where an exported job had come to; other partitions begin at {@link #start}
   * @throws IllegalArgumentException with a message for the user, if a job should not begin there
   */
  default void checkStart(List<Position> resumed) throws IOException {}

  /**
   * Called at a shadow's submit. Its batch 0 opens when its live job's did, whatever {@link
   * #origin} says, so no batch has the time of an earlier record.
   *
   * @throws IllegalArgumentException with a message for the user, if it would read such records
   */
  default void checkOrigin(long originMs) throws IOException {}

  /** What the user should know of this source, a line each. Called once, at submit. */
  default List<String> notices() throws IOException {
    return List.of();
  }

  /** Makes a decoder for one partition's records, for use by one thread. */
  <T> Decoder<T> decoder(int partition, Class<T> type) throws IOException;

  /**
   * Opens a reader for some partitions, without waiting for the network.
   *
   * @param from where each partition stands before the first batch that the reader will cut
   */
  SourceReader open(List<Position> from, ReaderContext context) throws IOException;

  /** Hears, about once a second and in one process, how far committed output has read. */
  default void committed(List<Position> positions) throws IOException {}

  /** Hears that no recovery will read anything before these positions. */
  default void released(List<Position> positions) throws IOException {}

  @Override
  default void close() throws IOException {}
}
