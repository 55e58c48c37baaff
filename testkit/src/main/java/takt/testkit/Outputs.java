package takt.testkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.runtime.LocalRun;
import takt.runtime.OutputSchema;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.rows.Output;

/** The rows that a test has not taken yet. */
final class Outputs {
  private final Codecs codecs = new Codecs();
  private final Map<String, List<List<@Nullable Object>>> rowsByOutput = new HashMap<>();

  void add(List<OutputSchema> outputs, LocalRun.Batch batch) {
    for (OutputSchema output : outputs) {
      List<List<@Nullable Object>> rows = batch.read(output);
      rows.sort(Outputs::compare);
      rowsOf(output.name()).addAll(rows);
    }
  }

  private List<List<@Nullable Object>> rowsOf(String output) {
    return rowsByOutput.computeIfAbsent(output, name -> new ArrayList<>());
  }

  /** A column's values are all of one comparable class, or null. */
  @SuppressWarnings("unchecked")
  private static int compare(List<@Nullable Object> left, List<@Nullable Object> right) {
    int order = 0;
    for (int column = 0; order == 0 && column < left.size(); column++) {
      Object a = left.get(column);
      Object b = right.get(column);
      order =
          a == null || b == null
              ? Boolean.compare(a != null, b != null)
              : ((Comparable<Object>) a).compareTo(b);
    }
    return order;
  }

  <R> List<R> take(List<OutputSchema> outputs, String name, Class<R> type) {
    List<String> names = outputs.stream().map(OutputSchema::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("The job has no output '" + name + "'; it has " + names);
    }
    OutputSchema output = outputs.get(names.indexOf(name));
    Codec codec = codecs.of(type);
    List<R> taken = new ArrayList<>();
    for (List<@Nullable Object> row : rowsOf(name)) {
      Words words = new Words();
      Trees.fromTree(name, codec.type, pick(output, row, codec.type), words);
      @SuppressWarnings("unchecked") // A primitive's class cannot cast its box.
      R value = (R) codec.read(words);
      taken.add(value);
    }
    rowsOf(name).clear();
    return taken;
  }

  private static @Nullable Object pick(OutputSchema output, List<@Nullable Object> row, Type type) {
    if (!(type instanceof Type.Struct struct)) {
      return column(output, row, "value");
    }
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    struct
        .fields()
        .forEach(field -> fields.put(field.name(), column(output, row, Output.columnOf(field))));
    return fields;
  }

  private static @Nullable Object column(
      OutputSchema output, List<@Nullable Object> row, String name) {
    List<String> names = output.columns().stream().map(OutputSchema.Column::name).toList();
    int index = names.indexOf(name);
    if (index < 0) {
      throw new IllegalArgumentException(
          "Output '%s' has no column '%s'; it has %s".formatted(output.name(), name, names));
    }
    if (index >= row.size()) {
      // An upgrade has added the column since.
      return null;
    }
    boolean json = output.columns().get(index).type() == OutputSchema.Type.JSON;
    return json && row.get(index) instanceof String text ? Trees.parse(text) : row.get(index);
  }
}
