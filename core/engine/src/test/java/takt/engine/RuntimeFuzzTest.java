package takt.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Timer;
import takt.api.Windows;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.connectors.format.Format;
import takt.runtime.DamagedDataException;
import takt.runtime.JobFailedException;
import takt.runtime.Lane;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.Routing;
import takt.runtime.RowReader;
import takt.runtime.ShuffleBuffer;
import takt.runtime.StageResult;
import takt.runtime.Step;
import takt.testsupport.Fuzzer;

/** Mangles what a job's lanes write, behind the checksums that guard it on disks and links. */
@Timeout(600)
class RuntimeFuzzTest {
  record Sale(String shop, long card, double amount) {}

  record Seen(int times, String last, long[] cards) {}

  /** A lane's first tables and buffers, and a block of rows that are all alike. */
  private static final long FIXED_BYTES = 8 << 20;

  private static final Job KEYED =
      (pipeline, options) -> {
        var seen =
            pipeline
                .source(Sale.class)
                .keyBy(String.class, Sale::shop)
                .map(
                    StateSpec.of("seen", Seen.class),
                    Seen.class,
                    (sale, state, context) -> {
                      Seen old = state.orElse(new Seen(0, "", new long[0]));
                      state.set(new Seen(old.times() + 1, sale.shop(), new long[] {sale.card()}));
                      return old;
                    });
        seen.outputWithOrigin("seen");
        seen.keyBy(Seen::times)
            .map(
                StateSpec.of("sums", Long.class).expiringAfter(Duration.ofHours(1)),
                Long.class,
                (each, state, context) -> {
                  state.set(state.orElse(0L) + 1);
                  return state.orElse(0L);
                })
            .output("sums");
      };

  private static final Job TIMED =
      (pipeline, options) -> {
        var sales =
            pipeline
                .source(Sale.class)
                .watermarks(Sale::card, Duration.ofSeconds(5))
                .keyBy(String.class, Sale::shop);
        var shops = Aggregator.of(String.class, Sale::shop, String::concat);
        Duration second = Duration.ofSeconds(1);
        sales
            .window("sliding", Windows.sliding(second.multipliedBy(2), second), Sale::card)
            .aggregate(Aggregator.count(), Long.class, (shop, window, count) -> count)
            .output("counts");
        sales
            .window("sessions", Windows.sessions(second), Sale::card)
            .aggregate(shops, String.class, (shop, window, all) -> all)
            .output("visits");
        sales
            .process(
                StateSpec.of("alarms", Long.class),
                String.class,
                (sale, state, context) -> {
                  context.set(Timer.atEventTime(sale.card()));
                  context.set(Timer.atClock(sale.card()));
                },
                (timer, state, context) -> context.emit(context.key()))
            .output("rung");
      };

  private static final Job ITERATING =
      (pipeline, options) -> {
        var loop = pipeline.source(Sale.class).iterate("sales", 2, long[].class, new long[2]);
        var sums = loop.records().sum(2, (sale, into) -> into.add(0, sale.shop().length()));
        loop.repeat(3, sums, (model, result, iteration) -> result)
            .output("model", long[].class, model -> model);
      };

  private static final Job LOOKING_UP =
      (pipeline, options) -> {
        var sales = pipeline.source(Sale.class);
        var latest = sales.broadcast("latest", String.class, Sale::shop);
        sales
            .lookUp(latest, Boolean.class, (sale, rows) -> sale.equals(rows.get(sale.shop())))
            .output("is_latest");
      };

  private static final Source SALES =
      new Source() {
        @Override
        public int partitions() {
          return 1;
        }

        @Override
        public boolean paced() {
          return false;
        }

        @Override
        public boolean bounded() {
          return true;
        }

        @Override
        public <T> Decoder<T> decoder(int partition, Class<T> type) {
          return Format.CSV.decoder(type, Set.of());
        }

        @Override
        public SourceReader open(List<Position> from, ReaderContext context) {
          throw new UnsupportedOperationException("the test hands over its records itself");
        }
      };

  private final Fuzzer fuzzer =
      new Fuzzer(Fuzzer.NUMBERS, FIXED_BYTES, DamagedDataException.class, JobFailedException.class);
  private final Program program = Programs.compile(KEYED, Map.of());

  @Test
  void mangledRowsGiveValuesOrDamage() throws IOException {
    try (LocalRun run = newRun(program)) {
      byte[] whole = run.run((partition, into) -> sell(into), false).rows();
      Fuzzer.Decoder read =
          bytes -> {
            for (var row = new RowReader(program.outputs().get(0)).open(bytes); row.next(); ) {
              assertThat(row.values()).isNotEmpty();
            }
          };
      assertThat(fuzzer.refusals(whole, Fuzzer.ROUNDS, read)).isPositive();
    }
  }

  static Stream<Named<Job>> jobs() {
    return Stream.of(
        Named.of("keyed state", KEYED),
        Named.of("windows and timers", TIMED),
        Named.of("a broadcast table", LOOKING_UP),
        Named.of("cached records", ITERATING));
  }

  @ParameterizedTest
  @MethodSource("jobs")
  void aMangledChunkOrCarryWithARightChecksumGivesStateOrDamage(Job job) throws IOException {
    Program program = Programs.compile(job, Map.of());
    LocalRun.Checkpoint saved;
    try (LocalRun run = newRun(program)) {
      run.run((partition, into) -> sell(into), job.equals(ITERATING));
      saved = run.checkpoint();
    }
    assertThat(saved.chunks()).hasSizeGreaterThan(job.equals(KEYED) ? 1 : 0);
    int rounds = Fuzzer.ROUNDS / 4 / saved.chunks().size();
    for (LocalRun.Chunk chunk : saved.chunks()) {
      byte[] body = Arrays.copyOf(chunk.bytes(), chunk.bytes().length - Integer.BYTES);
      Fuzzer.Decoder restore =
          bytes -> goOn(program, saved.carry(), List.of(new LocalRun.Chunk(0, seal(bytes))));
      assertThat(fuzzer.refusals(body, rounds, restore)).isPositive();
    }
    fuzzer.refusals(saved.carry(), rounds, carry -> goOn(program, carry, saved.chunks()));
  }

  /** Restores, adds to every entry, saves again, and ends the input so that all fires. */
  private static void goOn(Program program, byte[] carry, List<LocalRun.Chunk> chunks)
      throws IOException {
    try (LocalRun run = newRun(program)) {
      run.restore(new LocalRun.Checkpoint(0, carry, Map.of(), chunks));
      boolean last = run.run((partition, into) -> sell(into), true).last();
      run.fullCheckpoint();
      if (!last) {
        run.run((partition, into) -> {}, true);
      }
    }
  }

  static Stream<Arguments> shuffleBuffers() {
    return Stream.of(
        Arguments.of(Named.of("keyed records", KEYED), 1),
        Arguments.of(Named.of("rows for a table", LOOKING_UP), 1),
        Arguments.of(Named.of("a table's changes", LOOKING_UP), 2));
  }

  @ParameterizedTest
  @MethodSource("shuffleBuffers")
  void aMangledShuffleBufferGivesRecordsOrDamage(Job job, int stage) throws IOException {
    Program program = Programs.compile(job, Map.of());
    Step step = new Step(0, 100, program.firstCarry(), Map.of());
    List<byte[]> shuffleBuffers;
    try (Lane lane = newLane(program)) {
      StageResult before = runUpTo(stage, lane, step);
      shuffleBuffers =
          before.shuffleBuffers().stream().map(each -> ByteBufUtil.getBytes(each.bytes())).toList();
      release(before);
    }
    assertThat(shuffleBuffers).isNotEmpty();
    for (byte[] whole : shuffleBuffers) {
      Fuzzer.Decoder run =
          bytes -> {
            List<ShuffleBuffer> arriving =
                shuffleBuffers.stream()
                    .map(
                        each ->
                            new ShuffleBuffer(
                                0, Unpooled.wrappedBuffer(each == whole ? bytes : each)))
                    .toList();
            try (Lane lane = newLane(program)) {
              release(runUpTo(stage, lane, step));
              release(lane.run(step, stage, arriving));
            }
          };
      assertThat(fuzzer.refusals(whole, Fuzzer.ROUNDS / 4, run)).isPositive();
    }
  }

  private static StageResult runUpTo(int stage, Lane lane, Step step) throws IOException {
    StageResult result = lane.runFirst(step, sinks -> sell(sinks.apply(0)));
    for (int next = 1; next < stage; next++) {
      StageResult before = result;
      result = lane.run(step, next, before.shuffleBuffers());
      release(before);
    }
    return result;
  }

  private static LocalRun newRun(Program program) {
    return new LocalRun(program, SALES, 100, 1, 1);
  }

  private static Lane newLane(Program program) {
    Lane lane = program.newLane(1, SALES, ByteBufAllocator.DEFAULT);
    lane.assign(BitSet.valueOf(new long[] {1}), new Routing(new int[1], 1), false);
    return lane;
  }

  private static void sell(RecordSink into) {
    for (int offset = 0; offset < 9; offset++) {
      String line = "shop" + "s".repeat(offset % 4 * 3) + "," + offset * 1001 + ",1.5";
      into.accept(offset, line.getBytes(UTF_8), 0, line.length());
    }
  }

  private static void release(StageResult result) {
    result.rows().release();
    result.shuffleBuffers().forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
  }

  private static byte[] seal(byte[] body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    return ByteBuffer.allocate(body.length + Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(body)
        .putInt((int) checksum.getValue())
        .array();
  }
}
