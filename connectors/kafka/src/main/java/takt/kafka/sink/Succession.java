package takt.kafka.sink;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.header.Header;
import takt.kafka.KafkaConnection;
import takt.kafka.TopicEnds;

/**
 * When another job has filled a sink, by its list of batches. That is all there is to tell whether
 * a job of an earlier release has shared the sink with this one, or taken its place.
 */
public enum Succession {
  /** It listed batches just before this job's last, or none since. */
  BESIDE_OR_BEFORE,
  AFTER,
  /** The list has batches of neither. */
  UNKNOWN;

  /** Jobs that run side by side take turns within so many entries. */
  private static final int NEAR = 200;

  /** Blocks. */
  static Succession of(KafkaConnection connection, String markers, long ownId, long otherId)
      throws IOException {
    Header ours = Marker.header(ownId);
    Header theirs = Marker.header(otherId);
    AtomicLong ownLast = new AtomicLong(-1);
    AtomicLong firstRead = new AtomicLong(Long.MAX_VALUE);
    AtomicLong theirLatest = new AtomicLong(-1);
    AtomicBoolean isBeside = new AtomicBoolean();
    BackwardSearch.read(
        connection,
        markers,
        TopicEnds.of(connection, markers, 1).get(0),
        record -> {
          firstRead.accumulateAndGet(record.offset(), Math::min);
          List<Header> headers = Arrays.asList(record.headers().toArray());
          if (headers.contains(ours)) {
            // Each pass reads to the end, so the last of ours decides.
            ownLast.set(record.offset());
            long apart = record.offset() - theirLatest.get();
            isBeside.set(theirLatest.get() >= 0 && apart > 0 && apart <= NEAR);
          } else if (headers.contains(theirs)) {
            theirLatest.set(record.offset());
          }
        },
        () -> ownLast.get() - NEAR >= firstRead.get());
    if (theirLatest.get() <= ownLast.get()) {
      return ownLast.get() < 0 ? UNKNOWN : BESIDE_OR_BEFORE;
    }
    return isBeside.get() ? BESIDE_OR_BEFORE : AFTER;
  }
}
