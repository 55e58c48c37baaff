package takt.engine.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import takt.api.connector.Logs;
import takt.api.connector.Rows;
import takt.api.connector.WholeBatch;
import takt.engine.publish.PreparedAppend.Rest;
import takt.runtime.OutputSchema;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.Places;
import takt.runtime.rows.RowFormat;

/** Holds the sort on columns, its pages and its passes to a plain sort of objects. */
class LargeBatchTest {
  private static final List<OutputSchema> OUTPUTS =
      List.of(schema("shown", "batch", "partition", "offset", "value"), schema("plain", "a", "b"));

  private record Plain(RowOrder rank, String text) {}

  private final Random random = new Random(3);
  private final ColumnPacker packer = new ColumnPacker();
  private final LogRows rows = new LogRows(OUTPUTS, Cursor::new, new TextLogs());

  /** With few values, thousands of rows have one content, and many have one place. */
  @ParameterizedTest
  @CsvSource({
    "true, 12, 20000",
    "true, 4611686018427387904, 100000",
    "true, 3, 100000000",
    "true, 100000, 100000000",
    "false, 1, 3000",
    "false, 4, 10000",
    "false, 1000, 100000000"
  })
  void allRowsComeOnceInOrderWithinTheMemory(boolean hasPlaces, long bound, long memoryBytes) {
    List<byte[]> sections = Stream.generate(() -> section(hasPlaces, bound)).limit(24).toList();
    List<String> found = new ArrayList<>();

    Rest rest = null;
    do {
      LargeBatch pass = new LargeBatch(7, memoryBytes, (Rest.After) rest);
      // Sections come in another order each time.
      for (int i : random.ints(0, sections.size()).distinct().limit(sections.size()).toArray()) {
        pass.add(rows, i % 3, List.of(sections.get(i)));
        assertThat(pass.sizeBytes()).isLessThanOrEqualTo(memoryBytes);
      }
      do {
        BatchEncoder.Encoded step = pass.step(rows, new long[0]);
        List<String> texts = textsOf(step);
        assertThat(texts.size() * 128L).isBetween(1L, memoryBytes);
        found.addAll(texts);
        rest = step.rest();
      } while (rest instanceof Rest.Sorted);
    } while (rest != null);

    assertThat(found).isEqualTo(sortedPlainly(sections));
  }

  @Test
  void onePassIsEnoughOnlyIfPagesAreFiled() {
    List<byte[]> sections = Stream.generate(() -> section(true, 1L << 62)).limit(24).toList();

    assertThat(onePass(sections, true)).isEqualTo(sortedPlainly(sections));
    assertThat(onePass(sections, false)).hasSizeLessThan(sortedPlainly(sections).size() / 2);
  }

  private List<String> onePass(List<byte[]> sections, boolean files) {
    long memoryBytes = 200_000;
    Map<RowPage, byte[]> disk = new HashMap<>();
    LargeBatch pass = new LargeBatch(7, memoryBytes, null);
    for (int i = 0; i < sections.size(); i++) {
      for (RowPage page : pass.add(rows, Map.of(i % 3, List.of(sections.get(i))))) {
        disk.put(page, page.rows);
        page.filed = files ? new PageFile.Place(0, 0) : null;
      }
      assertThat(pass.sizeBytes()).isLessThanOrEqualTo(memoryBytes);
    }
    List<String> found = new ArrayList<>();
    BatchEncoder.Encoded step;
    do {
      pass.wanted().forEach(page -> page.rows = disk.get(page));
      step = pass.step(rows, new long[0]);
      found.addAll(textsOf(step));
    } while (step.rest() instanceof Rest.Sorted);
    return found;
  }

  private static List<String> textsOf(BatchEncoder.Encoded step) {
    List<String> texts = new ArrayList<>();
    for (var log : step.chunks().entrySet()) {
      for (SizedChunk chunk : log.getValue()) {
        for (Logs.Entry entry : ((Logs.Loose) chunk.chunk()).entries()) {
          texts.add(log.getKey() + new String(entry.value(), UTF_8));
        }
      }
    }
    return texts;
  }

  private static List<String> sortedPlainly(List<byte[]> sections) {
    List<Plain> all = new ArrayList<>();
    for (int i = 0; i < sections.size(); i++) {
      for (int output = 0; output < OUTPUTS.size(); output++) {
        for (RowCursor at = new Cursor(OUTPUTS.get(output)).open(sections.get(i)); at.next(); ) {
          Places places = at.row.places();
          RowOrder rank =
              places == null
                  ? RowOrder.byContent(i % 3, OUTPUTS.get(output).forSink(), at)
                  : RowOrder.byPlace(i % 3, output, places, at.row.index());
          all.add(new Plain(rank, i % 3 + new String(at.json(), UTF_8)));
        }
      }
    }
    all.sort(Comparator.comparing(Plain::rank).thenComparing(Plain::text));
    return all.stream().map(Plain::text).toList();
  }

  private byte[] section(boolean hasPlaces, long bound) {
    ByteWriter out = new ByteWriter();
    for (int block = 0; block < 4; block++) {
      OutputSchema output = OUTPUTS.get(random.nextInt(2));
      int count = 1 + random.nextInt(300);
      int start = RowFormat.beginBlock(hasPlaces, output.name().getBytes(UTF_8), count, out);
      if (hasPlaces) {
        out.putUnsigned(random.nextInt(2));
        out.putByte(7);
        long[] lengths = random.longs(count, 0, 2).toArray();
        hide(out, numbers(count, bound));
        hide(out, numbers(count, bound));
        hide(out, lengths, numbers(Arrays.stream(lengths).sum(), bound));
      }
      for (int column = 0; column < output.columns().size(); column++) {
        out.putByte(0);
        packer.pack(numbers(count, bound), 0, 1, count, out);
      }
      RowFormat.endBlock(start, out);
    }
    return out.toArray();
  }

  private void hide(ByteWriter out, long[]... runs) {
    out.putLow(0, Integer.BYTES);
    int start = out.size();
    Arrays.stream(runs).forEach(run -> packer.pack(run, 0, 1, run.length, out));
    out.setInt(start - Integer.BYTES, out.size() - start);
  }

  private long[] numbers(long count, long bound) {
    return random.longs(count, -bound, bound).map(number -> 2 * number).toArray();
  }

  private static OutputSchema schema(String name, String... columns) {
    return new OutputSchema(
        name,
        Stream.of(columns)
            .map(c -> new OutputSchema.Column(c, OutputSchema.Type.INTEGER))
            .toList());
  }

  private static final class Cursor extends RowCursor {
    Cursor(OutputSchema schema) {
      super(schema);
    }

    @Override
    public byte[] json() {
      return row.values().toString().getBytes(UTF_8);
    }

    @Override
    public byte[] csv() {
      return json();
    }
  }

  /** Only encodes. */
  private static final class TextLogs implements Logs {
    @Override
    public Entry encode(long batch, int output, Rows row) {
      return new Entry(null, row.json(), batch);
    }

    @Override
    public Entry encode(WholeBatch batch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int width() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int logOf(int output, Rows row, Spread spread, long hash) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Tip> find(int log, Tip known) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<CompletableFuture<Tip>> append(List<Append> appends, long timeMs) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}
