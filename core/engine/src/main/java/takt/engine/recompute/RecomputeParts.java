package takt.engine.recompute;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Fence;
import takt.base.Messenger;
import takt.engine.meta.Scope;
import takt.engine.policy.Intervals;
import takt.engine.policy.RecomputeTuning;
import takt.engine.protocol.Machine;
import takt.engine.recompute.RecomputeMessages.Answer;
import takt.engine.recompute.RecomputeMessages.Dismiss;
import takt.engine.recompute.RecomputeMessages.Invite;
import takt.engine.recompute.RecomputeMessages.Trouble;
import takt.engine.shuffle.LargeFrame;
import takt.engine.shuffle.ShuffleFrame;

/**
 * A worker's parts in the recomputations under way. It passes each message to the one that it is
 * for.
 */
public final class RecomputeParts {
  /** No attempt has this epoch, so the fence of a recomputation tells its frames from the job's. */
  private static final long EPOCH = -1;

  private static final class Entry {
    final Scope scope;
    Messenger.Route leader;
    @Nullable RecomputePart part;
    @Nullable Trouble trouble;
    long stateBytes;

    Entry(Scope scope, Messenger.Route leader) {
      this.scope = scope;
      this.leader = leader;
    }
  }

  private final RecomputeContext recomputeContext;
  private final Map<Fence, Entry> entries = new LinkedHashMap<>();

  RecomputeParts(RecomputeContext recomputeContext) {
    this.recomputeContext = recomputeContext;
    recomputeContext.messenger().on(Invite.class, this::join);
    recomputeContext.messenger().on(Dismiss.class, (from, message) -> dismiss(message.fence()));
  }

  public static boolean isRecomputation(Fence fence) {
    return fence.epoch() == EPOCH;
  }

  static Fence newFence(RandomGenerator random) {
    return new Fence(EPOCH, random.nextLong() >>> 1);
  }

  public void receive(ShuffleFrame frame) {
    withPart(frame.fence(), part -> part.transport().receive(frame));
  }

  public void receive(Messenger.Route from, ShuffleFrame.Ask ask) {
    withPart(ask.fence(), part -> part.transport().receive(from, ask));
    if (ask.needsAnswer() && entries.containsKey(ask.fence())) {
      recomputeContext
          .messenger()
          .send(from, new ShuffleFrame.NotYet(ask.job(), ask.fence(), recomputeContext.seat()));
    }
  }

  public void receive(Messenger.Route from, LargeFrame message) {
    try {
      withPart(message.fence(), part -> part.transport().receive(from, message));
    } catch (OutOfMemoryError e) {
      giveUp(message.fence(), RecomputeThread.outOfMemory(recomputeContext));
    }
  }

  public void receive(ShuffleFrame.NotYet answer) {
    withPart(answer.fence(), part -> part.transport().receive(answer));
  }

  /** Frees the memory of all parts, and returns whether there were any. */
  public boolean shed() {
    boolean any = entries.values().stream().anyMatch(entry -> entry.trouble == null);
    List.copyOf(entries.keySet())
        .forEach(fence -> giveUp(fence, RecomputeThread.outOfMemory(recomputeContext)));
    return any;
  }

  /**
   * Null if it has given up, or if the invite is for a worker that had this one's address. Also
   * null while this worker's roster is too old, and then the leader invites it again.
   */
  @Nullable RecomputePart join(Messenger.Route leader, Invite invite) {
    Fence fence = invite.job().fence();
    boolean isForAnother = invite.invitee() != 0 && invite.invitee() != recomputeContext.seat() + 1;
    if (isForAnother || recomputeContext.roster().get().version() < invite.rosterVersion()) {
      return null;
    }
    Entry entry =
        entries.computeIfAbsent(
            fence, unused -> new Entry(new Scope(recomputeContext.world()), leader));
    entry.leader = leader;
    if (entry.part == null && entry.trouble == null) {
      entry
          .scope
          .containing(defect -> giveUp(fence, RecomputeThread.broken(recomputeContext, defect)))
          .run(
              () ->
                  entry.part =
                      new RecomputePart(
                          recomputeContext,
                          invite,
                          recomputeContext.seat(),
                          stateBytes -> hasRoom(entry, stateBytes),
                          trouble -> giveUp(fence, trouble)));
    }
    answer(fence, entry);
    return entry.part;
  }

  void dismiss(Fence fence) {
    Entry entry = entries.remove(fence);
    if (entry != null) {
      entry.scope.close();
      closePart(entry);
    }
  }

  private boolean hasRoom(Entry entry, long stateBytes) {
    entry.stateBytes = stateBytes;
    long allBytes = entries.values().stream().mapToLong(each -> each.stateBytes).sum();
    return allBytes <= roomBytes();
  }

  private long roomBytes() {
    long heapBytes = recomputeContext.world().heapBytes();
    return (long) Math.min(RecomputeTuning.HEAP_SHARE * heapBytes, Machine.roomForState(heapBytes))
        + recomputeContext.stateRoom().diskBytes()
        - recomputeContext.liveStateBytes().getAsLong();
  }

  private void giveUp(Fence fence, Trouble trouble) {
    Entry entry = entries.get(fence);
    if (entry != null && entry.trouble == null) {
      entry.trouble = trouble;
      closePart(entry);
      answer(fence, entry);
      entry.scope.every(Intervals.SLOW_LOOK_MS, () -> answer(fence, entry));
      entry.scope.after(RecomputeTuning.LINGER_MS, () -> dismiss(fence));
    }
  }

  private static void closePart(Entry entry) {
    if (entry.part != null) {
      entry.part.close();
    }
    entry.part = null;
    entry.stateBytes = 0;
  }

  private void answer(Fence fence, Entry entry) {
    recomputeContext
        .messenger()
        .send(entry.leader, new Answer(fence, recomputeContext.seat(), roomBytes(), entry.trouble));
  }

  private void withPart(Fence fence, Consumer<RecomputePart> action) {
    Entry entry = entries.get(fence);
    RecomputePart part = entry == null ? null : entry.part;
    if (part != null) {
      part.guard(() -> action.accept(part));
    }
  }
}
