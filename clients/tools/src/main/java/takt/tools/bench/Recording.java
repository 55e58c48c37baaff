package takt.tools.bench;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import takt.client.Batch;
import takt.client.Json;

/**
 * What a reader saw of one run. It is enough to work out every figure and check every answer later,
 * on another machine. All times are Unix times on the cluster's clock.
 *
 * @param setup the cluster and the job's settings, in words
 * @param originMs when batch 0 of a paced job opened
 * @param whole whether the job was meant to run to its end
 * @param shard the rows that this reader took
 * @param batches in the order in which they were seen
 * @param problems what went wrong during the run
 */
public record Recording(
    int version,
    BenchWorkload workload,
    String setup,
    long submittedAtMicros,
    long originMs,
    boolean whole,
    Shard shard,
    List<Seen> batches,
    List<Event> events,
    Usage usage,
    List<String> problems) {
  static final int VERSION = 3;

  /**
   * A committed batch.
   *
   * @param digest of the whole batch, or of the rows in this reader's shard
   * @param seenAtMicros when the reader had it, with its rows unless it read none
   * @param commitSeenAtMicros when the reader learned of its commit; 0 if that was not recorded
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({
    "batch",
    "records",
    "digest",
    "closedAtMs",
    "committedAtMs",
    "seenAtMicros",
    "commitSeenAtMicros"
  })
  public record Seen(
      long batch,
      long records,
      long digest,
      long closedAtMs,
      long committedAtMs,
      long seenAtMicros,
      long commitSeenAtMicros) {
    static Seen of(Batch batch, long digest, long seenAtMicros, long commitSeenAtMicros) {
      return new Seen(
          batch.number(),
          batch.records(),
          digest,
          batch.closedAtMs(),
          batch.committedAtMs(),
          seenAtMicros,
          commitSeenAtMicros);
    }

    boolean isIn(long startMicros, long endMicros) {
      return seenAtMicros >= startMicros && seenAtMicros < endMicros;
    }
  }

  /**
   * A fault, or the end of one.
   *
   * @param kind events of one kind are summed up together
   */
  public record Event(long atMicros, String kind, String detail) {}

  public static Recording read(Path file) throws IOException {
    try {
      JsonNode tree = Json.MAPPER.readTree(Files.readAllBytes(file));
      int version = tree.path("version").asInt();
      if (version == 1) {
        addCommitTimes(tree);
      }
      if (version == 1 || version == 2) {
        ((ObjectNode) tree)
            .put("version", VERSION)
            .set("shard", Json.MAPPER.valueToTree(Shard.ALL));
      } else if (version != VERSION) {
        throw new IOException(
            file
                + " is not a recording of version 1 to "
                + VERSION
                + ", as 'takt bench --record' makes");
      }
      return Json.MAPPER
          .reader(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .treeToValue(tree, Recording.class);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not a whole recording: " + e.getOriginalMessage(), e);
    }
  }

  private static void addCommitTimes(JsonNode tree) {
    for (JsonNode batch : tree.path("batches")) {
      if (batch instanceof ArrayNode fields) {
        fields.add(0);
      }
    }
  }

  public void write(Path file) throws IOException {
    Json.MAPPER.writeValue(file.toFile(), this);
  }

  /** Adds faults that something else injected. */
  Recording with(List<Event> more) {
    List<Event> all = Stream.concat(events.stream(), more.stream()).toList();
    return new Recording(
        version,
        workload,
        setup,
        submittedAtMicros,
        originMs,
        whole,
        shard,
        batches,
        all,
        usage,
        problems);
  }
}
