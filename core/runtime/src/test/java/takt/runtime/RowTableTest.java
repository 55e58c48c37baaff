package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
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

class RowTableTest {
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

  private final RowReader view = RowReader.withPlaces(SCHEMA);
  private final RowTable table = new RowTable(SCHEMA, view);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 300})
  void eachSectionHasItsRowsWithTheirPlacesAndColumns(int sections) {
    for (int i = 0; i < 60; i++) {
      addBlock(i >= 10, i / 40, i < 25 ? 2 : 3, 1 + random.nextInt(RowFormat.MAX_ROWS));
    }
    List<String> all = describeAll(input.toArray());
    fill();
    Map<Integer, List<Integer>> dealt = new TreeMap<>();
    List<String> shown = new ArrayList<>();
    for (int row = 0; row < table.size(); row++) {
      table.show(row);
      shown.add(describe(view));
      dealt.computeIfAbsent(random.nextInt(sections), first -> new ArrayList<>()).add(row);
    }

    assertThat(shown).isEqualTo(all);
    for (List<Integer> rows : dealt.values()) {
      assertThat(describeAll(written(rows.stream().mapToInt(row -> row))))
          .isEqualTo(rows.stream().map(all::get).toList());
    }
  }

  @Test
  void rowsOfManySmallBlocksLeaveInOneAndNothingStaysOfEarlierOnes() {
    for (int round = 0; round < 3; round++) {
      input.clear();
      IntStream.range(0, 100).forEach(i -> addBlock(true, 0, 3, 5));
      fill();

      byte[] bytes = written(IntStream.range(0, table.size()));

      assertThat(RowBlock.all(bytes)).extracting(RowBlock::count).containsExactly(500);
      assertThat(describeAll(bytes)).isEqualTo(describeAll(input.toArray()));
      assertThat(table.weight()).isEqualTo(IntStream.range(0, 500).mapToLong(table::weight).sum());
    }
  }

  @Test
  void onlyWholeBlocksAreSkipped() {
    IntStream.range(0, 10).forEach(i -> addBlock(true, 0, 3, 5));
    table.open(input.toArray());

    assertThat(table.skip(23)).isEqualTo(20);
    assertThat(table.addBlock()).isTrue();
    table.show(0);
    assertThat(describe(view)).isEqualTo(describeAll(input.toArray()).get(20));
  }

  @Test
  void aLargeBlockIsNotKeptOnceItsRowsAreDropped() {
    int start = RowFormat.beginBlock(false, view.outputName(), 1, input);
    for (int flags : new int[] {0, RowFormat.HAS_DICTIONARY}) {
      input.putByte(flags);
      ColumnPacker.packCopies(0, 1, input);
    }
    input.putUnsigned(1);
    input.putBytes(new byte[2 << 20]);
    RowFormat.endBlock(start, input);
    fill();
    table.show(0);
    var text = new WeakReference<>(view.getUtf8(1));

    table.clear();
    System.gc();

    assertThat(text.refersTo(null)).isTrue();
  }

  private void fill() {
    table.clear();
    table.open(input.toArray());
    while (table.addBlock()) {
      assertThat(table.size()).isPositive();
    }
  }

  private byte[] written(IntStream rows) {
    int[] all = rows.toArray();
    ByteWriter out = new ByteWriter();
    table.write(all, 0, all.length, out);
    return out.toArray();
  }

  private static List<String> describeAll(byte[] blocks) {
    List<String> all = new ArrayList<>();
    for (RowReader row = RowReader.withPlaces(SCHEMA).open(blocks); row.next(); ) {
      all.add(describe(row));
    }
    return all;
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
