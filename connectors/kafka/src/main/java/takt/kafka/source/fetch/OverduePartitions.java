package takt.kafka.source.fetch;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;

/** Which partitions have owed an answer for how long, and why. For one thread. */
public final class OverduePartitions {
  private static final Duration WORTH_TELLING = Duration.ofSeconds(1);

  /** How long a partition is left alone after an error. */
  private static final Duration PAUSE = Duration.ofMillis(20);

  private static final class Delay {
    final long sinceNanos = System.nanoTime();
    long pausedUntilNanos = sinceNanos;
    String reason = "";
  }

  private final BrokerRequests wire;
  private final Map<Integer, Delay> oldestFirst = new LinkedHashMap<>();

  public OverduePartitions(BrokerRequests wire) {
    this.wire = wire;
  }

  /** Notes that an answer is wanted, and says whether it may be asked for now. */
  public boolean mayAsk(int partition) {
    Delay delay = delay(partition);
    return System.nanoTime() - delay.pausedUntilNanos >= 0;
  }

  /**
   * Notes a request that came to nothing.
   *
   * @param reason a noun phrase; empty if the broker did not answer
   */
  public void failed(int partition, String reason) {
    Delay delay = delay(partition);
    delay.reason = reason;
    delay.pausedUntilNanos = System.nanoTime() + PAUSE.toNanos();
    wire.refresh();
  }

  /** Notes why no request is made. */
  public void postpone(int partition, String reason) {
    delay(partition).reason = reason;
  }

  /** As {@link #failed}, for an error in a broker's answer. */
  public void refused(int partition, Errors error, @Nullable String message) {
    String reason =
        "partition %d of %s, for which its broker answers \"%s\""
            .formatted(partition, wire, message == null ? error : message);
    failed(partition, isMendedByMetadata(error) ? "" : reason);
  }

  public boolean has(int partition) {
    return oldestFirst.containsKey(partition);
  }

  public void end(int partition) {
    oldestFirst.remove(partition);
  }

  /** Whether each partition that has been awaited for a while is one of these. */
  public boolean areAllOf(IntPredicate partitions) {
    long nowNanos = System.nanoTime();
    return oldestFirst.entrySet().stream()
        .takeWhile(each -> nowNanos - each.getValue().sinceNanos >= WORTH_TELLING.toNanos())
        .allMatch(each -> partitions.test(each.getKey()));
  }

  /** What has been waited for longest, as a noun phrase; empty if nothing for long. */
  public String describe() {
    var oldest = oldestFirst.entrySet().stream().findFirst().orElse(null);
    if (oldest == null
        || System.nanoTime() - oldest.getValue().sinceNanos < WORTH_TELLING.toNanos()) {
      return "";
    }
    String reason = oldest.getValue().reason;
    return reason.isEmpty() ? wire.describeSilence(oldest.getKey()) : reason;
  }

  /**
   * Whether newer metadata should end the error. If such an error lasts, the wire can describe its
   * cause better.
   */
  private static boolean isMendedByMetadata(Errors error) {
    return error.exception() instanceof InvalidMetadataException
        && error != Errors.KAFKA_STORAGE_ERROR;
  }

  private Delay delay(int partition) {
    return oldestFirst.computeIfAbsent(partition, unused -> new Delay());
  }
}
