package takt.engine.coordinator.membership;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.base.Roster;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Machine;

/** The latest heartbeat of each worker. */
public final class HeartbeatTable {
  /**
   * @param lacksNote whether the process before this one stored a later note than this one found
   */
  private record Sighting(Heartbeat heartbeat, long atMs, long replaced, boolean lacksNote) {}

  private final Scope scope;
  private final Map<String, Sighting> byWorker = new TreeMap<>();

  /** The few workers whose latest heartbeat gives a reason. */
  private final Set<String> waiting = new TreeSet<>();

  public HeartbeatTable(Scope scope) {
    this.scope = scope;
  }

  /** Returns whether the heartbeat is the worker's newest. */
  public boolean record(Heartbeat heartbeat) {
    long nowMs = scope.millis();
    long incarnation = heartbeat.self().incarnation();
    Sighting last = byWorker.get(heartbeat.self().id());
    Sighting next;
    if (last == null) {
      next = new Sighting(heartbeat, nowMs, incarnation, false);
    } else if (last.heartbeat().self().incarnation() == incarnation) {
      if (heartbeat.sequence() <= last.heartbeat().sequence()) {
        return false;
      }
      next = new Sighting(heartbeat, nowMs, last.replaced(), last.lacksNote());
    } else if (last.replaced() == incarnation && nowMs - last.atMs() < FailureTuning.REPLACED_MS) {
      return false;
    } else {
      int stored = last.heartbeat().folder().lastNote();
      boolean lacksNote = stored != 0 && heartbeat.folder().firstNote() - stored < 0;
      next = new Sighting(heartbeat, nowMs, last.heartbeat().self().incarnation(), lacksNote);
    }
    byWorker.put(heartbeat.self().id(), next);
    if (heartbeat.reasons().isEmpty()) {
      waiting.remove(heartbeat.self().id());
    } else {
      waiting.add(heartbeat.self().id());
    }
    return true;
  }

  public Set<String> waiting() {
    return waiting;
  }

  /** The latest heartbeat of this very process, if there is one. */
  public @Nullable Heartbeat of(Roster.Member member) {
    Sighting last = byWorker.get(member.id());
    return last != null && last.heartbeat().self().incarnation() == member.incarnation()
        ? last.heartbeat()
        : null;
  }

  /** Whether the worker's latest process has found less on its disk than this earlier one left. */
  boolean hasLostDisk(Roster.Member earlier) {
    Sighting last = byWorker.get(earlier.id());
    if (last == null) {
      return false;
    }
    Heartbeat.Folder folder = last.heartbeat().folder();
    return folder.wasEmpty()
        || last.lacksNote()
        || (folder.formerIncarnation() != 0 && folder.formerIncarnation() != earlier.incarnation());
  }

  public int stolenPercent(Roster.Member member) {
    Heartbeat heartbeat = of(member);
    return heartbeat == null ? 0 : heartbeat.stolenPercent();
  }

  public long silentMs(String worker) {
    Sighting last = byWorker.get(worker);
    return last == null ? Long.MAX_VALUE : scope.millis() - last.atMs();
  }

  boolean isOverdue(String worker, int workers) {
    return silentMs(worker) > Heartbeat.intervalMs(workers) + FailureTuning.HEARTBEAT_GRACE_MS;
  }

  /** How many workers' heartbeats come on time. */
  public int heard() {
    return (int) byWorker.keySet().stream().filter(id -> !isOverdue(id, byWorker.size())).count();
  }

  public Map<String, Heartbeat> all() {
    Map<String, Heartbeat> all = new TreeMap<>();
    byWorker.forEach((id, sighting) -> all.put(id, sighting.heartbeat()));
    return all;
  }

  public Machine machineOf(Roster.Member member) {
    Heartbeat heartbeat = of(member);
    return heartbeat == null ? Machine.UNKNOWN : heartbeat.machine();
  }
}
