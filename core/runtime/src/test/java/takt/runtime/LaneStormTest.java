package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.runtime.disk.MemoryDisk;
import takt.runtime.disk.StateRoom;

/**
 * Drives lanes as the engine does, in a seeded random order: overlapping batches, checkpoints in
 * slices, undo, moves, and rebuilding from a checkpoint and kept shuffle buffers.
 */
class LaneStormTest {
  private static final int BATCHES = 50;
  private static final int STAGES = 3;
  private static final int WINDOW = 4;

  private record Chunk(int group, ByteBuf bytes, long batch) {}

  /** A batch, as far as it has run. */
  private static final class Flight {
    final List<List<ShuffleBuffer>> shuffleBuffersAfter = new ArrayList<>();
    final List<Long> workDigests = new ArrayList<>();
    final List<String> rows = new ArrayList<>();
    long inputDigest;
    long outputDigest;

    void release() {
      shuffleBuffersAfter.forEach(
          shuffleBuffers ->
              shuffleBuffers.forEach(shuffleBuffer -> shuffleBuffer.bytes().release()));
    }
  }

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final List<Lane> lanes = new ArrayList<>();
  private final TreeMap<Long, Flight> flights = new TreeMap<>();
  private final List<Chunk> counted = new ArrayList<>();
  private final List<Chunk> pending = new ArrayList<>();
  private final BitSet saving = new BitSet();
  private StateRoom room = StateRoom.unlimited();
  private Random random;
  private TangledJob job;
  private Program program;
  private int[] owners;
  private long committed = -1;
  private long countedBatch = -1;
  private long pendingBatch = -1;
  private IntToLongFunction pendingSince;

  /** The batches of the layers that a checkpoint may build on: a firm one, then loose ones. */
  private final List<Long> bases = new ArrayList<>(List.of(-1L));

  private boolean keepsCheckpoints;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyBatchEqualsTheModelWhateverHappensToTheLanes(long seed) throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    boolean large = seed % 20 == 7;
    job = new TangledJob(seed, large ? 4000 : 3 + random.nextInt(300), large ? 200 : 30);
    program = Programs.compile(job, Map.of());
    owners = new int[large ? 2 : 8 << random.nextInt(6)];
    for (int left = 1 + random.nextInt(6); left > 0; left--) {
      lanes.add(newLane());
    }
    Arrays.setAll(owners, group -> random.nextInt(lanes.size()));
    assignAll();
    List<List<String>> model = job.model(BATCHES);
    try (var calm = new LocalRun(program, new Lines(TangledJob.PARTITIONS), 100, 16, 1)) {
      while (committed < BATCHES - 1) {
        int draw = random.nextInt(100);
        if (draw < 45) {
          runSomeStage();
        } else if (draw < 60 && isFinished(committed + 1)) {
          commit(model, calm.run((p, into) -> job.read(committed + 1, p, into), false));
        } else if (draw < 99) {
          advanceCheckpoint();
        } else {
          recover();
        }
      }
    }
    lanes.forEach(Lane::close);
    flights.values().forEach(Flight::release);
    release(counted);
    release(pending);
    assertThat(allocator.metric().usedHeapMemory()).as("bytes not released").isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 9, 10})
  void aCheckpointStaysRightThroughUndoMovesAndRebuilds(long seed) throws IOException {
    keepsCheckpoints = true;
    everyBatchEqualsTheModelWhateverHappensToTheLanes(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theSameHoldsWithMostStateOnDisk(long seed) throws IOException {
    MemoryDisk disk = new MemoryDisk();
    room = StateRoom.of(seed % 20 == 7 ? 50_000 : 200, disk);
    keepsCheckpoints = seed % 2 == 0;
    everyBatchEqualsTheModelWhateverHappensToTheLanes(seed);
    assertThat(disk.reads).isPositive();
    assertThat(disk.sizeBytes()).as("files left").isZero();
    assertThat(room.memoryBytes() + room.diskBytes()).isZero();
  }

  private Lane newLane() {
    Lane lane = program.newLane(owners.length, new Lines(TangledJob.PARTITIONS), allocator);
    lane.keepIn(room);
    return lane;
  }

  private BitSet groupsOf(int lane, int[] placement) {
    BitSet groups = new BitSet();
    for (int group = 0; group < placement.length; group++) {
      groups.set(group, placement[group] == lane);
    }
    return groups;
  }

  private void assignAll() {
    for (int i = 0; i < lanes.size(); i++) {
      lanes.get(i).assign(groupsOf(i, owners), new Routing(owners.clone(), lanes.size()), false);
    }
  }

  private int stagesDone(long batch) {
    Flight flight = flights.get(batch);
    return batch <= committed ? STAGES : flight == null ? 0 : flight.workDigests.size();
  }

  private boolean isFinished(long batch) {
    return stagesDone(batch) == STAGES;
  }

  private StageResult run(int lane, int[] placement, long batch, int stage, List<ShuffleBuffer> all)
      throws IOException {
    Step step = new Step(batch, TangledJob.INTERVAL_MS, program.firstCarry(), Map.of());
    if (stage > 0) {
      List<ShuffleBuffer> own =
          new ArrayList<>(all.stream().filter(p -> p.lane() == lane).toList());
      Collections.shuffle(own, random);
      return lanes.get(lane).run(step, stage, own);
    }
    Lane.Input input =
        sinks -> {
          for (int p = 0; p < TangledJob.PARTITIONS; p++) {
            if (placement[Routing.groupOfPartition(p, placement.length)] == lane) {
              job.read(batch, p, sinks.apply(p));
            }
          }
        };
    return lanes.get(lane).runFirst(step, input);
  }

  private void runSomeStage() throws IOException {
    long batch = committed + 1 + random.nextInt(WINDOW);
    int stage = stagesDone(batch);
    if (batch >= BATCHES || stage >= stagesDone(batch - 1)) {
      return;
    }
    Flight flight = flights.computeIfAbsent(batch, b -> new Flight());
    List<ShuffleBuffer> input = stage == 0 ? List.of() : flight.shuffleBuffersAfter.get(stage - 1);
    List<ShuffleBuffer> output = new ArrayList<>();
    long workDigest = 0;
    for (int lane = 0; lane < lanes.size(); lane++) {
      StageResult result = run(lane, owners, batch, stage, input);
      output.addAll(result.shuffleBuffers());
      workDigest += result.workDigest();
      flight.inputDigest += result.inputDigest();
      flight.outputDigest += result.outputDigest();
      for (OutputSchema schema : program.outputs()) {
        int shown = schema.name().equals("rejects") ? 3 : schema.columns().size();
        for (RowReader rows = new RowReader(schema).open(result.rows()); rows.next(); ) {
          flight.rows.add(schema.name() + rows.values().subList(0, shown));
        }
      }
      result.rows().release();
    }
    flight.shuffleBuffersAfter.add(output);
    flight.workDigests.add(workDigest);
  }

  private void commit(List<List<String>> model, LocalRun.Batch calm) {
    Flight flight = flights.get(++committed);
    assertThat(flight.rows.stream().sorted().toList())
        .as("batch %d", committed)
        .isEqualTo(model.get((int) committed));
    assertThat(List.of(flight.inputDigest, flight.workDigests, flight.outputDigest))
        .isEqualTo(List.of(calm.inputDigest(), calm.workDigests(), calm.outputDigest()));
    lanes.forEach(lane -> lane.committed(committed));
  }

  private void advanceCheckpoint() {
    long newest = flights.isEmpty() ? -1 : flights.lastKey();
    int lane = random.nextInt(lanes.size());
    if (pendingBatch < 0 && newest > countedBatch && random.nextInt(8) == 0) {
      pendingBatch = newest;
      long since = bases.get(random.nextInt(bases.size()));
      long rewritten = random.nextInt(3) == 0 ? random.nextLong() : 0;
      pendingSince = group -> (rewritten >>> (group % 64) & 1) != 0 ? -1 : since;
      lanes.forEach(each -> each.beginCheckpoint(newest, pendingSince));
      saving.set(0, lanes.size());
    } else if (saving.get(lane) && isFinished(pendingBatch)) {
      saving.set(
          lane,
          !lanes
              .get(lane)
              .continueCheckpoint((g, b) -> pending.add(new Chunk(g, b, pendingBatch))));
    } else if (pendingBatch >= 0 && saving.isEmpty() && pendingBatch <= committed) {
      counted.removeIf(c -> c.batch() > pendingSince.applyAsLong(c.group()) && c.bytes().release());
      var since = IntStream.range(0, owners.length).mapToLong(pendingSince).summaryStatistics();
      bases.removeIf(batch -> since.getMin() < 0 || batch > since.getMin());
      bases.add(pendingBatch);
      counted.addAll(pending);
      pending.clear();
      countedBatch = pendingBatch;
      pendingBatch = -1;
      lanes.forEach(each -> each.checkpointCounted(countedBatch, bases.get(0)));
    }
  }

  private static void release(List<Chunk> chunks) {
    chunks.forEach(chunk -> chunk.bytes().release());
    chunks.clear();
  }

  private void recover() throws IOException {
    lanes.forEach(lane -> lane.undoAfter(committed));
    flights.tailMap(committed, false).values().forEach(Flight::release);
    flights.tailMap(committed, false).clear();
    if (keepsCheckpoints && pendingBatch >= 0 && pendingBatch <= committed) {
      saving.set(0, lanes.size());
    } else {
      // The undo itself must abandon a checkpoint of a later batch.
      if (pendingBatch <= committed) {
        lanes.forEach(Lane::abandonCheckpoint);
      }
      release(pending);
      saving.clear();
      pendingBatch = -1;
    }
    for (int left = random.nextInt(owners.length); left > 0; left--) {
      int group = random.nextInt(owners.length);
      List<Chunk> chunks = new ArrayList<>();
      lanes
          .get(owners[group])
          .finishCheckpoint(group, (g, b) -> pending.add(new Chunk(g, b, pendingBatch)));
      lanes
          .get(owners[group])
          .handOver(group, (g, bytes) -> chunks.add(new Chunk(g, bytes, committed)));
      assertThat(lanes.get(owners[group]).stateBytes(group)).isZero();
      owners[group] = random.nextInt(lanes.size());
      chunks.forEach(chunk -> lanes.get(owners[group]).restore(group, chunk.bytes()));
      release(chunks);
    }
    if (random.nextBoolean()) {
      rebuild(random.nextInt(lanes.size()));
    }
    assignAll();
  }

  /** Deals a lost lane's groups to all lanes, which replay them beside the groups they have. */
  private void rebuild(int lost) throws IOException {
    lanes.set(lost, newLane()).close();
    int[] restoredJobs = new int[owners.length];
    Arrays.setAll(
        restoredJobs, g -> owners[g] == lost ? random.nextInt(lanes.size()) : Routing.NOWHERE);
    Routing routing = new Routing(restoredJobs, lanes.size());
    for (Chunk chunk : counted) {
      if (restoredJobs[chunk.group()] != Routing.NOWHERE) {
        lanes.get(restoredJobs[chunk.group()]).restore(chunk.group(), chunk.bytes());
      }
    }
    for (int lane = 0; lane < lanes.size(); lane++) {
      lanes.get(lane).assign(groupsOf(lane, restoredJobs), routing, true);
    }
    if (pendingBatch >= 0) {
      List<Chunk> kept =
          pending.stream().filter(c -> restoredJobs[c.group()] == Routing.NOWHERE).toList();
      kept.forEach(chunk -> chunk.bytes().retain());
      release(pending);
      pending.addAll(kept);
      lanes.forEach(lane -> lane.beginCheckpoint(pendingBatch, pendingSince));
    }
    for (long batch = countedBatch + 1; batch <= committed; batch++) {
      for (int stage = 1; stage < STAGES; stage++) {
        List<ShuffleBuffer> shuffleBuffers =
            lanes
                .get(0)
                .reroute(batch, flights.get(batch).shuffleBuffersAfter.get(stage - 1), routing);
        for (int lane = 0; lane < lanes.size(); lane++) {
          StageResult result = run(lane, restoredJobs, batch, stage, shuffleBuffers);
          result.rows().release();
          result.shuffleBuffers().forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
        }
        shuffleBuffers.forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
      }
    }
    Arrays.setAll(
        owners,
        group -> restoredJobs[group] == Routing.NOWHERE ? owners[group] : restoredJobs[group]);
  }
}
