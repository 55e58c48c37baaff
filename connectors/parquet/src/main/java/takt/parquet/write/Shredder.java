package takt.parquet.write;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.NumberInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Rows;
import takt.parquet.write.ColumnType.Kind;

/**
 * Splits rows into the values of Parquet's columns, each with its two levels. A row is taken whole
 * before any of it is written, since a later value may not fit. For one thread.
 */
final class Shredder {
  /** The engine has written the JSON, and bounds a row's size. */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  /**
   * A field, over the columns from {@code first} to before {@code end}.
   *
   * @param definition the level of a value that is there
   * @param repetition the level of a further element, if it is a list or a map
   */
  private record Node(
      String name,
      Kind kind,
      List<Node> parts,
      int first,
      int end,
      int definition,
      int repetition) {}

  /** One value of the row that was taken. */
  private static final class Cell {
    int column;
    int repetition;
    int definition;
    long bits;
    @Nullable Binary bytes;
  }

  private final Scalars scalars;
  private final MessageType schema;
  private final List<Node> fields = new ArrayList<>();
  private final List<Node> leaves = new ArrayList<>();
  private ColumnWriter[] writers = {};
  private Cell[] cells = {};
  private int count;

  Shredder(ColumnType table, SinkPin.Precision precision) {
    scalars = new Scalars(precision);
    schema =
        new MessageType(
            table.name(),
            table.parts().stream().map(part -> typeOf(part, Repetition.OPTIONAL)).toList());
    table.parts().forEach(part -> fields.add(nodeOf(part, part.name(), 1, 0)));
  }

  MessageType schema() {
    return schema;
  }

  private Type typeOf(ColumnType column, Repetition repetition) {
    List<Type> parts = new ArrayList<>();
    for (ColumnType part : column.parts()) {
      boolean isKey = column.kind() == Kind.MAP && parts.isEmpty();
      parts.add(typeOf(part, isKey ? Repetition.REQUIRED : Repetition.OPTIONAL));
    }
    return switch (column.kind()) {
      case RECORD -> new GroupType(repetition, column.name(), parts);
      case LIST ->
          Types.buildGroup(repetition)
              .as(LogicalTypeAnnotation.listType())
              .addField(new GroupType(Repetition.REPEATED, "list", parts))
              .named(column.name());
      case MAP ->
          Types.buildGroup(repetition)
              .as(LogicalTypeAnnotation.mapType())
              .addField(new GroupType(Repetition.REPEATED, "key_value", parts))
              .named(column.name());
      default -> scalars.typeOf(column, repetition);
    };
  }

  private Node nodeOf(ColumnType column, String name, int definition, int outerRepetition) {
    int first = leaves.size();
    int repeats = column.kind() == Kind.LIST || column.kind() == Kind.MAP ? 1 : 0;
    int repetition = outerRepetition + repeats;
    List<Node> parts = new ArrayList<>();
    for (ColumnType part : column.parts()) {
      boolean isKey = column.kind() == Kind.MAP && parts.isEmpty();
      parts.add(
          nodeOf(
              part, name + "." + part.name(), definition + repeats + (isKey ? 0 : 1), repetition));
    }
    int end = parts.isEmpty() ? first + 1 : leaves.size();
    Node node = new Node(name, column.kind(), parts, first, end, definition, repetition);
    if (parts.isEmpty()) {
      leaves.add(node);
    }
    return node;
  }

  /** Says where the next rows go. */
  void writeTo(ColumnWriteStore store) {
    List<ColumnDescriptor> columns = schema.getColumns();
    writers = columns.stream().map(store::getColumnWriter).toArray(ColumnWriter[]::new);
  }

  /** Takes the cursor's row in the place of the last. */
  void take(Rows row) throws IOException, MisfitException {
    count = 0;
    int written = row.columns();
    for (int i = 0; i < fields.size(); i++) {
      Node field = fields.get(i);
      if (i >= written || row.isNull(i)) {
        addMissing(field, 0, 0);
        continue;
      }
      switch (field.kind()) {
        case BOOLEAN -> add(field, 0).bits = row.getBoolean(i) ? 1 : 0;
        case BYTE, SHORT, INT, LONG -> add(field, 0).bits = row.getLong(i);
        // A row has a float as the double with the same digits, which rounds back to it.
        case FLOAT, DOUBLE -> add(field, 0).bits = Double.doubleToRawLongBits(row.getDouble(i));
        case TEXT -> add(field, 0).bytes = Binary.fromReusedByteArray(row.getUtf8(i));
        case INSTANT, DECIMAL -> addText(field, 0, row.getText(i));
        default -> {
          try (JsonParser json = JSON.createParser(row.getText(i))) {
            json.nextToken();
            addJson(field, 0, json);
          }
        }
      }
    }
  }

  /** Likewise a row of numbers and texts. */
  void takeValues(Object... values) {
    count = 0;
    for (int i = 0; i < values.length; i++) {
      if (values[i] instanceof Long number) {
        add(fields.get(i), 0).bits = number;
      } else {
        add(fields.get(i), 0).bytes = Binary.fromString(values[i].toString());
      }
    }
  }

  /** Takes the value whose first token is the parser's present one. */
  private void addJson(Node node, int repetition, JsonParser json)
      throws IOException, MisfitException {
    if (json.currentToken() == JsonToken.VALUE_NULL) {
      addMissing(node, repetition, node.definition() - 1);
      return;
    }
    switch (node.kind()) {
      case LIST, MAP -> addEntries(node, repetition, json);
      case RECORD -> {
        for (Node field : node.parts()) {
          json.nextToken();
          json.nextToken();
          addJson(field, repetition, json);
        }
        json.nextToken();
      }
      case BYTES -> {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        while (json.nextToken() != JsonToken.END_ARRAY) {
          bytes.write(json.getIntValue());
        }
        add(node, repetition).bytes = Binary.fromConstantByteArray(bytes.toByteArray());
      }
      default -> addText(node, repetition, json.getText());
    }
  }

  private void addEntries(Node node, int repetition, JsonParser json)
      throws IOException, MisfitException {
    if (json.nextToken().isStructEnd()) {
      addMissing(node, repetition, node.definition());
      return;
    }
    int level = repetition;
    do {
      if (node.kind() == Kind.MAP) {
        addText(node.parts().get(0), level, json.getText());
        json.nextToken();
      }
      addJson(node.parts().get(node.parts().size() - 1), level, json);
      level = node.repetition();
    } while (!json.nextToken().isStructEnd());
  }

  private void addText(Node leaf, int repetition, String text) throws MisfitException {
    Cell cell = add(leaf, repetition);
    switch (leaf.kind()) {
      case BOOLEAN -> cell.bits = Boolean.parseBoolean(text) ? 1 : 0;
      case BYTE, SHORT, INT, LONG -> cell.bits = Long.parseLong(text);
      case FLOAT -> cell.bits = Double.doubleToRawLongBits(NumberInput.parseFloat(text, true));
      case DOUBLE -> cell.bits = Double.doubleToRawLongBits(NumberInput.parseDouble(text, true));
      case INSTANT -> cell.bits = scalars.time(leaf.name(), text);
      case DECIMAL -> cell.bytes = scalars.decimal(leaf.name(), text);
      default -> cell.bytes = Binary.fromString(text);
    }
  }

  private void addMissing(Node node, int repetition, int definition) {
    for (int column = node.first(); column < node.end(); column++) {
      add(leaves.get(column), repetition).definition = definition;
    }
  }

  private Cell add(Node leaf, int repetition) {
    if (count == cells.length) {
      cells = Arrays.copyOf(cells, 2 * count + 16);
      for (int i = count; i < cells.length; i++) {
        cells[i] = new Cell();
      }
    }
    Cell cell = cells[count++];
    cell.column = leaf.first();
    cell.repetition = repetition;
    cell.definition = leaf.definition();
    return cell;
  }

  /** Writes the row that was taken. */
  void write() {
    for (int i = 0; i < count; i++) {
      Cell cell = cells[i];
      Node leaf = leaves.get(cell.column);
      ColumnWriter writer = writers[cell.column];
      int repetition = cell.repetition;
      int definition = cell.definition;
      if (definition < leaf.definition()) {
        writer.writeNull(repetition, definition);
        continue;
      }
      switch (leaf.kind()) {
        case BOOLEAN -> writer.write(cell.bits != 0, repetition, definition);
        case BYTE, SHORT, INT -> writer.write((int) cell.bits, repetition, definition);
        case LONG, INSTANT -> writer.write(cell.bits, repetition, definition);
        case FLOAT ->
            writer.write((float) Double.longBitsToDouble(cell.bits), repetition, definition);
        case DOUBLE -> writer.write(Double.longBitsToDouble(cell.bits), repetition, definition);
        default -> writer.write(cell.bytes, repetition, definition);
      }
    }
  }
}
