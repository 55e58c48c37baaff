package takt.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import takt.runtime.rows.Output;

/**
 * What a job has committed for one record.
 *
 * @param partition the record's, as the job's rows number it
 * @param json an object that has the list of the record's rows under each output's name
 */
public record Decision(long batch, int partition, long offset, String json) {
  public static final String BATCH_HEADER = "Takt-Batch";
  public static final String PARTITION_HEADER = "Takt-Partition";
  public static final String OFFSET_HEADER = "Takt-Offset";

  /** The record's rows of an output, in the order in which the job emitted them. */
  public List<JsonNode> rows(String output) {
    JsonNode all = LeaderLink.parse(json, JsonNode.class);
    if (!all.has(output)) {
      throw new NotFoundException("the job has no output '" + output + "'");
    }
    List<JsonNode> rows = new ArrayList<>();
    all.get(output).forEach(rows::add);
    return rows;
  }

  /** Why the job rejected the record, if it did. */
  public Optional<String> rejection() {
    return rows(Output.REJECTS).stream().map(row -> row.path("reason").asText()).findFirst();
  }
}
