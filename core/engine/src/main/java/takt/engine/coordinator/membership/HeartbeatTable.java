package takt.engine.coordinator.membership;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.base.CpuUse;
import takt.base.Roster;
import takt.engine.meta.Scope;
import takt.engine.policy.FailureTuning;
import takt.engine.protocol.Heartbeat;
import takt.engine.protocol.Machine;

/** The latest heartbeat of each worker. */
public final class HeartbeatTable {
  private record Sighting(Heartbeat heartbeat, long atMs, long replaced) {}

  private final Scope scope;
  private final Map<String, Sighting> byWorker = new TreeMap<>();

  /** The few workers whose latest heartbeat gives a reason. */
  private final Set<String> waiting = new TreeSet<>();

  /** Kept until the roster changes, or a new process is heard. */
  private @Nullable Machines machines;

  private long machinesVersion;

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
      next = new Sighting(heartbeat, nowMs, incarnation);
    } else if (last.heartbeat().self().incarnation() == incarnation) {
      if (heartbeat.sequence() <= last.heartbeat().sequence()) {
        return false;
      }
      next = new Sighting(heartbeat, nowMs, last.replaced());
    } else if (last.replaced() == incarnation && nowMs - last.atMs() < FailureTuning.REPLACED_MS) {
      return false;
    } else {
      next = new Sighting(heartbeat, nowMs, last.heartbeat().self().incarnation());
    }
    if (last == null || last.heartbeat().self().incarnation() != incarnation) {
      machines = null;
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

  public int stolenPercent(Roster.Member member) {
    Heartbeat heartbeat = of(member);
    return heartbeat == null ? 0 : heartbeat.cpu().stolenPercent();
  }

  public int leftMillicores(Roster.Member member) {
    Heartbeat heartbeat = of(member);
    return (heartbeat == null ? CpuUse.UNKNOWN : heartbeat.cpu()).leftMillicores();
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

  /** How many attempts the workers ran when they were last heard. */
  public int attempts() {
    return (int)
        byWorker.values().stream()
            .flatMap(last -> last.heartbeat().jobs().stream())
            .filter(job -> job.committer() != null)
            .count();
  }

  public Map<String, Heartbeat> all() {
    Map<String, Heartbeat> all = new TreeMap<>();
    byWorker.forEach((id, sighting) -> all.put(id, sighting.heartbeat()));
    return all;
  }

  public Machines machines(Roster roster) {
    if (machines == null || machinesVersion != roster.version()) {
      machines = new Machines(roster.members(), this::machineOf);
      machinesVersion = roster.version();
    }
    return machines;
  }

  public Machine machineOf(Roster.Member member) {
    Heartbeat heartbeat = of(member);
    return heartbeat == null ? Machine.UNKNOWN : heartbeat.machine();
  }
}
