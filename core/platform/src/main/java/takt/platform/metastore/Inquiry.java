package takt.platform.metastore;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import takt.base.Added;
import takt.base.DiskSpace;
import takt.base.EventLoop;
import takt.base.Message;
import takt.base.Messenger;
import takt.platform.HostAndPort;
import takt.platform.RealWorld;

/** Asks members about themselves, over the cluster's own authenticated network. */
final class Inquiry {
  /**
   * @param zxid the write after which the tree's digest is wanted, or 0
   */
  @Message(tag = 320)
  record Question(long number, long zxid) {}

  /** The steps of a member's life, in order. Only a restart goes back to the first four. */
  enum Phase {
    /** It cannot write to its disk, and says nothing of its history until it can. */
    UNWRITABLE,
    /** It cannot read its folder whole, and says how far that may have reached. */
    UNREADABLE,
    /** It has not heard from enough members to know what its disk may have forgotten. */
    WAITING,
    /** It will follow, or be, only a leader that has all it may have forgotten. */
    JOINING,
    /** It has caught up since it started, but has no leader just now. */
    ELECTING,
    FOLLOWING,
    LEADING;

    boolean hasCaughtUp() {
      return compareTo(ELECTING) >= 0;
    }

    boolean isServing() {
      return compareTo(FOLLOWING) >= 0;
    }
  }

  /**
   * @param acceptedEpoch the highest that the member has promised to any would-be leader
   */
  record Report(
      Phase phase,
      MemberProgress progress,
      long acceptedEpoch,
      HistoryOrigin origin,
      long pid,
      String dir) {
    /** Whether it looks for a leader, and has promised to follow none as early as this. */
    boolean isShutOutOf(long epoch) {
      return (phase == Phase.JOINING || phase == Phase.ELECTING) && acceptedEpoch > epoch;
    }
  }

  /**
   * @param treeDigest 0 if the member cannot say
   * @param member the id of the one that answers, or empty before version 5
   */
  @Message(tag = 321)
  record Answer(
      long number, Report report, DiskSpace space, long treeDigest, @Added(5) String member) {}

  private final RealWorld world;
  private final Messenger messenger;
  private final List<String> addresses;
  private final Map<Integer, Answer> answers = new HashMap<>();
  private final Map<Integer, DiskSpace> spaces = new ConcurrentHashMap<>();
  private final Set<Integer> awaited = new HashSet<>();
  private CompletableFuture<Map<Integer, Answer>> result = new CompletableFuture<>();
  private EventLoop.Timer limit = EventLoop.Timer.NONE;
  private long number;

  /** Called on the loop. */
  Inquiry(RealWorld world, Messenger messenger, List<HostAndPort> members) {
    this.world = world;
    this.messenger = messenger;
    addresses = members.stream().map(HostAndPort::toString).toList();
    messenger.on(
        Answer.class,
        (from, answer) -> {
          int member = addresses.indexOf(from.address());
          if (answer.number() == number && awaited.contains(member) && counts(answer, member)) {
            answers.put(member, answer);
            spaces.put(member, answer.space());
            settle(member);
          }
        });
    messenger.onBroken((address, refused) -> settle(addresses.indexOf(address)));
  }

  /**
   * No member counts twice, or for another in a member's own census. Only the former holds for a
   * client, whose list may be in any order.
   */
  private boolean counts(Answer answer, int asked) {
    if (answer.member().isEmpty()) {
      return true;
    }
    return addresses.contains(messenger.address())
        ? answer.member().equals(MemberStatus.id(asked))
        : answers.values().stream().noneMatch(other -> other.member().equals(answer.member()));
  }

  /** Blocks, off the loop. Members that do not answer are left out. */
  Map<Integer, Report> ask(Set<Integer> members, long limitMs) {
    Map<Integer, Report> reports = new HashMap<>();
    answers(members, 0, limitMs).forEach((member, answer) -> reports.put(member, answer.report()));
    return reports;
  }

  /** Like {@link #ask}, with the digests of their trees after a write. */
  synchronized Map<Integer, Answer> answers(Set<Integer> members, long zxid, long limitMs) {
    return world
        .call(
            () -> {
              result = new CompletableFuture<>();
              answers.clear();
              awaited.addAll(members);
              Question question = new Question(++number, zxid);
              limit = world.loop().schedule(members.isEmpty() ? 0 : limitMs, this::finish);
              members.forEach(member -> messenger.send(addresses.get(member), question));
              return result;
            })
        .join();
  }

  /** May be called on any thread. */
  void send(int member, LogTail tail) {
    world.loop().execute(() -> messenger.send(addresses.get(member), tail));
  }

  /** The room on a member's disk, when it last answered. */
  DiskSpace spaceOf(int member) {
    return spaces.getOrDefault(member, DiskSpace.NONE);
  }

  private void settle(int member) {
    if (awaited.remove(member) && awaited.isEmpty()) {
      finish();
    }
  }

  private void finish() {
    limit.cancel();
    awaited.clear();
    result.complete(Map.copyOf(answers));
  }
}
