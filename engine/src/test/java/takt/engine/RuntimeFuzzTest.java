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
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.Job;
import takt.api.StateSpec;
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
import takt.runtime.Parcel;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.runtime.Routing;
import takt.runtime.RowReader;
import takt.runtime.StageResult;
import takt.runtime.Step;

/** Mangles what a job's lanes write, behind the checksums that guard it on disks and links. */
@Timeout(600)
class RuntimeFuzzTest {
  record Sale(String shop, long card, double amount) {}

  record Seen(int times, String last, long[] cards) {}

  /** A lane's first tables and buffers, and a block of rows that are all alike. */
  private static final long FIXED_BYTES = 8 << 20;

  private static final Job JOB =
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
  private final Program program = Programs.compile(JOB, Map.of());

  @Test
  void mangledRowsGiveValuesOrDamage() throws IOException {
    try (LocalRun run = newRun()) {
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

  @Test
  void aMangledChunkWithARightChecksumGivesStateOrDamage() throws IOException {
    List<LocalRun.Chunk> chunks;
    try (LocalRun run = newRun()) {
      run.run((partition, into) -> sell(into), false);
      chunks = run.checkpoint().chunks();
    }
    assertThat(chunks).hasSizeGreaterThan(1);
    for (LocalRun.Chunk chunk : chunks) {
      Fuzzer.Decoder restoreAndGoOn =
          body -> {
            try (LocalRun run = newRun()) {
              var sealed = List.of(new LocalRun.Chunk(chunk.group(), seal(body)));
              run.restore(new LocalRun.Checkpoint(0, program.firstCarry(), Map.of(), sealed));
              run.run((partition, into) -> sell(into), false);
            }
          };
      byte[] body = Arrays.copyOf(chunk.bytes(), chunk.bytes().length - Integer.BYTES);
      assertThat(fuzzer.refusals(body, Fuzzer.ROUNDS / 8, restoreAndGoOn)).isPositive();
    }
  }

  @Test
  void aMangledParcelGivesRecordsOrDamage() throws IOException {
    Step step = new Step(0, 100, program.firstCarry(), Map.of());
    byte[] whole;
    try (Lane lane = newLane()) {
      StageResult first = lane.runFirst(step, sinks -> sell(sinks.apply(0)));
      whole = ByteBufUtil.getBytes(first.parcels().get(0).bytes());
      release(first);
    }
    Fuzzer.Decoder run =
        bytes -> {
          try (Lane lane = newLane()) {
            release(lane.runFirst(step, sinks -> {}));
            release(lane.run(step, 1, List.of(new Parcel(0, Unpooled.wrappedBuffer(bytes)))));
          }
        };
    assertThat(fuzzer.refusals(whole, Fuzzer.ROUNDS / 4, run)).isPositive();
  }

  private LocalRun newRun() {
    return new LocalRun(program, SALES, 100, 1, 1);
  }

  private Lane newLane() {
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
    result.parcels().forEach(parcel -> parcel.bytes().release());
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
