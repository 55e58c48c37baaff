package takt.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import takt.engine.pick.RecordId;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;
import takt.runtime.rows.Places;

/**
 * Writes the rows of records as the JSON of their {@link Decision}s. The text depends neither on
 * the blocks that the rows came in, nor on columns that a later upgrade has added. For one thread.
 */
final class DecisionTexts {
  /** A row's text is held by itself, in a builder that doubles, and in the decision. */
  private static final long COPIES = 4;

  private static final int ROW_BYTES = 128;

  private record Row(int output, long[] path, String json) {
    static final Comparator<Row> ORDER =
        Comparator.comparingInt(Row::output).thenComparing(Row::path, Arrays::compare);
  }

  private record Shape(int output, int columns) {}

  private final List<OutputSchema> outputs;
  private final List<String> quotedNames;
  private final List<RowReader> readers;
  private final Map<Shape, JsonText> writers = new HashMap<>();

  DecisionTexts(List<OutputSchema> all) {
    outputs = all.stream().sorted(Comparator.comparing(OutputSchema::name)).toList();
    quotedNames = outputs.stream().map(output -> Json.text(output.name())).toList();
    readers = outputs.stream().map(RowReader::withPlaces).toList();
  }

  /**
   * Gives each record's text, whether or not the blocks have rows of it. It gives none if it runs
   * out of room.
   */
  void write(
      List<RecordId> records, byte[] blocks, Room.Part room, BiConsumer<RecordId, String> texts) {
    Map<RecordId, List<Row>> rows = new LinkedHashMap<>();
    records.forEach(record -> rows.put(record, new ArrayList<>(2)));
    for (int output = 0; output < outputs.size(); output++) {
      RowReader reader = readers.get(output).open(blocks);
      while (reader.next()) {
        Places places = Objects.requireNonNull(reader.places());
        int at = reader.index();
        long[] path = new long[places.pathWords(at)];
        Arrays.setAll(path, word -> places.pathWord(at, word));
        JsonText writer =
            writers.computeIfAbsent(new Shape(output, reader.writtenColumns()), this::writerOf);
        byte[] json = writer.add(reader).take();
        room.reserve(ROW_BYTES + COPIES * json.length);
        Objects.requireNonNull(
                rows.get(new RecordId((int) places.partition(at), places.offset(at))))
            .add(new Row(output, path, new String(json, UTF_8)));
      }
    }
    Map<RecordId, String> whole = new LinkedHashMap<>();
    rows.forEach((record, its) -> whole.put(record, text(its)));
    rows.clear();
    room.close(); // Whoever keeps a text reserves it anew.
    whole.forEach(texts);
  }

  private JsonText writerOf(Shape shape) {
    OutputSchema output = outputs.get(shape.output);
    return new JsonText(
        new OutputSchema(output.name(), output.columns().subList(0, shape.columns)));
  }

  private String text(List<Row> rows) {
    rows.sort(Row.ORDER);
    StringBuilder text = new StringBuilder(256).append('{');
    for (int output = 0, next = 0; output < outputs.size(); output++) {
      text.append(output == 0 ? "" : ",").append(quotedNames.get(output)).append(":[");
      for (int first = next; next < rows.size() && rows.get(next).output == output; next++) {
        text.append(next == first ? "" : ",").append(rows.get(next).json);
      }
      text.append(']');
    }
    return text.append('}').toString();
  }
}
