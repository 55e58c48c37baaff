package takt.engine.worker.replay;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.engine.meta.Countdown;
import takt.engine.policy.StateTuning;
import takt.engine.protocol.AttemptStart;
import takt.engine.protocol.CopyAhead;
import takt.engine.shuffle.FrameKeys;
import takt.engine.shuffle.FrameTransport;
import takt.engine.shuffle.ShuffleBuffers;
import takt.engine.worker.batch.AttemptContext;
import takt.engine.worker.checkpoint.CheckpointTaker;
import takt.engine.worker.checkpoint.ChunkLists;
import takt.runtime.ShuffleBuffer;

/**
 * Brings a worker's lanes to the state that an attempt starts from. It hands over the key groups
 * that move away, takes in those that move here, and loads rebuilt ones from the checkpoint.
 */
public final class StatePreparation {
  private final AttemptContext context;
  private final Consumer<Exception> onFailure;

  /** Handed-over state, which a taker may ask for again until the first batch is committed. */
  private final List<ShuffleBuffer> given = new ArrayList<>();

  private final CheckpointLoad load;

  public StatePreparation(AttemptContext context, Consumer<Exception> onFailure) {
    this.context = context;
    this.onFailure = onFailure;
    load = new CheckpointLoad(context);
  }

  /**
   * Calls back once every lane has all its state.
   *
   * @param checkpoint one that an earlier attempt began
   */
  public void run(@Nullable CheckpointTaker checkpoint, Runnable done) {
    if (context.start.joins()) {
      context.localState.begin(context.job.fence(), context.groups, new BitSet());
      context.lanes.afterAll(context.scope.guard(done));
      return;
    }
    Runnable part = Countdown.of(3, () -> context.lanes.afterAll(context.scope.guard(done)));
    BitSet arriving = (BitSet) context.layout.rebuilt().clone();
    context.start.moves().stream()
        .filter(move -> move.toPlace() == context.place)
        .forEach(move -> arriving.set(move.group()));
    BitSet leaving = new BitSet();
    context.start.moves().stream()
        .filter(move -> move.fromPlace() == context.place)
        .forEach(move -> leaving.set(move.group()));
    BitSet uncopied = (BitSet) leaving.clone();
    context.start.moves().stream()
        .filter(move -> move.sinceBatch() >= 0)
        .forEach(move -> uncopied.clear(move.group()));
    long leavingBytes = context.localState.sizeBytes(uncopied::get);
    boolean fits =
        leavingBytes <= StateTuning.MOST_HANDED_OVER_BYTES
            || context.node.stateRoom().diskBytes() == 0;
    if (checkpoint != null) {
      checkpoint.forget(context.layout.rebuilt());
      if (fits) {
        leaving.stream()
            .forEach(group -> checkpoint.finish(context, context.localState.laneOf(group), group));
      } else {
        checkpoint.forget(leaving);
      }
    }
    if (fits) {
      give();
    } else {
      context.scope.execute(() -> onFailure.accept(new StateDroppedException(leavingBytes)));
    }
    boolean hasCopies = adoptCopies();
    context.localState.begin(context.job.fence(), context.groups, arriving);
    if (!hasCopies) {
      context.scope.execute(() -> onFailure.accept(new StateDroppedException()));
      return;
    }
    take(part);
    load.run(part);
    part.run();
  }

  public void release() {
    ShuffleBuffers.release(given);
    given.clear();
  }

  /**
   * Sends each taker its key groups in one frame. Its shuffle buffers are chunks of state, with the
   * key group in the place of the lane.
   */
  private void give() {
    Map<Integer, List<AttemptStart.Move>> byTaker =
        context.start.moves().stream()
            .filter(move -> move.fromPlace() == context.place)
            .collect(
                Collectors.groupingBy(
                    AttemptStart.Move::toPlace, TreeMap::new, Collectors.toList()));
    byTaker.forEach(
        (taker, moves) -> {
          List<ShuffleBuffer> chunks = new ArrayList<>();
          Runnable one = Countdown.of(moves.size(), () -> send(taker, chunks));
          for (AttemptStart.Move move : moves) {
            context.lanes.run(
                context.localState.laneOf(move.group()),
                context.scope,
                List.of(),
                lane -> ChunkLists.of(into -> lane.handOver(move.group(), into, move.sinceBatch())),
                made -> {
                  given.addAll(made);
                  chunks.addAll(made);
                  one.run();
                },
                ShuffleBuffers::release);
          }
        });
  }

  private void send(int taker, List<ShuffleBuffer> chunks) {
    long sizeBytes = ShuffleBuffers.sizeBytes(chunks);
    if (sizeBytes > FrameTransport.MOST_BYTES) {
      onFailure.accept(new StateDroppedException(sizeBytes));
    } else {
      context.transport.send(
          context.transport.routes().rankOfPlace(taker), handoverKey(), chunks, new byte[0]);
    }
  }

  /** Returns whether the copies that the moves build on are all still here. */
  private boolean adoptCopies() {
    BitSet taken = new BitSet();
    boolean hasAll = true;
    for (AttemptStart.Move move : context.start.moves()) {
      if (move.toPlace() == context.place && move.sinceBatch() >= 0) {
        taken.set(move.group());
        var copy =
            new CopyAhead.Copy(move.group(), context.laneOfGroup(move.group()), move.sinceBatch());
        hasAll &= context.localState.copies().covers(copy);
      }
    }
    context.localState.copies().dropAllBut(taken);
    return hasAll;
  }

  private void take(Runnable done) {
    int[] givers =
        context.start.moves().stream()
            .filter(move -> move.toPlace() == context.place)
            .mapToInt(move -> context.transport.routes().rankOfPlace(move.fromPlace()))
            .distinct()
            .toArray();
    context.transport.expect(
        handoverKey(),
        givers,
        arrived -> {
          arrived
              .frames()
              .forEach(
                  frame -> frame.shuffleBuffers().forEach(chunk -> load.restore(chunk, () -> {})));
          done.run();
        });
  }

  private long handoverKey() {
    return FrameKeys.handover(context.start.committed().batch() + 1);
  }
}
