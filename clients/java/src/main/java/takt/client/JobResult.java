package takt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobState;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/**
 * The row that an iterative job wrote about its last model, as another job's parameter.
 *
 * @param output needed only if the job has several
 * @param column gives this column's value, in place of an object of all columns
 * @param asFile whether the parameter is a file parameter, which then gets the JSON as its file
 */
public record JobResult(
    String job, @Nullable String output, @Nullable String column, boolean asFile) {
  /** What a value takes in a tree of JSON. */
  private static final int NODE_BYTES = 64;

  /** Sets a job's parameter to it, and gives the first batch that has the value. */
  public long setAs(TaktClient client, String name, String parameter) throws IOException {
    String json = json(client);
    return asFile
        ? client.setFile(name, parameter, json.getBytes(UTF_8))
        : client.setParameter(name, parameter, json);
  }

  public String json(TaktClient client) throws IOException {
    return json(client, Room.UNBOUNDED);
  }

  public String json(TaktClient client, Room room) throws IOException {
    ObjectNode row = row(client, room);
    JsonNode value = column == null ? row : row.get(column);
    if (value == null) {
      List<String> columns = row.properties().stream().map(each -> each.getKey()).toList();
      throw new TaktException(
          "the result of job '%s' has no column '%s', but %s".formatted(job, column, columns));
    }
    return Json.text(value);
  }

  private ObjectNode row(TaktClient client, Room room) throws IOException {
    JobStatus status = client.job(job);
    if (!status.iterates() || status.state() != JobState.FINISHED || status.committedBatch() < 0) {
      throw new TaktException(
          "job '%s' is %s; a result comes from an iterative job that has finished an iteration or more"
              .formatted(job, status.iterates() ? status.stateName() : "not iterative"));
    }
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    int[] count = {0};
    try (JobReader reader =
        client.read(
            client.catalog().jobOrThrow(job), Reading.from(status.committedBatch()), room)) {
      OutputSchema schema = reader.narrowTo(output == null ? onlyOutput(status) : output);
      RowWriter rows = new ReservedRows(schema, new JsonRows(schema, text), room);
      while (reader.next() != null) {
        reader.forEachRow(
            new RowReader(schema),
            row -> {
              if (count[0]++ == 0) {
                rows.write(row);
              }
            });
      }
      rows.flush();
    }
    if (count[0] != 1) {
      throw new TaktException(
          "the last iteration of job '%s' wrote %d rows to that output; name the one that has its model"
              .formatted(job, count[0]));
    }
    byte[] json = text.toByteArray();
    long nodes = IntStream.range(0, json.length).filter(i -> ",:[{".indexOf(json[i]) >= 0).count();
    room.reserve(2L * json.length + NODE_BYTES * nodes);
    return (ObjectNode) Json.MAPPER.readTree(json);
  }

  private String onlyOutput(JobStatus status) {
    List<String> names = status.outputs().stream().filter(name -> !name.equals("rejects")).toList();
    if (names.size() != 1) {
      throw new TaktException(
          "job '%s' has the outputs %s; name the one that has its model".formatted(job, names));
    }
    return names.get(0);
  }
}
