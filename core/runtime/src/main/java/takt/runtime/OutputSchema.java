package takt.runtime;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import takt.api.connector.SinkContext;

/**
 * An output's name, and the columns that a reader sees. Stored with the job, so that reading needs
 * no jar.
 */
public record OutputSchema(String name, List<Column> columns) {
  /** The text columns that a sink gets beside a row. No Java name begins like these. */
  public static final String KEY = "@key";

  public static final String HEADERS = "@headers";

  public record Column(String name, Type type) {}

  /** Nested records and arrays are {@code JSON}; enums are {@code TEXT}. */
  public enum Type {
    INTEGER,
    DOUBLE,
    BOOLEAN,
    TEXT,
    JSON
  }

  /** Of two revisions of one output, the one that has all the other's columns, and then its own. */
  public OutputSchema widest(OutputSchema other) {
    int common = Math.min(columns.size(), other.columns.size());
    if (!columns.subList(0, common).equals(other.columns.subList(0, common))) {
      throw new IllegalArgumentException(
          "Output '%s' has had the columns %s, and can only gain others after those; add a new output instead"
              .formatted(
                  name,
                  other.columns.stream().map(column -> column.name + " " + column.type).toList()));
    }
    return common == other.columns.size() ? this : other;
  }

  /** A job's outputs for its readers, who can still ask for what earlier revisions wrote. */
  public static List<OutputSchema> afterUpgrade(List<OutputSchema> before, List<OutputSchema> now) {
    Map<String, OutputSchema> byName = new LinkedHashMap<>();
    now.subList(0, now.size() - 1).forEach(output -> byName.put(output.name, output));
    before.forEach(output -> byName.merge(output.name, output, OutputSchema::widest));
    return List.copyOf(byName.values());
  }

  /** The column's place, or -1. */
  public int indexOf(String column) {
    return columns.stream().map(Column::name).toList().indexOf(column);
  }

  /** The places of all columns but {@link #KEY} and {@link #HEADERS}. */
  public int[] valueColumns() {
    int key = indexOf(KEY);
    int headers = indexOf(HEADERS);
    return IntStream.range(0, columns.size()).filter(i -> i != key && i != headers).toArray();
  }

  /** The {@link #valueColumns}, in the types of the connectors' API. */
  public SinkContext.Output forSink() {
    return new SinkContext.Output(
        name,
        IntStream.of(valueColumns())
            .mapToObj(columns::get)
            .map(c -> new SinkContext.Column(c.name(), SinkContext.Type.valueOf(c.type().name())))
            .toList(),
        indexOf(KEY) >= 0);
  }
}
