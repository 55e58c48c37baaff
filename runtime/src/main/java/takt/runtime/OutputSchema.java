package takt.runtime;

import java.util.List;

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
}
