package takt.kafka.source.ends;

import java.util.List;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Gives a partition's producers time to catch up after its brokers have held them up. They then
 * still have records whose batches the clock would close at once, which would make those records
 * late. The wait ends with the first record that was stamped after the stall, and comes promptly.
 * It does not run out while their backlog comes in and shrinks. No I/O.
 */
public final class ProducerPatience {
  /** A broker that keeps the reader waiting this long has probably held up producers too. */
  private static final long STALL_MS = 250;

  /** A partition whose newest record was older than this when the stall began is idle. */
  private static final long ACTIVE_MS = 5_000;

  /**
   * The usual longest wait, which leaves a job time to catch up within ten seconds of the fault.
   */
  private static final long MAX_WAIT_MS = 5_000;

  /** Records come steadily once no gap between them has been longer than this for a while. */
  private static final long STEADY_GAP_MS = 500;

  private static final long STEADY_AFTER_MS = 2_000;

  /**
   * The wait for a steady stream that has dried up with a change of leader. Its producers are
   * almost certainly still waiting for the old one, which by default they do for 30 s.
   */
  public static final long STEADY_WAIT_MS = 35_000;

  /** How long producers take to find the new leader, once the old one has told them. */
  private static final long RETRY_MS = 2_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final RecentDelays delays = new RecentDelays();
  private boolean leaderChanged;
  private long lookedMs = NEVER;
  private long promptMs = Long.MIN_VALUE;
  private long heardMs;
  private long awaitedSinceMs = NEVER;
  private long newestMs = Long.MIN_VALUE;
  private long steadySinceMs;
  private long stallEndMs;
  private long untilMs;
  private long leftAtMs;
  private boolean left;

  /** How far the producers were behind when they last gained, in this wait. */
  private long behindMs = NEVER;

  /**
   * Hears whether a batch waits for word of the partition. It may have done so since the last call,
   * and what paused this reader meanwhile may have paused its broker too.
   */
  void isAwaited(boolean awaited, long nowMs) {
    long sinceMs = Math.min(nowMs, Math.max(lookedMs, heardMs));
    awaitedSinceMs = awaited ? Math.min(awaitedSinceMs, sinceMs) : NEVER;
    lookedMs = nowMs;
  }

  void leaderChanged() {
    leaderChanged = true;
  }

  /** Hears that by this time the lead had left a broker to which producers may have sent. */
  void leadLeft(long atMs) {
    if (promptMs <= atMs) {
      left = true;
      leftAtMs = Math.max(leftAtMs, atMs);
      stallEndMs = Math.max(stallEndMs, atMs);
      formerLeaderIsSilent(atMs);
    }
  }

  /** Whether it matters that the former leader is silent. */
  boolean mindsFormerLeader(long nowMs) {
    return left && nowMs < leftAtMs + STEADY_WAIT_MS;
  }

  void formerLeaderIsSilent(long nowMs) {
    untilMs = Math.max(untilMs, Math.min(nowMs + RETRY_MS, leftAtMs + STEADY_WAIT_MS));
  }

  /**
   * Hears of an answer, before {@link #heard}. After an unusually slow one even an idle partition
   * waits as long again, since a record may be on its way, and TCP doubles its pauses. Brokers that
   * are always slow cause no such wait, which would otherwise follow each answer and never end.
   */
  void answered(long nowMs) {
    if (awaitedSinceMs == NEVER) {
      return;
    }
    long delayMs = nowMs - awaitedSinceMs;
    long stallMs = delays.excessMs(delayMs);
    if (stallMs >= STALL_MS) {
      stallEndMs = nowMs;
      untilMs = Math.max(untilMs, nowMs + Math.min(MAX_WAIT_MS, stallMs));
    }
    delays.add(delayMs);
  }

  /** Hears that the partition has given records, or is known to have no more. */
  void heard(List<TopicRecord> messages, long nowMs) {
    if (!waits(nowMs)) {
      behindMs = NEVER;
    }
    if ((leaderChanged || nowMs - awaitedSinceMs >= STALL_MS) && newestMs >= heardMs - ACTIVE_MS) {
      // Producers notice a fault later than the reader does, and then have a backlog to send.
      stallEndMs = nowMs;
      long waitMs =
          leaderChanged && wasSteady()
              ? STEADY_WAIT_MS
              : Math.min(MAX_WAIT_MS, 2 * (nowMs - heardMs));
      untilMs = Math.max(untilMs, nowMs + waitMs);
    }
    leaderChanged = false;
    heardMs = nowMs;
    awaitedSinceMs = NEVER;
    if (!messages.isEmpty()) {
      if (messages.get(0).timeMs() - STEADY_GAP_MS > newestMs) {
        steadySinceMs = messages.get(0).timeMs();
      }
      newestMs = Math.min(nowMs, messages.get(messages.size() - 1).timeMs());
      if (newestMs >= Math.max(stallEndMs, nowMs - STALL_MS)) {
        untilMs = 0;
        left = false;
        promptMs = nowMs;
        behindMs = NEVER;
      } else if (waits(nowMs)) {
        awaitIfGaining(nowMs);
      }
    }
  }

  /** Producers that are always late do not gain, and history is too far behind. */
  private void awaitIfGaining(long nowMs) {
    long lagMs = nowMs - newestMs;
    if (behindMs == NEVER) {
      behindMs = lagMs;
    } else if (lagMs <= Math.min(behindMs - STALL_MS, STEADY_WAIT_MS)) {
      behindMs = lagMs;
      untilMs = Math.max(untilMs, Math.min(nowMs + RETRY_MS, stallEndMs + STEADY_WAIT_MS));
    }
  }

  /**
   * Hears that a new reader has found the leader changed since the record before its start. If the
   * job stands just at that record, an earlier reader was waiting for the producers there.
   *
   * @param standsAtMs when the reader's first batch opens
   * @param flows whether producers have found the new leader, and only have their backlog to send
   */
  void takeOver(long standsAtMs, long recordMs, boolean flows, long nowMs) {
    if (recordMs >= standsAtMs - STEADY_GAP_MS && recordMs <= standsAtMs + ACTIVE_MS) {
      stallEndMs = nowMs;
      long steadyUntilMs = Math.min(nowMs, recordMs) + STEADY_WAIT_MS;
      untilMs =
          Math.max(untilMs, flows ? Math.min(steadyUntilMs, nowMs + MAX_WAIT_MS) : steadyUntilMs);
    }
  }

  private boolean wasSteady() {
    return newestMs >= heardMs - STEADY_GAP_MS && newestMs - steadySinceMs >= STEADY_AFTER_MS;
  }

  /**
   * Whether the partition's end is worth asking for. It is during a wait too, until a new leader is
   * heard, since the wait that begins then would otherwise come on top of this one.
   */
  boolean wantsWord(long nowMs) {
    return leaderChanged || !waits(nowMs);
  }

  boolean waits(long nowMs) {
    return nowMs < untilMs;
  }
}
