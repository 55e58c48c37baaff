package takt.engine.shuffle;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.engine.log.Holdup;
import takt.engine.policy.ShuffleTuning;

/** The frames that have come for one key, and when to ask for the rest. */
final class AwaitedFrames {
  final long key;
  final Map<Integer, ShuffleFrame> frames = new TreeMap<>();

  /** The seats that have been asked in their partners' stead. */
  final Set<Integer> hedged = new HashSet<>();

  /** By the rank of a frame that this worker's partner is to pass on, when to ask that again. */
  final Map<Integer, Long> relayed = new HashMap<>();

  boolean isOfRange;

  /** Whether the frames' batch is committed, so that all of them have been made. */
  boolean isMade;

  private int turnsSinceMade;

  Holdup slowest = Holdup.NONE;
  int[] senders = new int[0];
  @Nullable Consumer<FrameTransport.Arrived> done;
  private long sinceMs;
  private long firstFrameMs = Long.MAX_VALUE;
  private long slowTurnMs;
  private long quietMs;

  AwaitedFrames(long key) {
    this.key = key;
  }

  /**
   * @param backlogMs how long ago the frames' batch closed, if the job is behind; else 0
   */
  void open(int[] from, long nowMs, long backlogMs, Consumer<FrameTransport.Arrived> whenDone) {
    quietMs = Math.min(backlogMs / 2, ShuffleTuning.BACKLOG_ASK_MS);
    senders = from;
    done = whenDone;
    sinceMs = nowMs;
    slowTurnMs = nowMs + slowPauseMs();
  }

  /** Returns false for a copy of a frame that is here. */
  boolean add(ShuffleFrame frame, long nowMs) {
    firstFrameMs = Math.min(firstFrameMs, nowMs);
    return frames.putIfAbsent(frame.sender(), frame) == null;
  }

  boolean cameDirectlyFrom(int sender) {
    ShuffleFrame frame = frames.get(sender);
    return frame != null && !frame.detoured();
  }

  /** The count comes first, since this is asked after each frame. */
  boolean hasHeardEachSender() {
    return frames.size() >= senders.length && Arrays.stream(senders).allMatch(frames::containsKey);
  }

  /** By rank, and without any frame that was not waited for. For when each sender is heard. */
  Collection<ShuffleFrame> framesOfSenders() {
    return frames.size() == senders.length
        ? frames.values()
        : frames.values().stream().filter(frame -> isSender(frame.sender())).toList();
  }

  boolean lacks(int sender) {
    return done != null && !frames.containsKey(sender) && isSender(sender);
  }

  private boolean isSender(int rank) {
    return Arrays.stream(senders).anyMatch(sender -> sender == rank);
  }

  /**
   * Whether a frame of a committed batch has been asked for so often that nobody seems to have it.
   */
  boolean isInVain(FrameAssemblies assemblies) {
    return turnsSinceMade >= ShuffleTuning.VAIN_ASKS
        && Arrays.stream(senders)
            .anyMatch(sender -> lacks(sender) && !assemblies.isArriving(key, sender));
  }

  void release() {
    for (ShuffleFrame frame : frames.values()) {
      // The others belong to RangeFrames.
      if (!frame.isOfRange()) {
        ShuffleBuffers.release(frame.shuffleBuffers());
      }
    }
  }

  long waitedMs(long nowMs) {
    return nowMs - sinceMs;
  }

  /**
   * How late a missing frame is by now: the time since the first other frame came, or since this
   * worker began to wait if that was earlier. At most {@link ShuffleTuning#QUICK_ASK_MS} from
   * before the wait count.
   */
  long lagMs(long nowMs) {
    return done == null || !isOfBatch()
        ? 0
        : nowMs - Math.max(sinceMs - ShuffleTuning.QUICK_ASK_MS, Math.min(sinceMs, firstFrameMs));
  }

  /**
   * Whether to ask for the missing frames quickly, which helps if a link has stalled. When many are
   * missing, or have been for long, they are probably not made yet, and asking would only slow
   * their senders.
   */
  boolean isUrgent(long nowMs) {
    return isOfBatch()
        && waitedMs(nowMs) < ShuffleTuning.SLOW_ASK_MS
        && senders.length - frames.size() <= Math.max(4, senders.length / 2);
  }

  /** Whether the wait looks like a few senders' stall, and not like everybody's load. */
  boolean lacksFew() {
    return senders.length - frames.size() <= Math.max(1, senders.length / 3);
  }

  /** Whether a backlog explains the wait so far, so that an ask would only add to the load. */
  boolean isMerelyLate(long nowMs) {
    return !isMade && waitedMs(nowMs) < quietMs;
  }

  /**
   * Returns true when it is time for the next routine ask. After the first, these times are
   * multiples of the pause, so that one message serves many waits.
   */
  boolean takeSlowTurn(long nowMs) {
    if (nowMs < slowTurnMs) {
      return false;
    }
    turnsSinceMade += isMade ? 1 : 0;
    slowTurnMs = (Math.floorDiv(nowMs, slowPauseMs()) + 1) * slowPauseMs();
    return true;
  }

  /** No missing frame is asked for before this, so the worker need not wake up for them. */
  long nextLookMs(long nowMs, long firstAskMs) {
    boolean mayBeUrgent = isOfBatch() && waitedMs(nowMs) < ShuffleTuning.SLOW_ASK_MS;
    long untilLateMs = Math.max(ShuffleTuning.TICK_MS, isMade ? 0 : firstAskMs - lagMs(nowMs));
    return mayBeUrgent ? Math.min(slowTurnMs, nowMs + untilLateMs) : slowTurnMs;
  }

  private long slowPauseMs() {
    return key >= FrameKeys.FIRST_CHECKPOINT
        ? ShuffleTuning.CHECKPOINT_ASK_MS
        : ShuffleTuning.SLOW_ASK_MS;
  }

  private boolean isOfBatch() {
    return FrameKeys.isOfBatch(key);
  }
}
