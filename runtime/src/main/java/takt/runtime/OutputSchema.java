package takt.runtime;

import java.util.List;
import takt.api.connector.SinkContext;

/**
 * An output's name, and the columns that a reader sees. Stored with the job, so that reading needs
 * no jar.
 */
public record OutputSchema(String name, List<Column> columns) {
  public record Column(String name, Type type) {}

  /** Nested records and arrays are {@code JSON}; enums are {@code TEXT}. */
  public enum Type {
    INTEGER,
    DOUBLE,
    BOOLEAN,
    TEXT,
    JSON
  }

  /** The same, in the types of the connectors' API. */
  public SinkContext.Output forSink() {
    return new SinkContext.Output(
        name,
        columns.stream()
            .map(c -> new SinkContext.Column(c.name(), SinkContext.Type.valueOf(c.type().name())))
            .toList());
  }
}
