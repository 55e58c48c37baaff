package takt.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.runtime.input.CombinedSource;
import takt.runtime.input.PartitionSet;

/**
 * Runs a program's lanes in turn on the calling thread, with no cluster. A batch is committed as
 * soon as it has run. Key group g starts on lane {@code g % lanes}.
 */
public final class LocalRun implements AutoCloseable {
  /** One batch's input. */
  public interface Input {
    /** Hands over a partition's records in the order of their offsets. */
    void read(int partition, RecordSink into) throws IOException;

    /** What is left of a partition after the batch. */
    default Remainder remainder(int partition) {
      return Remainder.LIVE;
    }
  }

  /** What a batch made, over all lanes and stages. The fields are those of {@link StageResult}. */
  public record Batch(
      long batch,
      long records,
      long rejects,
      Errors errors,
      long late,
      Counts counts,
      long inputDigest,
      List<Long> workDigests,
      long outputDigest,
      byte[] rows,
      long nextBatch,
      boolean last) {
    /** An output's rows, as {@link RowReader#values} gives them. */
    public List<List<@Nullable Object>> read(OutputSchema output) {
      List<List<@Nullable Object>> all = new ArrayList<>();
      for (RowReader reader = new RowReader(output).open(rows()); reader.next(); ) {
        all.add(reader.values());
      }
      return all;
    }
  }

  public record Chunk(int group, byte[] bytes) {}

  /** All that a run needs to go on after a batch. Chunks are in the order to restore them in. */
  public record Checkpoint(
      long batch, byte[] carry, Map<String, String> parameters, List<Chunk> chunks) {}

  private final Program program;
  private final Source source;
  private final long intervalMs;
  private final Routing routing;
  private final List<Lane> lanes = new ArrayList<>();
  private Map<String, String> parameters = Map.of();
  private byte[] carry;
  private long nextBatch;
  private boolean splitsEagerly;
  private long originMs = Step.UNDATED;
  private @Nullable Checkpoint lastCheckpoint;

  /**
   * @param source gives the number of partitions, and their decoders
   */
  public LocalRun(Program program, Source source, long intervalMs, int keyGroups, int laneCount) {
    this.program = program;
    this.source = source;
    this.intervalMs = intervalMs;
    carry = program.firstCarry();
    routing = new Routing(new int[keyGroups], laneCount);
    Arrays.setAll(routing.laneOfGroup(), group -> group % laneCount);
    while (lanes.size() < laneCount) {
      lanes.add(program.newLane(keyGroups, source, ByteBufAllocator.DEFAULT));
    }
    assignGroups();
  }

  private void assignGroups() {
    List<BitSet> groups = Stream.generate(BitSet::new).limit(lanes.size()).toList();
    for (int group = 0; group < routing.laneOfGroup().length; group++) {
      groups.get(routing.laneOfGroup()[group]).set(group);
    }
    for (int i = 0; i < lanes.size(); i++) {
      lanes.get(i).assign(groups.get(i), routing, false);
      if (splitsEagerly) {
        lanes.get(i).allow(Splitting.over(routing, PartitionSet.of(0), Splitting.EAGER));
      }
    }
  }

  /** From now on, splits every key of a scan that a lane sends twice in a batch. */
  public void splitEagerly() {
    splitsEagerly = true;
    assignGroups();
  }

  /** The batch that {@link #run} runs next. */
  public long nextBatch() {
    return nextBatch;
  }

  /** Passes over batches that have no input and lie before the last {@link Batch#nextBatch}. */
  public void skipTo(long batch) {
    if (batch < nextBatch) {
      throw new IllegalArgumentException("Batch " + batch + " has been run already");
    }
    nextBatch = batch;
  }

  public byte[] carry() {
    return carry;
  }

  /** Goes on with the carry that was recorded, in place of the one that the last batch made. */
  public void setCarry(byte[] recorded) {
    carry = recorded;
  }

  /** Sets the Unix time at which batch 0 opens. */
  public void setOrigin(long unixMs) {
    originMs = unixMs;
  }

  /** The JSON value of each parameter that has been set. */
  public Map<String, String> parameters() {
    return parameters;
  }

  /** Sets a parameter from the next batch on. */
  public void setParameter(String name, String json) {
    program.checkNewParameter(name, json);
    put(name, json);
  }

  /** Has a record, a timer or a window rejected, from the next batch on. */
  public void skip(Skip what) {
    put(what.parameter(), Skip.PARAMETER_VALUE);
  }

  private void put(String name, String json) {
    Map<String, String> changed = new HashMap<>(parameters);
    changed.put(name, json);
    parameters = Map.copyOf(changed);
  }

  /** Replaces all values from the next batch on, with ones that have been checked. */
  public void useParameters(Map<String, String> values) {
    parameters = values;
  }

  /**
   * Runs the next batch. A throw takes it back, so it can be tried again.
   *
   * @param input not used by an iteration
   * @param inputEnded whether no record follows this batch's
   */
  public Batch run(Input input, boolean inputEnded) throws IOException {
    return run(CombinedSource.partitionsOf(source).numbers().toArray(), input, inputEnded);
  }

  /** Runs the next batch on the partitions that the source had at the time, in rising order. */
  public Batch run(int[] partitions, Input input, boolean inputEnded) throws IOException {
    Step step = new Step(nextBatch, intervalMs, carry, parameters, originMs);
    Sum sum = new Sum();
    Advance advance;
    try {
      for (int stage = 0; stage < program.stages(carry).size(); stage++) {
        Map<Integer, List<ShuffleBuffer>> shuffleBuffers = byLane(sum.forNext);
        List<ShuffleBuffer> aside = new ArrayList<>(sum.setAside);
        sum.beginStage();
        for (int i = 0; i < lanes.size(); i++) {
          sum.add(
              stage == 0
                  ? lanes.get(i).runFirst(step, share(partitions, input, i))
                  : lanes.get(i).run(step, stage, shuffleBuffers.getOrDefault(i, List.of())));
        }
        aside.addAll(sum.handedOut);
        for (Map.Entry<Integer, List<ShuffleBuffer>> its : byLane(aside).entrySet()) {
          sum.add(lanes.get(its.getKey()).runSplit(step, stage, its.getValue()));
        }
      }
      advance = program.advance(step, sum.partial, inputEnded);
    } catch (IOException | RuntimeException | Error e) {
      lanes.forEach(lane -> lane.undoAfter(step.batch() - 1));
      assignGroups();
      throw e;
    } finally {
      sum.shuffleBuffers.forEach(shuffleBuffer -> shuffleBuffer.bytes().release());
    }
    carry = advance.carry();
    lanes.forEach(lane -> lane.committed(step.batch()));
    nextBatch++;
    return sum.finish(step.batch(), advance);
  }

  private static Map<Integer, List<ShuffleBuffer>> byLane(List<ShuffleBuffer> shuffleBuffers) {
    return shuffleBuffers.stream().collect(Collectors.groupingBy(ShuffleBuffer::lane));
  }

  private Lane.Input share(int[] partitions, Input input, int lane) {
    int[] laneOfGroup = routing.laneOfGroup();
    List<Integer> own =
        IntStream.of(partitions)
            .filter(p -> laneOfGroup[Routing.groupOfPartition(p, laneOfGroup.length)] == lane)
            .boxed()
            .toList();
    return new Lane.Input() {
      @Override
      public void read(IntFunction<RecordSink> sinks) throws IOException {
        for (int partition : own) {
          input.read(partition, sinks.apply(partition));
        }
      }

      @Override
      public Map<Integer, Remainder> remainders() {
        return own.stream().collect(Collectors.toMap(partition -> partition, input::remainder));
      }
    };
  }

  /** Takes a checkpoint of the last batch, which builds on the one last taken or restored. */
  public Checkpoint checkpoint() {
    return checkpoint(lastCheckpoint);
  }

  /** Takes a checkpoint of the last batch that builds on no other. */
  public Checkpoint fullCheckpoint() {
    return checkpoint(null);
  }

  private Checkpoint checkpoint(@Nullable Checkpoint base) {
    List<Chunk> chunks = new ArrayList<>(base == null ? List.of() : base.chunks());
    long batch = nextBatch - 1;
    for (Lane lane : lanes) {
      lane.beginCheckpoint(batch, base == null ? -1 : base.batch());
      boolean complete = false;
      while (!complete) {
        complete = lane.continueCheckpoint((g, chunk) -> chunks.add(new Chunk(g, take(chunk))));
      }
      lane.checkpointCounted(batch, batch);
    }
    lastCheckpoint = new Checkpoint(batch, carry, parameters, List.copyOf(chunks));
    return lastCheckpoint;
  }

  /** Goes on from a checkpoint with as many key groups. Call it before anything else. */
  public void restore(Checkpoint checkpoint) {
    lanes.forEach(lane -> lane.restoresAfter(checkpoint.batch(), intervalMs));
    checkpoint.chunks().forEach(this::restore);
    carry = checkpoint.carry();
    parameters = checkpoint.parameters();
    nextBatch = checkpoint.batch() + 1;
    lastCheckpoint = checkpoint;
  }

  /** Loads one chunk, for a checkpoint that is too large to be held whole. */
  public void restore(Chunk chunk) {
    Lane owner = lanes.get(routing.laneOfGroup()[chunk.group()]);
    owner.restore(chunk.group(), Unpooled.wrappedBuffer(chunk.bytes()));
  }

  /** The memory that all state takes. */
  public long stateBytes() {
    long bytes = 0;
    for (int group = 0; group < routing.laneOfGroup().length; group++) {
      bytes += lanes.get(routing.laneOfGroup()[group]).stateBytes(group);
    }
    return bytes;
  }

  @Override
  public void close() {
    lanes.forEach(Lane::close);
  }

  private static byte[] take(ByteBuf buffer) {
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return bytes;
  }

  /** A batch's results so far. */
  private final class Sum {
    final List<ShuffleBuffer> shuffleBuffers = new ArrayList<>();
    final List<Long> workDigests = new ArrayList<>();
    final ByteArrayOutputStream rows = new ByteArrayOutputStream();

    // Of the stage under way.
    final List<ShuffleBuffer> forNext = new ArrayList<>();
    final List<ShuffleBuffer> setAside = new ArrayList<>();
    final List<ShuffleBuffer> handedOut = new ArrayList<>();

    byte[] partial = {};
    long records;
    long rejects;
    Errors errors = Errors.NONE;
    long late;
    Counts counts = Counts.NONE;
    long inputDigest;
    long outputDigest;
    long wakeBatch = Long.MAX_VALUE;

    void beginStage() {
      workDigests.add(0L);
      forNext.clear();
      setAside.clear();
      handedOut.clear();
    }

    void add(StageResult result) {
      shuffleBuffers.addAll(result.allShuffleBuffers());
      forNext.addAll(result.shuffleBuffers());
      setAside.addAll(result.setAside());
      handedOut.addAll(result.handedOut());
      rows.writeBytes(take(result.rows()));
      int stage = workDigests.size() - 1;
      workDigests.set(stage, workDigests.get(stage) + result.workDigest());
      partial = program.merge(carry, partial, result.partial());
      records += result.records();
      rejects += result.rejects();
      errors = errors.plus(result.errors());
      late += result.late();
      counts = counts.plus(result.counts());
      inputDigest += result.inputDigest();
      outputDigest += result.outputDigest();
      wakeBatch = Math.min(wakeBatch, result.nextBatch());
    }

    Batch finish(long batch, Advance advance) {
      rows.writeBytes(advance.rows());
      return new Batch(
          batch,
          records,
          rejects,
          errors,
          late,
          counts,
          inputDigest,
          List.copyOf(workDigests),
          outputDigest + advance.outputDigest(),
          rows.toByteArray(),
          wakeBatch,
          advance.last());
    }
  }
}
