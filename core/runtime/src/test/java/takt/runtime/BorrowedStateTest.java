package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.KeyContext;
import takt.api.ListSpec;
import takt.api.ListState;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.Timer;
import takt.runtime.Lines.Line;
import takt.runtime.disk.Lender;
import takt.runtime.disk.MemoryDisk;
import takt.runtime.disk.StateDisk;
import takt.runtime.disk.StateLostException;
import takt.runtime.disk.StateRoom;
import takt.runtime.state.Chunks;
import takt.runtime.state.DropCounts;
import takt.runtime.state.KeyLookup;

/**
 * A lane that keeps being replaced by one that borrows its checkpoint, beside one left in peace.
 */
class BorrowedStateTest implements Lender {
  private static final int GROUPS = 4;
  private static final ListSpec<String> PAST =
      ListSpec.of("past", String.class).expiringAfter(Duration.ofSeconds(15));
  private static final Program PROGRAM =
      Programs.compile(
          Lines.job(
              lines ->
                  lines
                      .keyBy(line -> Long.parseLong(line.text()))
                      .with(PAST)
                      .process(
                          StateSpec.of("sum", Long.class).expiringAfter(Duration.ofSeconds(9)),
                          Long.class,
                          BorrowedStateTest::change,
                          (timer, state, context) -> state.clear())),
          Map.of());

  private record Chunk(int group, long batch, byte[] bytes) {
    ByteBuf buffer() {
      return Unpooled.wrappedBuffer(bytes);
    }
  }

  private final MemoryDisk disk = new MemoryDisk();
  private final Lane calm = newLane(StateRoom.unlimited());
  private final List<List<Long>> digests = new ArrayList<>();
  private final List<Chunk> counted = new ArrayList<>();
  private final List<Chunk> lent = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(1);
  private StateRoom room = StateRoom.of(60_000, disk);
  private Lane lane = newLane(room);
  private int keys = 1000;
  private int records = 40;
  private long batch = -1;
  private long countedBatch = -1;
  private int damagedOneIn = Integer.MAX_VALUE;
  private boolean isOutOfReach;
  private long lentBytes;

  private static void change(Line line, State<Long> state, KeyContext<Long, Long> context) {
    ListState<String> past = state.list(PAST);
    long sum = state.orElse(0L) + line.text().hashCode() + context.clockMs();
    for (String each : past) {
      sum = 31 * sum + each.hashCode();
    }
    SplittableRandom steps = new SplittableRandom(sum);
    for (int left = past.size() == 0 ? steps.nextInt(80) : 1; left > 0; left--) {
      past.add(Long.toString(steps.nextLong()).repeat(steps.nextInt(200) == 0 ? 40 : 1));
    }
    for (int left = steps.nextInt(30) == 0 ? past.size() : Math.min(1, past.size());
        left > 0;
        left--) {
      past.removeFirst();
    }
    if (steps.nextInt(8) == 0) {
      context.set(Timer.atClock(context.clockMs() + steps.nextInt(5000)));
    }
    if (steps.nextBoolean()) {
      state.set(sum);
    }
    context.emit(sum);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyBatchIsAsInACalmRun(long seed) throws IOException {
    random = new SplittableRandom(seed);
    boolean large = seed % 6 == 5;
    keys = large ? 10_000 : 20 + random.nextInt(600);
    records = large ? 300 : 30;
    room = StateRoom.of(keys * (20L + random.nextInt(900)), disk);
    lane = newLane(room);
    damagedOneIn = 300;
    List<Long> bases = new ArrayList<>(List.of(-1L));
    while (batch < (large ? 100 : 200)) {
      runUntil(batch + 1 + random.nextInt(8));
      long since = bases.get(random.nextInt(bases.size()));
      int rewritten = random.nextInt(4) == 0 ? random.nextInt(1 << GROUPS) : 0;
      checkpoint(group -> (rewritten >> group & 1) != 0 ? -1 : since);
      bases.removeIf(base -> rewritten != 0 || since < 0 || base > since);
      bases.add(countedBatch);
      lane.checkpointCounted(countedBatch, bases.get(0));
      disk.isFull = random.nextInt(10) == 0;
      if (random.nextInt(3) == 0) {
        replaceLane();
        replay();
      }
      for (long chunk : lane.borrowedChunks()) {
        if (random.nextInt(5) == 0) {
          assertThat(lane.keepBorrowed(chunk, lent.get((int) chunk).buffer()))
              .isEqualTo(!disk.isFull);
        }
      }
    }
    lane.close();
    assertThat(room.diskBytes() + room.memoryBytes() + disk.sizeBytes()).isZero();
  }

  @Test
  void aNewOwnerReadsOnlyWhatItNeedsAndThenCopiesTheRest() throws IOException {
    runUntil(60);
    checkpoint(group -> -1);
    long loadedBytes = replaceLane();
    assertThat(loadedBytes + lentBytes).isLessThan(sizeBytes(countedBatch) / 50);
    replay();
    for (long chunk : lane.borrowedChunks()) {
      lane.keepBorrowed(chunk, lent.get((int) chunk).buffer());
    }
    assertThat(lane.borrowedChunks()).isEmpty();
    isOutOfReach = true;
    runUntil(batch + 30);
  }

  @Test
  void aChunkThatIsOutOfReachStopsTheLaneAndBlamesNoDisk() throws IOException {
    runUntil(60);
    checkpoint(group -> -1);
    runUntil(batch + 1);
    replaceLane();
    isOutOfReach = true;
    assertThatThrownBy(this::replay)
        .isInstanceOfSatisfying(
            StateLostException.class, lost -> assertThat(lost.isOwnDisksFault()).isFalse());
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, 1 << 30})
  void aDeltaHasOnlyTheNewElementsOfMostLists(long memoryBytes) throws IOException {
    keys = 200;
    lane = newLane(StateRoom.of(memoryBytes, disk));
    runUntil(65);
    long[] wholeBytes = {0};
    for (int group = 0; group < GROUPS; group++) {
      lane.copy(group, 60, (its, bytes) -> wholeBytes[0] += taken(its, 65, bytes).bytes().length);
    }
    lane.beginCheckpoint(65, 60);
    for (boolean done = false; !done; ) {
      done = lane.continueCheckpoint((group, bytes) -> counted.add(taken(group, 65, bytes)));
    }
    assertThat(sizeBytes(65)).isLessThan(wholeBytes[0] / 2);
  }

  @Test
  void aKeyIsFoundInRunsAndTailsAsInColumns() throws IOException {
    keys = 200;
    runUntil(40);
    checkpoint(group -> -1);
    runUntil(batch + 10);
    List<Chunk> whole = new ArrayList<>();
    for (int group = 0; group < GROUPS; group++) {
      calm.copy(group, -1, (its, bytes) -> whole.add(taken(its, batch, bytes)));
    }
    long base = countedBatch;
    checkpoint(group -> base);
    for (int key = 0; key < 30; key++) {
      assertThat(lookUp(key, counted)).isEqualTo(lookUp(key, whole));
    }
  }

  /** A base in columns, a delta in columns and one in runs, both with tails. */
  @Test
  void whatVersionTwoWroteOpens() throws IOException {
    keys = 2;
    records = 1;
    runUntil(30);
    try (InputStream in = requireNonNull(getClass().getResourceAsStream("/chunks-v2.txt"))) {
      for (String line : new String(in.readAllBytes(), UTF_8).lines().toList()) {
        String[] parts = line.split(" ", -1);
        countedBatch = Long.parseLong(parts[1]);
        counted.add(
            new Chunk(Integer.parseInt(parts[0]), countedBatch, HexFormat.of().parseHex(parts[2])));
      }
    }
    replaceLane();
    assertThat(lane.borrowedChunks()).isNotEmpty();
    replay();
  }

  private String lookUp(int key, List<Chunk> chunks) {
    KeyLookup lookup = Programs.lookup(PROGRAM.shape(), DropCounts.NONE, "past", "" + key);
    chunks.stream()
        .filter(chunk -> chunk.group() == lookup.group(GROUPS))
        .forEach(chunk -> lookup.accept(chunk.group(), chunk.buffer()));
    return String.valueOf(lookup.result(countedBatch, 100));
  }

  @Override
  public void read(List<StateDisk.Read> reads) throws IOException {
    for (StateDisk.Read read : reads) {
      read.into().writeBytes(bytesOf(read.file()), (int) read.position(), read.length());
      lentBytes += read.length();
      if (random.nextInt(damagedOneIn) == 0) {
        read.into().setInt(random.nextInt(12), random.nextInt());
      }
    }
  }

  @Override
  public byte[] fetch(long chunk) throws IOException {
    lentBytes += bytesOf(chunk).length;
    return bytesOf(chunk);
  }

  private byte[] bytesOf(long chunk) throws IOException {
    if (isOutOfReach) {
      throw new IOException("out of reach");
    }
    return lent.get((int) chunk).bytes();
  }

  private static Lane newLane(StateRoom in) {
    Lane made = PROGRAM.newLane(GROUPS, new Lines(1), ByteBufAllocator.DEFAULT);
    made.keepIn(in);
    assign(made, false);
    return made;
  }

  private static void assign(Lane to, boolean replaying) {
    BitSet all = new BitSet();
    all.set(0, GROUPS);
    to.assign(all, new Routing(new int[GROUPS], 1), replaying);
  }

  private void runUntil(long last) throws IOException {
    while (batch < last) {
      digests.add(run(calm, ++batch, batch));
      if (random.nextInt(6) == 0) {
        run(lane, batch, ~batch);
        lane.makeRoom();
        lane.undoAfter(batch - 1);
      }
      assertThat(run(lane, batch, batch)).as("batch %d", batch).isEqualTo(digests.get((int) batch));
      calm.committed(batch);
      lane.committed(batch);
    }
  }

  private List<Long> run(Lane on, long number, long inputSeed) throws IOException {
    Step step = new Step(number, 100, PROGRAM.firstCarry(), Map.of());
    SplittableRandom input = new SplittableRandom(inputSeed);
    StageResult read =
        on.runFirst(
            step,
            sinks -> {
              var sink = sinks.apply(0);
              for (int i = 0; i < records; i++) {
                byte[] line =
                    Integer.toString(input.nextInt(1 + input.nextInt(keys))).getBytes(UTF_8);
                sink.accept(number * records + i, line, 0, line.length);
              }
            });
    StageResult keyed = on.run(step, 1, read.shuffleBuffers());
    for (StageResult result : List.of(read, keyed)) {
      result.allShuffleBuffers().forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
      result.rows().release();
    }
    return List.of(keyed.workDigest(), keyed.outputDigest());
  }

  /** Batches go on meanwhile. */
  private void checkpoint(IntToLongFunction since) throws IOException {
    long its = batch;
    counted.removeIf(chunk -> chunk.batch() > since.applyAsLong(chunk.group()));
    lane.beginCheckpoint(its, since);
    do {
      runUntil(batch + random.nextInt(4) / 2);
    } while (!lane.continueCheckpoint((group, bytes) -> counted.add(taken(group, its, bytes))));
    countedBatch = its;
  }

  private static Chunk taken(int group, long batch, ByteBuf bytes) {
    Chunk chunk = new Chunk(group, batch, ByteBufUtil.getBytes(bytes));
    bytes.release();
    return chunk;
  }

  private long sizeBytes(long layer) {
    return counted.stream()
        .filter(chunk -> chunk.batch() == layer)
        .mapToLong(chunk -> chunk.bytes().length)
        .sum();
  }

  /** Returns how many bytes the new one has been given. */
  private long replaceLane() {
    lane.close();
    lane = newLane(room);
    lane.restoresAfter(countedBatch, 100);
    long givenBytes = 0;
    int first = lent.size();
    for (Chunk chunk : counted) {
      if (Chunks.hasRuns(chunk.buffer())) {
        lent.add(chunk);
        continue;
      }
      long[] numbers = LongStream.range(first, lent.size()).toArray();
      List<Chunk> given = new ArrayList<>(lent.subList(first, lent.size()));
      if (numbers.length > 0 && lane.borrow(chunk.group(), chunk.buffer(), this, numbers)) {
        given.clear();
      }
      given.add(chunk);
      for (Chunk each : given) {
        lane.restore(each.group(), each.buffer());
        givenBytes += each.bytes().length;
      }
      first = lent.size();
    }
    return givenBytes;
  }

  private void replay() throws IOException {
    assign(lane, true);
    for (long again = countedBatch + 1; again <= batch; again++) {
      assertThat(run(lane, again, again))
          .as("replay of %d", again)
          .isEqualTo(digests.get((int) again));
    }
    assign(lane, false);
    lane.committed(batch);
  }
}
