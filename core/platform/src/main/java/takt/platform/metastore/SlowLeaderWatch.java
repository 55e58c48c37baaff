package takt.platform.metastore;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Message;
import takt.base.Messenger;
import takt.platform.HostAndPort;

/**
 * Has a leader resign that is slow but alive. ZooKeeper replaces only one that is silent for two
 * seconds, and every commit of every job waits for it. Each member probes the others for its {@link
 * QuorumTimes}. Used on the loop.
 */
final class SlowLeaderWatch {
  /** A member of an earlier release drops it, and then no leader resigns. */
  @Message(tag = 632)
  record Probe(long dueMs) {}

  /** See {@link QuorumTimes#heard}. */
  @Message(tag = 633)
  record Echo(long dueMs, boolean isFit) {}

  private static final long PROBE_MS = 100;

  private final EventLoop loop;
  private final Messenger messenger;
  private final List<String> others;
  private final Supplier<@Nullable GuardedPeer> peer;
  private final QuorumTimes times;

  /**
   * @param peer gives this member's server, while one runs
   * @param blocking takes the resignation off the loop
   */
  SlowLeaderWatch(
      EventLoop loop,
      Messenger messenger,
      List<HostAndPort> members,
      int self,
      Supplier<@Nullable GuardedPeer> peer,
      Executor blocking) {
    this.loop = loop;
    this.messenger = messenger;
    this.peer = peer;
    times = new QuorumTimes(members.size());
    others =
        IntStream.range(0, members.size())
            .filter(member -> member != self)
            .mapToObj(member -> members.get(member).toString())
            .toList();
    messenger.on(
        Probe.class, (from, probe) -> messenger.send(from, new Echo(probe.dueMs(), isFit())));
    messenger.on(Echo.class, (from, echo) -> heard(from, echo, blocking));
  }

  void start() {
    long dueMs = loop.millis() + PROBE_MS;
    loop.schedule(
        PROBE_MS,
        () -> {
          GuardedPeer running = peer.get();
          if (running != null && running.isServing()) {
            times.probed(dueMs);
            others.forEach(other -> messenger.send(other, new Probe(dueMs)));
          }
          start();
        });
  }

  private boolean isFit() {
    GuardedPeer running = peer.get();
    return running != null && running.isServing() && times.isQuick(loop.millis());
  }

  private void heard(Messenger.Route from, Echo echo, Executor blocking) {
    int member = others.indexOf(from.address());
    GuardedPeer running = peer.get();
    if (member >= 0 && running != null) {
      times.heard(member, echo.dueMs(), echo.isFit(), loop.millis());
      if (running.leads() && times.takeTurnToResign(loop.millis())) {
        blocking.execute(running::resign);
      }
    }
  }
}
