package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.runtime.OutputSchema.Column;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

class RowSplitterTest {
  private static final OutputSchema SCHEMA =
      new OutputSchema(
          "out",
          List.of(
              new Column("a", OutputSchema.Type.INTEGER),
              new Column("b", OutputSchema.Type.TEXT),
              new Column("c", OutputSchema.Type.INTEGER)));

  private final Random random = new Random(1);
  private final ColumnPacker packer = new ColumnPacker();
  private final ByteWriter input = new ByteWriter();

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 300})
  void eachSectionHasItsRowsWithTheirPlacesAndColumns(int sections) {
    for (int i = 0; i < 60; i++) {
      addBlock(i >= 10, i / 40, i < 25 ? 2 : 3, 1 + random.nextInt(RowFormat.MAX_ROWS));
    }
    RowSplitter splitter = new RowSplitter(sections);
    Map<Integer, List<String>> dealt = new TreeMap<>();
    RowReader row = RowReader.withPlaces(SCHEMA).open(input.toArray());
    while (row.next()) {
      int section = random.nextInt(sections);
      dealt.computeIfAbsent(section, first -> new ArrayList<>()).add(describe(row));
      splitter.add(section, row);
    }

    Map<Integer, byte[]> made = splitter.finish();

    Map<Integer, List<String>> found = new TreeMap<>();
    made.forEach(
        (section, bytes) -> {
          for (row.open(bytes); row.next(); ) {
            found.computeIfAbsent(section, first -> new ArrayList<>()).add(describe(row));
          }
        });
    assertThat(found).isEqualTo(dealt);
    assertThat(splitter.sizeBytes())
        .isEqualTo(made.values().stream().mapToLong(bytes -> bytes.length).sum());
  }

  @Test
  void rowsOfManySmallBlocksLeaveInOne() {
    IntStream.range(0, 100).forEach(i -> addBlock(true, 0, 3, 5));
    RowSplitter splitter = new RowSplitter(2);
    for (RowReader row = RowReader.withPlaces(SCHEMA).open(input.toArray()); row.next(); ) {
      splitter.add(1, row);
    }

    assertThat(splitter.finish()).containsOnlyKeys(1);
    assertThat(RowBlock.all(splitter.finish().get(1)))
        .extracting(RowBlock::count)
        .containsExactly(500);
  }

  /** Each column of each section is an object, which weighs more than the few values in it. */
  @Test
  void aWideRowInEachOfManySectionsDoesNotWaitUnpacked() {
    int sections = 20_000;
    int columns = 50;
    OutputSchema wide =
        new OutputSchema(
            "out",
            IntStream.range(0, columns)
                .mapToObj(i -> new Column("c" + i, SCHEMA.columns().get(i == 1 ? 1 : 0).type()))
                .toList());
    addBlock(true, 0, columns, 1);
    RowReader row = RowReader.withPlaces(wide).open(input.toArray());
    assertThat(row.next()).isTrue();
    RowSplitter splitter = new RowSplitter(sections);

    IntStream.range(0, sections).forEach(section -> splitter.add(section, row));

    long packedBytes = splitter.sizeBytes();
    assertThat(splitter.finish()).hasSize(sections);
    assertThat(packedBytes).isGreaterThan(splitter.sizeBytes() * 9 / 10);
  }

  private void addBlock(boolean hasPlaces, int part, int columns, int rows) {
    int start = RowFormat.beginBlock(hasPlaces, "out".getBytes(UTF_8), rows, input);
    if (hasPlaces) {
      input.putUnsigned(part);
      input.putByte(7);
      addHidden(numbers(rows, 50));
      addHidden(numbers(rows, 1 << 30));
      long[] lengths = numbers(rows, 2);
      addHidden(lengths, numbers((int) Arrays.stream(lengths).sum(), 9));
    }
    for (int column = 0; column < columns; column++) {
      boolean hasNulls = random.nextBoolean();
      input.putByte(
          (hasNulls ? RowFormat.HAS_NULLS : 0) | (column == 1 ? RowFormat.HAS_DICTIONARY : 0));
      if (hasNulls) {
        packer.pack(numbers(rows, 2), 0, 1, rows, input);
      }
      int texts = Math.min(rows, 20);
      packer.pack(numbers(rows, column == 1 ? texts : 1 << 20), 0, 1, rows, input);
      if (column == 1) {
        input.putUnsigned(texts);
        IntStream.range(0, texts).forEach(i -> input.putText("text " + random.nextInt()));
      }
    }
    RowFormat.endBlock(start, input);
  }

  private void addHidden(long[]... runs) {
    input.putLow(0, Integer.BYTES);
    int start = input.size();
    Arrays.stream(runs).forEach(run -> packer.pack(run, 0, 1, run.length, input));
    input.setInt(start - Integer.BYTES, input.size() - start);
  }

  private long[] numbers(int count, int bound) {
    return random.longs(count, 0, bound).toArray();
  }

  private static String describe(RowReader row) {
    return row.values() + " of " + row.writtenColumns() + " at " + place(row.places(), row.index());
  }

  private static List<Long> place(@Nullable Places places, int row) {
    List<Long> words = new ArrayList<>();
    if (places != null) {
      words.addAll(List.of(places.part(), places.partition(row), places.offset(row)));
      IntStream.range(0, places.pathWords(row)).forEach(i -> words.add(places.pathWord(row, i)));
    }
    return words;
  }
}
