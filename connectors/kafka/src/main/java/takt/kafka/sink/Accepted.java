package takt.kafka.sink;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator has accepted of a sink, with {@code takt reconnect}. Each option gains a way on
 * for a sink that has stopped; there is no figure, since it otherwise stays so. All are off because
 * they give up exactly once for the rows that they name. Give one when the sink names it and those
 * rows may be missing or repeated. See journal/bugs/L12-lost-sink-rows.md and
 * journal/bugs/C7-deleted-before-checked.md.
 *
 * @param lossBefore the batch before which lost rows may be left out
 * @param producerIds one for each time that a loss was accepted; see {@link Writers}
 * @param repeatsBefore the batch before which rows may be written a second time
 * @param gapsBeforeMs the Unix time before which rows were written that may follow a gap
 * @param cluster the id of the Kafka cluster that has become the {@link SinkHome}, if any
 * @param stays by the id of that cluster, and of each that the job has been in before
 */
public record Accepted(
    long lossBefore,
    List<Long> producerIds,
    long repeatsBefore,
    long gapsBeforeMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cluster,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Stay> stays) {
  static final Accepted NOTHING = new Accepted(0, List.of(), 0, 0, null, null);
  static final String LOSS = "accept_loss";
  public static final String REPEATS = "accept_repeats";
  static final String GAPS = "accept_gaps";
  static final String CLUSTER = "accept_cluster";

  /**
   * What a job has in one cluster.
   *
   * @param producerIds by era. Another cluster may give the same to others.
   * @param copiedBefore the offset before which the list of batches has a mirror's copies
   */
  record Stay(List<Long> producerIds, long copiedBefore) {}

  /** The sentence that tells how to give an option. */
  public static String how(String purpose, String option, Object value) {
    return "To %s, run 'takt reconnect' with %s=%s in the sink's address."
        .formatted(purpose, option, value);
  }

  /** The sentence that tells how to accept a gap before a record with this timestamp. */
  static String howToGoOnBehind(long timestampMs) {
    return how("go on without them", GAPS, Math.max(System.currentTimeMillis(), timestampMs + 1));
  }

  /** The same for a job that the gap has failed. */
  static String howToResumeBehind(long timestampMs) {
    return howToGoOnBehind(timestampMs) + " Then resume the job.";
  }

  Accepted withLoss(long beforeBatch, long producerId) {
    List<Long> ids = Stream.concat(producerIds.stream(), Stream.of(producerId)).toList();
    return new Accepted(beforeBatch, ids, repeatsBefore, gapsBeforeMs, cluster, stays);
  }

  Accepted withRepeats(long beforeBatch) {
    return new Accepted(lossBefore, producerIds, beforeBatch, gapsBeforeMs, cluster, stays);
  }

  Accepted withGaps(long beforeMs) {
    return new Accepted(lossBefore, producerIds, repeatsBefore, beforeMs, cluster, stays);
  }

  Accepted in(String id, Stay stay) {
    Map<String, Stay> all = new TreeMap<>(requireNonNullElse(stays, Map.of()));
    all.put(id, stay);
    return new Accepted(lossBefore, producerIds, repeatsBefore, gapsBeforeMs, id, all);
  }

  @Nullable Stay stayIn(@Nullable String id) {
    return stays == null || id == null ? null : stays.get(id);
  }
}
