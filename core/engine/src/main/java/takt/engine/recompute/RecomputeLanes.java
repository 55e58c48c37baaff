package takt.engine.recompute;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.job.LoadedJob;
import takt.engine.job.Parameter;
import takt.engine.log.Digests;
import takt.engine.log.Manifest;
import takt.engine.log.Owners;
import takt.engine.meta.Scope;
import takt.engine.protocol.AttemptLayout;
import takt.engine.recompute.RecomputeMessages.Invite;
import takt.engine.recompute.RecomputeMessages.Round;
import takt.engine.recompute.RecomputeMessages.Sum;
import takt.engine.shuffle.Bundles;
import takt.engine.shuffle.ShuffleBuffers;
import takt.runtime.Lane;
import takt.runtime.Program;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;
import takt.runtime.Splitting;
import takt.runtime.StageResult;
import takt.runtime.Step;
import takt.runtime.Teams;
import takt.runtime.disk.StateRoom;
import takt.store.BlockId;
import takt.store.BlockRef;

/**
 * Runs one worker's share of a recomputation's rounds, a stage at a time over all of a round's
 * batches. Used on the recomputation's thread. It takes and gives bundles whose lanes are those of
 * the layout.
 */
public final class RecomputeLanes {
  /**
   * What a stage made. The caller owns the bundles.
   *
   * @param handedOut for the stage's second round
   * @param stages how many the round has
   */
  record Made(
      List<ShuffleBuffer> forNext,
      List<ShuffleBuffer> handedOut,
      List<ShuffleBuffer> rows,
      int stages) {
    List<ShuffleBuffer> all() {
      List<ShuffleBuffer> all = new ArrayList<>(forNext);
      all.addAll(handedOut);
      all.addAll(rows);
      return all;
    }
  }

  /** This worker's digests of a round, and the substitutes that it is to store. */
  public record Finished(List<Sum> sums, Map<BlockId, byte[]> blocks, List<Undivided> undivided) {}

  /**
   * All rows of a batch whose owners were not recorded.
   *
   * @param place in its round
   */
  public record Undivided(int place, List<BlockRef> blocks, byte[] rows) {}

  /** Who ran what, with the lowest key group of each seat, whose worker now stores its block. */
  private record Placed(
      Owners owners, Teams teams, Map<Integer, Integer> firstGroupOfSeat, boolean isKnown) {
    /** Takes all rows to one worker. */
    static Placed unknown(int keyGroups) {
      return new Placed(new Owners(new int[keyGroups], new int[0]), Teams.ONE, Map.of(0, 0), false);
    }

    static Placed of(byte[] packed) {
      Owners owners = Owners.unpack(packed);
      Map<Integer, Integer> first = new HashMap<>();
      for (int group = 0; group < owners.seatOfGroup().length; group++) {
        first.putIfAbsent(owners.seatOfGroup()[group], group);
      }
      return new Placed(owners, owners.teams(), first, true);
    }

    /** The lowest key group of a seat has a lane of its own number. */
    int laneOfSeat(int seat) {
      return requireNonNull(firstGroupOfSeat.get(seat));
    }
  }

  /** One batch of the round under way. */
  private static final class Batch {
    final Manifest manifest;
    final Step step;

    /** Null unless its rows are kept. */
    final @Nullable Placed placed;

    final Splitting splitting;
    Sum sum = Sum.ZERO;

    Batch(Manifest manifest, Step step, @Nullable Placed placed) {
      this.manifest = manifest;
      this.step = step;
      this.placed = placed;
      splitting =
          placed == null || !placed.isKnown()
              ? Splitting.NEVER
              : Splitting.exactly(
                  IntStream.of(placed.owners().seatOfHelper()).map(placed::laneOfSeat).toArray(),
                  placed.teams(),
                  manifest.splitKeys());
    }
  }

  final RecomputeState state;

  private final JobRecord job;
  private final AttemptLayout layout;
  private final ByteBufAllocator allocator;
  private final StateRoom room;
  private final RecomputeInput input;
  private final List<Batch> batches = new ArrayList<>();
  private byte @Nullable [] carry;
  private byte[] owners = {};
  private @Nullable Program program;
  private TrialMessages.@Nullable Pass pass;
  private final TrialCounter counter = new TrialCounter();
  private Map<String, String> parameters = Map.of();

  RecomputeLanes(
      Invite invite,
      AttemptLayout layout,
      int seat,
      ByteBufAllocator allocator,
      StateRoom room,
      LongSupplier clockMs,
      Scope scope) {
    this.layout = layout;
    this.allocator = allocator;
    this.room = room;
    job = invite.job();
    carry = invite.base().carry();
    state = new RecomputeState(layout, seat, job.spec().settings().intervalMs());
    if (invite.owners().length > 0) {
      // Splits the lanes now, while they are empty and no state has to move.
      state.separate(Placed.of(invite.owners()).owners().seatOfGroup());
    }
    input =
        new RecomputeInput(
            job.partitionSet()
                .numbers()
                .filter(partition -> layout.placeOfPartition(partition) == seat)
                .toArray(),
            invite.base().cuts(),
            job.readerContext(clockMs, () -> {}),
            scope);
  }

  /** Goes on after a batch with this revision of the code. */
  void use(LoadedJob code, long afterBatch) throws IOException {
    carry = carry != null ? carry : code.program().firstCarry();
    program = code.program();
    state.use(() -> newLane(code), afterBatch);
    input.open(code.source());
  }

  private Lane newLane(LoadedJob code) {
    Lane lane = code.program().newLane(keyGroups(), code.source(), allocator);
    lane.keepIn(room);
    return lane;
  }

  void begin(Round round, List<Parameter> history) {
    batches.clear();
    pass = round.pass();
    if (pass != null && pass.isFirst()) {
      input.mark();
    }
    Placed placed = null;
    for (Manifest manifest : round.batches()) {
      if (manifest.owners().length > 0 && !Arrays.equals(owners, manifest.owners())) {
        owners = manifest.owners();
        placed = null;
      }
      if (placed == null && round.keepsRows()) {
        placed = owners.length == 0 ? Placed.unknown(keyGroups()) : Placed.of(owners);
        state.separate(placed.owners().seatOfGroup());
      }
      batches.add(new Batch(manifest, stepOf(manifest.batch(), history), placed));
      carry = manifest.carry();
    }
    state.assign(round.keepsRows() || pass != null);
  }

  /** Returns to the batch before a trial's, and gives its number. */
  long undoFirstPass() {
    Step first = batches.get(0).step;
    state.undoAfter(first.batch() - 1);
    input.rewind();
    carry = first.carry();
    pass = new TrialMessages.Pass(requireNonNull(pass).variant(), false);
    return first.batch() - 1;
  }

  /** Whether the lanes run what a trial is about. */
  boolean runsVariant() {
    return pass != null && !pass.isFirst();
  }

  /** What this worker has made in the round, if that is a trial's. */
  Optional<TrialMessages.Counts> endPass() {
    return pass == null ? Optional.empty() : Optional.of(counter.endPass());
  }

  private int stages() {
    Batch first = batches.get(0);
    return runsVariant()
        ? requireNonNull(program).stages(first.step.carry()).size()
        : first.manifest.replay().work().length;
  }

  /** Runs a stage, or its second round, on bundles that the caller still owns. */
  Made run(int stage, boolean second, List<ShuffleBuffer> bundles) throws IOException {
    Map<Long, List<ShuffleBuffer>> arrived = Bundles.open(bundles);
    List<StageResult> results = new ArrayList<>();
    Bundles forNext = new Bundles();
    Bundles handedOut = new Bundles();
    Bundles rows = new Bundles();
    try {
      for (Batch batch : batches) {
        long number = batch.step.batch();
        Map<Integer, List<ShuffleBuffer>> byLane = byLane(arrived.getOrDefault(number, List.of()));
        for (int lane : second ? byLane.keySet() : state.lanesHere()) {
          StageResult result =
              run(batch, stage, second, lane, byLane.getOrDefault(lane, List.of()));
          results.add(result);
          if (pass != null) {
            counter.add(result, requireNonNull(program).outputs());
          }
          batch.sum = batch.sum.plus(sumOf(result, stage));
          result
              .shuffleBuffers()
              .forEach(
                  shuffleBuffer ->
                      add(forNext, shuffleBuffer.lane(), number, shuffleBuffer.bytes()));
          result.handedOut().forEach(share -> add(handedOut, share.lane(), number, share.bytes()));
          if (batch.placed != null && result.rows().isReadable()) {
            int seat = batch.placed.owners().seatOfGroup()[lane];
            add(rows, batch.placed.laneOfSeat(seat), number, result.rows());
          }
        }
      }
      return new Made(
          forNext.pack(allocator), handedOut.pack(allocator), rows.pack(allocator), stages());
    } finally {
      for (StageResult result : results) {
        ShuffleBuffers.release(result.allShuffleBuffers());
        result.rows().release();
      }
    }
  }

  /** Ends the round, with the rows that all workers have sent for this one's blocks. */
  Finished finish(List<ShuffleBuffer> rows) {
    Map<Long, List<ShuffleBuffer>> arrived = Bundles.open(rows);
    Map<BlockId, byte[]> blocks = new LinkedHashMap<>();
    List<Undivided> undivided = new ArrayList<>();
    for (Batch batch : batches) {
      long number = batch.step.batch();
      if (pass == null) {
        state.lanesHere().forEach(lane -> state.lane(lane).committed(number));
      }
      if (batch.placed != null) {
        Map<Integer, List<ShuffleBuffer>> byLane = byLane(arrived.getOrDefault(number, List.of()));
        if (batch.placed.isKnown()) {
          boolean fits = join(batch.manifest, batch.placed, byLane, blocks);
          batch.sum = batch.sum.plus(new Sum(Digests.NONE, 0, fits));
        } else if (state.isHere(0)) {
          byte[] all = joined(byLane.getOrDefault(0, List.of()));
          undivided.add(new Undivided(batches.indexOf(batch), batch.manifest.blocks(), all));
        }
      }
    }
    return new Finished(batches.stream().map(batch -> batch.sum).toList(), blocks, undivided);
  }

  void close() throws IOException {
    state.close();
    input.close();
  }

  /** Returns whether rows and blocks match. */
  private boolean join(
      Manifest manifest,
      Placed placed,
      Map<Integer, List<ShuffleBuffer>> rowsByLane,
      Map<BlockId, byte[]> into) {
    if (manifest.blocks().isEmpty()) {
      return true; // Any rows were so few that they went into the manifest.
    }
    Map<Integer, BlockRef> expected = new TreeMap<>();
    for (BlockRef block : manifest.blocks()) {
      Integer lane = placed.firstGroupOfSeat().get(block.id().place());
      if (lane == null) {
        return false;
      } else if (state.isHere(lane)) {
        expected.put(lane, block);
      }
    }
    if (!expected.keySet().equals(rowsByLane.keySet())) {
      return false;
    }
    expected.forEach(
        (lane, block) ->
            into.put(block.substitute(), joined(requireNonNull(rowsByLane.get(lane)))));
    return true;
  }

  private static byte[] joined(List<ShuffleBuffer> rows) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    rows.forEach(part -> all.writeBytes(ByteBufUtil.getBytes(part.bytes())));
    return all.toByteArray();
  }

  private StageResult run(
      Batch batch, int stage, boolean second, int number, List<ShuffleBuffer> shuffleBuffers)
      throws IOException {
    Lane lane = state.lane(number);
    lane.allow(batch.splitting);
    if (stage > 0) {
      return second
          ? lane.runSplit(batch.step, stage, shuffleBuffers)
          : lane.run(batch.step, stage, shuffleBuffers);
    }
    return lane.runFirst(
        batch.step,
        sinks ->
            input.read(
                batch.manifest.cuts(),
                p -> state.laneOfGroup(Routing.groupOfPartition(p, keyGroups())) == number,
                sinks));
  }

  /** Steps share their parameters while those are equal, so that lanes do not parse them again. */
  private Step stepOf(long batch, List<Parameter> history) {
    List<Parameter> others = runsVariant() ? requireNonNull(pass).variant().values() : List.of();
    Map<String, String> values =
        Parameter.valuesAt(Stream.concat(history.stream(), others.stream()).toList(), batch);
    parameters = values.equals(parameters) ? parameters : values;
    return new Step(
        batch,
        job.spec().settings().intervalMs(),
        requireNonNull(carry),
        parameters,
        job.originMs(),
        pass == null ? Step.Purpose.REPLAY : Step.Purpose.TRIAL);
  }

  private static Sum sumOf(StageResult result, int stage) {
    long[] work = new long[stage + 1];
    work[stage] = result.workDigest();
    return new Sum(new Digests(result.inputDigest(), work), result.outputDigest(), true);
  }

  private void add(Bundles bundles, int lane, long batch, ByteBuf bytes) {
    bundles.add(layout.laneOfGroup()[lane], batch, bytes);
  }

  private Map<Integer, List<ShuffleBuffer>> byLane(List<ShuffleBuffer> shuffleBuffers) {
    return shuffleBuffers.stream()
        .map(
            shuffleBuffer ->
                new ShuffleBuffer(shuffleBuffer.lane() % keyGroups(), shuffleBuffer.bytes()))
        .collect(Collectors.groupingBy(ShuffleBuffer::lane, TreeMap::new, Collectors.toList()));
  }

  private int keyGroups() {
    return layout.laneOfGroup().length;
  }
}
