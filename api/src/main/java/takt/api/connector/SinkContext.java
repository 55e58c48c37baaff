package takt.api.connector;

import java.util.List;

/**
 * What a sink knows of the job that fills it.
 *
 * @param jobName followed by a dot and the output's name, if this sink is that output's own
 * @param jobId unique to one submission and each of its sinks, unlike the name. A job that starts
 *     from an export has the id of the exported job, and so finds that job's progress if it fills
 *     the same sink.
 * @param outputs those that go to this sink, in the order of their definition, then {@code rejects}
 * @param writer above zero, and unlike that of any other job, on any cluster and from any export. A
 *     sink that is no {@link LogSink} gets a new one each time it is opened, so that a copy of the
 *     cluster has others too. See {@link ShardWriter#lastWriter}.
 */
public record SinkContext(String jobName, long jobId, List<Output> outputs, long writer) {
  /** For a job that starts from no export. */
  public SinkContext(String jobName, long jobId, List<Output> outputs) {
    this(jobName, jobId, outputs, jobId);
  }

  /**
   * One of the job's outputs.
   *
   * @param columns those that {@code takt read} shows, but for {@code @key} and {@code @headers}
   * @param hasKeys whether its rows can have a {@link Rows#key}
   */
  public record Output(String name, List<Column> columns, boolean hasKeys) {
    public Output(String name, List<Column> columns) {
      this(name, columns, false);
    }

    /** Whether the rows start with their batch, partition and offset. */
    public boolean hasOrigin() {
      return columns.size() >= 3
          && columns
              .subList(0, 3)
              .equals(
                  List.of(
                      new Column("batch", Type.INTEGER),
                      new Column("partition", Type.INTEGER),
                      new Column("offset", Type.INTEGER)));
    }
  }

  public record Column(String name, Type type) {}

  /** Nested records and arrays are {@code JSON}; enums are {@code TEXT}. */
  public enum Type {
    INTEGER,
    DOUBLE,
    BOOLEAN,
    TEXT,
    JSON
  }
}
