package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.api.StateSpec;
import takt.runtime.Lines.Line;

/** What version 1 wrote must always open, and damaged bytes must never get far. */
class FormatsTest {
  enum Size {
    SHORT,
    LONG
  }

  record Seen(int times, String last) {}

  record Row(String text, Size size, boolean first, float half, Long before, Seen seen) {}

  private static final String[] INPUT = {"ant", "bear", "", "ant", "żubr", "ant"};

  /** Loads rows, and then counts them again in each iteration. */
  private static final Job JOB =
      (pipeline, options) -> {
        var rows =
            pipeline
                .source(Line.class)
                .keyBy(String.class, Line::text)
                .map(
                    StateSpec.of("seen", Seen.class),
                    Row.class,
                    (line, state, context) -> {
                      Seen old = state.get();
                      Seen now = new Seen(old == null ? 1 : old.times() + 1, line.text());
                      state.set(now);
                      Size size = line.text().length() > 3 ? Size.LONG : Size.SHORT;
                      Long before = old == null ? null : (long) old.times();
                      return new Row(line.text(), size, old == null, now.times() / 2f, before, now);
                    });
        rows.outputWithOrigin("rows");
        var loop = rows.iterate("kept", 1, Long.class, 100L);
        var total = loop.records().sum(1, (row, sums) -> sums.add(0, row.seen().times()));
        loop.repeat(9, total, (model, sums, iteration) -> model + sums[0])
            .output("totals", Long.class, model -> model);
      };

  private static final List<List<Object>> ROWS =
      List.of(
          row(0, "ant", "SHORT", 1),
          row(1, "bear", "LONG", 1),
          row(3, "ant", "SHORT", 2),
          row(4, "żubr", "LONG", 1),
          row(5, "ant", "SHORT", 3));

  private final Lines.Run run = new Lines.Run(JOB, 1);

  private static List<Object> row(long offset, String text, String size, long times) {
    String seen = "{\"times\":" + times + ",\"last\":\"" + text + "\"}";
    Long before = times == 1 ? null : times - 1;
    return Arrays.asList(0L, 0L, offset, text, size, times == 1, times / 2.0, before, seen);
  }

  private static Properties golden() throws IOException {
    Properties golden = new Properties();
    try (InputStream in = FormatsTest.class.getResourceAsStream("/runtime-v1.properties")) {
      golden.load(in);
    }
    return golden;
  }

  private static byte[] bytes(String hex) {
    return HexFormat.of().parseHex(hex);
  }

  private List<List<Object>> readRows(byte[] bytes) {
    List<List<Object>> rows = new ArrayList<>();
    for (var reader = new RowReader(run.program.outputs().get(0)).open(bytes); reader.next(); ) {
      rows.add(reader.values());
    }
    return rows;
  }

  @Test
  void rowsOfVersionOneOpen() throws IOException {
    assertThat(readRows(bytes(golden().getProperty("rows")))).isEqualTo(ROWS);
  }

  @Test
  void aCheckpointACarryAndAShapeOfVersionOneOpen() throws IOException {
    Properties golden = golden();
    run.program.checkUpgrade(golden.getProperty("shape"));
    List<LocalRun.Chunk> chunks =
        Arrays.stream(golden.getProperty("chunks").split(" "))
            .map(chunk -> chunk.split(":"))
            .map(parts -> new LocalRun.Chunk(Integer.parseInt(parts[0]), bytes(parts[1])))
            .toList();
    run.local.restore(
        new LocalRun.Checkpoint(1, bytes(golden.getProperty("carry")), Map.of(), chunks));
    assertThat(run.read(run.batch(), "totals")).containsExactly(List.of(116L));

    Lines.Run loading = new Lines.Run(JOB, 2);
    loading.local.restore(new LocalRun.Checkpoint(1, new byte[0], Map.of(), chunks));
    assertThat(loading.read(loading.batch("ant"), "rows"))
        .containsExactly(row(0, "ant", "SHORT", 4));
  }

  @Test
  void digestsThatAReplayIsCheckedAgainstStayTheSame() throws IOException {
    LocalRun.Batch batch = run.batch(INPUT);
    assertThat(batch.inputDigest() + " " + batch.workDigests())
        .isEqualTo(golden().getProperty("digests"));
  }

  @Test
  void theOutputDigestIsAsDocumented() {
    long expected = digest("rejects", List.of(0L, 0L, 2L));
    for (List<Object> row : ROWS) {
      expected += digest("rows", row);
    }
    assertThat(run.batch(INPUT).outputDigest()).isEqualTo(expected);
  }

  private static long digest(String output, List<Object> row) {
    long h = fnv(output);
    for (Object value : row) {
      long v = Long.MIN_VALUE;
      if (value instanceof Long integer) {
        v = integer;
      } else if (value instanceof Double real) {
        v = Double.doubleToLongBits(real);
      } else if (value instanceof Boolean flag) {
        v = flag ? 1 : 0;
      } else if (value != null) {
        v = fnv((String) value);
      }
      h = (h ^ v) * 0x9E3779B97F4A7C15L;
      h ^= h >>> 32;
    }
    return h;
  }

  private static long fnv(String text) {
    long hash = 0xCBF29CE484222325L;
    for (byte next : text.getBytes(UTF_8)) {
      hash = (hash ^ Byte.toUnsignedLong(next)) * 0x100000001B3L;
    }
    return hash;
  }

  /** Tries every truncation and flipped bit. Returns how many opened; the rest must say why not. */
  private static int damage(byte[] intact, Consumer<byte[]> open) {
    int opened = 0;
    for (int i = 1; i < 9 * intact.length; i++) {
      byte[] damaged = Arrays.copyOf(intact, Math.min(i, intact.length));
      if (i >= intact.length) {
        damaged[(i - intact.length) / 8] ^= (byte) (1 << (i % 8));
      }
      try {
        open.accept(damaged);
        opened++;
      } catch (DamagedDataException e) {
        assertThat(e.getMessage()).containsAnyOf("Damaged", "not here");
      }
    }
    return opened;
  }

  @Test
  void damagedRowsAreReportedOrStayInBounds() {
    byte[] rows = run.batch(INPUT).rows();
    assertThat(damage(rows, this::readRows)).isLessThan(8 * rows.length);
    rows[0] = 3;
    assertThatThrownBy(() -> readRows(rows)).hasMessageContaining("version 3 is unknown");
  }

  private Lane newLane() {
    Lane lane = run.program.newLane(16, new Lines(1), ByteBufAllocator.DEFAULT);
    BitSet groups = new BitSet();
    groups.set(0, 16);
    lane.assign(groups, new Routing(new int[16], 1), false);
    return lane;
  }

  private static Lane.Input input(List<String> lines) {
    return sinks -> {
      var sink = sinks.apply(0);
      for (int i = 0; i < lines.size(); i++) {
        byte[] line = lines.get(i).getBytes(UTF_8);
        sink.accept(i, line, 0, line.length);
      }
    };
  }

  @Test
  void discardedRowsHaveTheDigestOfKeptOnes() throws IOException {
    Lane lane = newLane();
    lane.discardRows();
    Step step = new Step(0, 100, new byte[0], Map.of());
    StageResult first = lane.runFirst(step, input(List.of(INPUT)));
    StageResult second = lane.run(step, 1, first.shuffleBuffers());
    first.shuffleBuffers().forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
    second.shuffleBuffers().forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
    assertThat(first.rows().isReadable() || second.rows().isReadable()).isFalse();
    assertThat(first.outputDigest() + second.outputDigest())
        .isEqualTo(run.batch(INPUT).outputDigest());
  }

  @Test
  void noDamagedChunkIsLoaded() {
    run.batch(INPUT);
    Lane lane = newLane();
    for (LocalRun.Chunk chunk : run.local.checkpoint().chunks()) {
      assertThat(damage(chunk.bytes(), b -> lane.restore(chunk.group(), Unpooled.wrappedBuffer(b))))
          .isZero();
    }
  }

  @Test
  void damagedShuffleBuffersAreReportedOrStayInBounds() throws IOException {
    Step step = new Step(0, 100, new byte[0], Map.of());
    for (List<String> lines :
        List.of(List.of("a", "much longer"), List.of("a", "b", "c", "d", "e", "f", "g"))) {
      Lane lane = newLane();
      ShuffleBuffer shuffleBuffer = lane.runFirst(step, input(lines)).shuffleBuffers().get(0);
      byte[] intact = ByteBufUtil.getBytes(shuffleBuffer.bytes());
      shuffleBuffer.bytes().release();
      Consumer<byte[]> open =
          bytes -> {
            var result =
                lane.run(step, 1, List.of(new ShuffleBuffer(0, Unpooled.wrappedBuffer(bytes))));
            result.rows().release();
            result.shuffleBuffers().forEach(made -> made.bytes().release());
          };
      assertThat(damage(intact, open)).isLessThan(8 * intact.length);
    }
  }
}
