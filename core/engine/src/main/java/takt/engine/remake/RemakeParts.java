package takt.engine.remake;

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
import takt.engine.policy.RemakeTuning;
import takt.engine.protocol.Machine;
import takt.engine.remake.RemakeMessages.Answer;
import takt.engine.remake.RemakeMessages.Dismiss;
import takt.engine.remake.RemakeMessages.Invite;
import takt.engine.remake.RemakeMessages.Trouble;
import takt.engine.shuffle.LargeFrame;
import takt.engine.shuffle.ShuffleFrame;

/** A worker's parts in the remakes under way. It passes each message to the one that it is for. */
public final class RemakeParts {
  /** No attempt has this epoch, so the fence of a remake tells its frames from the job's. */
  private static final long EPOCH = -1;

  private static final class Entry {
    final Scope scope;
    Messenger.Route leader;
    @Nullable RemakePart part;
    @Nullable Trouble trouble;
    long stateBytes;

    Entry(Scope scope, Messenger.Route leader) {
      this.scope = scope;
      this.leader = leader;
    }
  }

  private final RemakeContext remakeContext;
  private final Map<Fence, Entry> entries = new LinkedHashMap<>();

  RemakeParts(RemakeContext remakeContext) {
    this.remakeContext = remakeContext;
    remakeContext.messenger().on(Invite.class, this::join);
    remakeContext.messenger().on(Dismiss.class, (from, message) -> dismiss(message.fence()));
  }

  public static boolean isRemake(Fence fence) {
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
      remakeContext
          .messenger()
          .send(from, new ShuffleFrame.NotYet(ask.job(), ask.fence(), remakeContext.seat()));
    }
  }

  public void receive(Messenger.Route from, LargeFrame message) {
    try {
      withPart(message.fence(), part -> part.transport().receive(from, message));
    } catch (OutOfMemoryError e) {
      giveUp(message.fence(), RemakeThread.outOfMemory(remakeContext));
    }
  }

  public void receive(ShuffleFrame.NotYet answer) {
    withPart(answer.fence(), part -> part.transport().receive(answer));
  }

  /** Frees the memory of all parts, and returns whether there were any. */
  public boolean shed() {
    boolean any = entries.values().stream().anyMatch(entry -> entry.trouble == null);
    List.copyOf(entries.keySet())
        .forEach(fence -> giveUp(fence, RemakeThread.outOfMemory(remakeContext)));
    return any;
  }

  /**
   * Null if it has given up, or if the invite is for a worker that had this one's address. Also
   * null while this worker's roster is too old, and then the leader invites it again.
   */
  @Nullable RemakePart join(Messenger.Route leader, Invite invite) {
    Fence fence = invite.job().fence();
    boolean isForAnother = invite.invitee() != 0 && invite.invitee() != remakeContext.seat() + 1;
    if (isForAnother || remakeContext.roster().get().version() < invite.rosterVersion()) {
      return null;
    }
    Entry entry =
        entries.computeIfAbsent(
            fence, unused -> new Entry(new Scope(remakeContext.world()), leader));
    entry.leader = leader;
    if (entry.part == null && entry.trouble == null) {
      entry
          .scope
          .containing(defect -> giveUp(fence, RemakeThread.broken(remakeContext, defect)))
          .run(
              () ->
                  entry.part =
                      new RemakePart(
                          remakeContext,
                          invite,
                          remakeContext.seat(),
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
    long heapBytes = remakeContext.world().heapBytes();
    return (long) Math.min(RemakeTuning.HEAP_SHARE * heapBytes, Machine.roomForState(heapBytes))
        + remakeContext.stateRoom().diskBytes()
        - remakeContext.liveStateBytes().getAsLong();
  }

  private void giveUp(Fence fence, Trouble trouble) {
    Entry entry = entries.get(fence);
    if (entry != null && entry.trouble == null) {
      entry.trouble = trouble;
      closePart(entry);
      answer(fence, entry);
      entry.scope.every(Intervals.SLOW_LOOK_MS, () -> answer(fence, entry));
      entry.scope.after(RemakeTuning.LINGER_MS, () -> dismiss(fence));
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
    remakeContext
        .messenger()
        .send(entry.leader, new Answer(fence, remakeContext.seat(), roomBytes(), entry.trouble));
  }

  private void withPart(Fence fence, Consumer<RemakePart> action) {
    Entry entry = entries.get(fence);
    RemakePart part = entry == null ? null : entry.part;
    if (part != null) {
      part.guard(() -> action.accept(part));
    }
  }
}
