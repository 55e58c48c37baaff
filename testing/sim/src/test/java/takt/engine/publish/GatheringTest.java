package takt.engine.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Logs;
import takt.api.connector.Rows;
import takt.api.connector.WholeBatch;
import takt.base.Fence;
import takt.base.Messenger;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.job.SinkRoute;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.worker.host.LogFollowers.Host;
import takt.runtime.OutputSchema;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.rows.RowFormat;
import takt.simworld.SimProcess;
import takt.simworld.Simulation;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/** One owner and its gatherers, with a store and a sink that are as slow as a test wants. */
class GatheringTest {
  private static final int LOGS = 8;

  /** The position that owns log 0. */
  private static final int OWNER = 1;

  private final Simulation sim = new Simulation(1);
  private final List<Throwable> failures = new ArrayList<>();
  private final List<Long> published = new ArrayList<>();
  private Predicate<GatherPlan.Ask> arrives = ask -> true;
  private List<Long> values;
  private byte[] block;
  private int originalBytes;
  private int threads = 1;
  private long fetchMs;
  private long nanosARow;
  private long rowsUntilAThrow = -1;
  private BatchPass.Context owner;
  private Gatherers gatherers;

  @ParameterizedTest
  @CsvSource({"0, 6000, 20000", "6000, 0, 20000", "0, 60000, 90000", "60000, 0, 300000"})
  void blocksThatTakeLongToFetchOrSplitArePublished(long fetch, long splitMs, long limitMs) {
    start(100);
    fetchMs = fetch;
    nanosARow = splitMs * 1_000_000 / values.size();

    publishWithin(limitMs);
  }

  /** A second large block has the gatherer fetch the first anew, and it gets a substitute. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 30_000})
  void aBlockThatIsMadeAgainBetweenTwoInstalmentsIsBegunAgainOnce(int rows) {
    start(rows);
    byte[] original = block;
    arrives =
        ask -> {
          if (ask.from() == 0 || !Arrays.equals(block, original)) {
            return true;
          }
          Collections.reverse(values);
          block = blockOf(values, 1);
          owner.scope().execute(() -> pass(1, step -> {}));
          return false;
        };

    publishWithin(30_000);

    assertThat(failures).singleElement().asString().contains("made again");
  }

  @Test
  void aSinkThatThrowsOnceInALaterInstalmentIsAskedAgain() {
    start(30_000);
    rowsUntilAThrow = 20_000;

    publishWithin(30_000);

    assertThat(failures).hasSize(1);
  }

  @Test
  void aLostRequestIsRepeatedThoughItsGathererAnswersOthers() {
    start(100);
    arrives = ask -> ask.of().batch() > 0 || sim.millis() > 50;
    owner.scope().execute(() -> owner.scope().every(20, () -> pass(sim.millis(), step -> {})));

    publishWithin(1_000);
  }

  @Test
  void aWideRowForEachOfManyLogsTakesLittleMemory() {
    assertThat(allocatedToSplit(20_000) - allocatedToSplit(1))
        .isLessThan(PublishTuning.SPLITS_HELD * PublishTuning.MOST_SPLIT_BYTES);
  }

  @Test
  void threadsShareABlock() {
    threads = 3;
    start(3_000);

    publishWithin(1_000);

    assertThat(failures).isEmpty();
  }

  /** The largest does not fit its parts' room, so its instalment ends within the first. */
  @ParameterizedTest
  @CsvSource({"2, 5, true", "4096, 3, true", "8192, 2, true", "20000, 7, true", "90000, 3, false"})
  void partsJoinToEachRowBeforeTheirEndOnce(int count, int parts, boolean fits) {
    OpenLogs open = open(sim.addMachine("gatherer").start(), LOGS, 1, 256 << 10);
    List<Long> all = new Random(1).longs(count).boxed().toList();
    List<byte[]> blocks =
        List.of(blockOf(all.subList(0, count / 2), 1), blockOf(all.subList(count / 2, count), 1));
    SinkThread thread = open.nextThread();

    SectionDealer.Split split =
        SectionDealer.Part.join(
            IntStream.range(0, parts)
                .mapToObj(i -> thread.dealer(0, new Logs.Spread(0, 1)).splitPart(blocks, i, parts))
                .toList());

    assertThat(split.next() == GatherPlan.END).isEqualTo(fits);
    List<Long> dealt = new ArrayList<>();
    split.sections().forEach(section -> thread.rows.add(section.rows()));
    for (int row = 0; row < thread.rows.table(0).size(); row++) {
      thread.rows.table(0).show(row);
      dealt.add(thread.rows.cursor(0).getLong(0));
    }
    assertThat(dealt.stream().sorted().toList())
        .isEqualTo(all.stream().limit(fits ? count : split.next()).sorted().toList());
    assertThat(LongStream.of(split.counts()).sum()).isEqualTo(dealt.size());
  }

  private long allocatedToSplit(int logs) {
    OpenLogs open = open(sim.addMachine("of" + logs).start(), logs, 50, 256 << 20);
    byte[] rows = blockOf(LongStream.range(0, 20_000).boxed().toList(), 50);
    var meter = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = meter.getCurrentThreadAllocatedBytes();
    SectionDealer.Split split = open.nextThread().split(0, new Logs.Spread(0, 1), List.of(rows), 0);
    long bytes = meter.getCurrentThreadAllocatedBytes() - before;
    assertThat(split.sections()).hasSize(logs);
    return bytes;
  }

  private void publishWithin(long limitMs) {
    owner.scope().execute(() -> pass(0, this::publish));

    assertThat(sim.runUntil(() -> !published.isEmpty(), limitMs))
        .as("published, after %d failures", failures.size())
        .isTrue();
    assertThat(published)
        .isEqualTo(values.stream().filter(v -> Math.floorMod(v, LOGS) == 0).sorted().toList());
  }

  private void publish(PreparedAppend step) {
    for (SizedChunk chunk : step.chunks().get(0)) {
      for (Logs.Entry entry : ((Logs.Loose) chunk.chunk()).entries()) {
        published.add(Long.valueOf(new String(entry.value(), UTF_8)));
      }
    }
  }

  /** Starts again after a failure, as a {@link Publisher} does. */
  private void pass(long batch, Consumer<PreparedAppend> done) {
    Scope run = owner.scope().child();
    Consumer<Throwable> failed =
        cause -> {
          failures.add(cause);
          run.close();
          gatherers.end(batch);
          owner.scope().after(PublishTuning.RESTART_MS, () -> pass(batch, done));
        };
    var context = new BatchPass.Context(run, owner.blocks(), owner.openLogs(), failed);
    var id = new BlockId(1, Fence.NONE, BlockId.Kind.OUTPUT, batch, 0, 0);
    var piece =
        new CommittedBatch.Piece(
            owner.openLogs().usualSpread(batch, 1),
            new BlockRef(id, originalBytes, 0),
            new byte[0]);
    var output = new CommittedBatch(new WholeBatch(batch, batch, 1, 0), List.of(piece), null, 0);
    new BatchPass(context, output, BatchPass.Start.fresh(context, output, null), gatherers, done);
  }

  private void start(int rows) {
    values = new ArrayList<>(new Random(1).longs(rows).boxed().toList());
    block = blockOf(values, 1);
    originalBytes = block.length;
    List<String> workers =
        IntStream.range(0, OWNER + LOGS + 5).mapToObj(i -> "worker" + i).toList();
    for (String worker : workers) {
      SimProcess world = sim.addMachine(worker).start();
      world.loop().execute(() -> startWorker(world, workers, workers.indexOf(worker)));
    }
    sim.runFor(10);
  }

  @SuppressWarnings("unchecked")
  private void startWorker(SimProcess world, List<String> workers, int position) {
    Scope scope = new Scope(world);
    Messenger messenger = new Messenger(world);
    Function<Object[], Object> get =
        args -> {
          Runnable found =
              () -> ((Consumer<ByteBuf>) args[1]).accept(Unpooled.wrappedBuffer(block));
          return (Blocks.Request) scope.after(fetchMs, found)::cancel;
        };
    Blocks blocks = fake(Blocks.class, Map.of("get", get));
    OpenLogs open =
        open(world, LOGS, 1, position == OWNER ? 16 << 20 : PublishTuning.LEAST_SPLIT_BYTES);
    GatherPlan stage = open.stageAmong(workers, position);
    var gatherer =
        new Gatherer(scope, new Host(world, messenger, null, blocks, null), job(), open, stage);
    messenger.on(
        GatherPlan.Ask.class,
        (from, ask) -> {
          if (arrives.test(ask)) {
            gatherer.heard(from, ask);
          }
        });
    if (position == OWNER) {
      owner = new BatchPass.Context(scope, blocks, open, failures::add);
      gatherers = new Gatherers(scope, messenger, () -> stage, 0);
      messenger.on(GatherPlan.Sections.class, (from, sections) -> gatherers.heard(from, sections));
    }
  }

  private OpenLogs open(SimProcess world, int count, int columns, long memoryBytes) {
    Function<Object[], Object> logOf =
        args -> {
          Simulation.spend(nanosARow);
          if (rowsUntilAThrow-- == 0) {
            throw new IllegalStateException("a passing fault");
          }
          return Math.floorMod(((Rows) args[2]).getLong(0), count);
        };
    Function<Object[], Object> encode = args -> new Logs.Entry(null, ((Rows) args[2]).json(), -1);
    Logs logs = fake(Logs.class, Map.of("logOf", logOf, "encode", encode));
    var schema =
        new OutputSchema(
            "out",
            IntStream.range(0, columns)
                .mapToObj(i -> new OutputSchema.Column("c" + i, OutputSchema.Type.INTEGER))
                .toList());
    var route = new SinkRoute(0, new Endpoint.Member("", "sim", "sim:sink", ""), List.of(schema));
    var context = new PublisherContext(route, null, Cursor::new, threads, memoryBytes);
    return new OpenLogs(
        world, job(), context, new OpenLogs.Opened(logs, count, true, ""), count + 1);
  }

  private static JobRecord job() {
    Code code = Code.untried("job", Map.of(), 0);
    return JobRecord.of(
        new JobSpec(1, "job", code, Endpoint.STORE, Endpoint.STORE, Settings.DEFAULT, null),
        new JobRecord.Traits(List.of(), false, true, false, 0, "", Map.of(), true),
        Fence.NONE,
        JobState.RUNNING);
  }

  private static byte[] blockOf(List<Long> values, int columns) {
    long[] all = values.stream().mapToLong(Long::longValue).toArray();
    ByteWriter out = new ByteWriter();
    ColumnPacker packer = new ColumnPacker();
    for (int from = 0; from < all.length; from += RowFormat.MAX_ROWS) {
      int count = Math.min(RowFormat.MAX_ROWS, all.length - from);
      int start = RowFormat.beginBlock(false, "out".getBytes(UTF_8), count, out);
      for (int column = 0; column < columns; column++) {
        out.putByte(0);
        packer.pack(all, from, 1, count, out);
      }
      RowFormat.endBlock(start, out);
    }
    return out.toArray();
  }

  /** Has these methods, and the interface's defaults. */
  private static <T> T fake(Class<T> type, Map<String, Function<Object[], Object>> methods) {
    InvocationHandler handler =
        (self, method, args) ->
            methods.containsKey(method.getName())
                ? methods.get(method.getName()).apply(args)
                : InvocationHandler.invokeDefault(self, method, args);
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static final class Cursor extends RowCursor {
    Cursor(OutputSchema schema) {
      super(schema);
    }

    @Override
    public byte[] json() {
      return Long.toString(row.getLong(0)).getBytes(UTF_8);
    }

    @Override
    public byte[] csv() {
      return json();
    }
  }
}
