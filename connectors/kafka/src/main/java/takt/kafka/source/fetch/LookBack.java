package takt.kafka.source.fetch;

import org.jspecify.annotations.Nullable;

/**
 * A search for the last committed record before an offset, which markers and aborted records may
 * follow. A log that has lost its end and grown again has the same offsets as before, and after old
 * folders come back even the same epochs, so only that record shows whether it is the same log.
 */
final class LookBack {
  /** No record is sought behind more offsets than this. */
  private static final int MAX_OFFSETS = 1 << 16;

  private static final int GROWTH = 16;

  private final long before;
  private final long from;
  private @Nullable TopicRecord last;

  LookBack(long before) {
    this(before, before - 1);
  }

  private LookBack(long before, long from) {
    this.before = before;
    this.from = from;
  }

  /** The first offset that is searched. */
  long from() {
    return from;
  }

  /** To be shown records in order. Returns whether this one lies before the offset. */
  boolean takes(TopicRecord message) {
    last = message.offset() < before ? message : last;
    return message.offset() < before;
  }

  /**
   * What was found, once all up to the offset has been shown.
   *
   * @param gaps whether compaction may have removed the record, and left an earlier one as the last
   */
  @Nullable TopicRecord found(boolean gaps) {
    return last == null || (gaps && last.offset() < before - 1) ? null : last;
  }

  /** The search to make if this one has found nothing; null if there is no more to search. */
  @Nullable LookBack wider(long logStart) {
    long offsets = GROWTH * (before - from);
    return from <= logStart || offsets > MAX_OFFSETS
        ? null
        : new LookBack(before, Math.max(Math.max(0, logStart), before - offsets));
  }
}
