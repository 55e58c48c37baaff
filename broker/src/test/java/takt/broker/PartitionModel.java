package takt.broker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import takt.broker.Choice.Claim;

/**
 * One Kafka partition on three brokers, of which two must be in sync. Each step is drawn at random:
 * a broker hears news, appends, fetches, acknowledges, crashes or starts, or the controller changes
 * the leader or who is in sync. A record is just its epoch, since an epoch has one writer.
 */
final class PartitionModel {
  interface Rule extends Function<List<Claim>, Copy> {}

  /** One version of the metadata. The two sets are bits. */
  private record Version(int epoch, int leader, int inSync, int eligible) {
    boolean trusts(int broker) {
      return has(inSync | eligible, broker);
    }
  }

  /** What a broker has stored. */
  private record Stored(List<Integer> log, Roles roles) {
    static final Stored EMPTY = new Stored(List.of(), Roles.NONE);

    Stored with(List<Integer> records) {
      return new Stored(List.copyOf(records), roles);
    }

    Stored noting(int led, int followed) {
      return new Stored(log, roles.and(new Roles(led, followed)));
    }
  }

  /** The seed picks how often each is drawn. */
  private enum Step {
    HEAR(5),
    FETCH(8),
    APPEND(2),
    TAKE_INTO_SYNC(4),
    DROP_FROM_SYNC(0),
    ELECT(1),
    CRASH(0);

    final int least;

    Step(int least) {
      this.least = least;
    }
  }

  private enum Life {
    DOWN,
    CAUGHT_UP,
    SERVING
  }

  private static final class Node {
    Stored disk = Stored.EMPTY;
    final Set<Stored> earlier = new LinkedHashSet<>(List.of(Stored.EMPTY));
    Life life = Life.SERVING;
    int applied;

    /** While it leads: where its epoch began, and how much each follower has asked past. */
    int epochStart;

    final Map<Integer, Integer> matched = new HashMap<>();
  }

  private final SplittableRandom random;
  private final Rule rule;
  private final List<Node> nodes = List.of(new Node(), new Node(), new Node());
  private final List<Version> versions = new ArrayList<>(List.of(new Version(0, 0, 7, 0)));
  private final List<Step> mix = new ArrayList<>();
  private List<Integer> acknowledged = List.of();

  PartitionModel(long seed, Rule rule) {
    random = new SplittableRandom(seed);
    this.rule = rule;
    nodes.forEach(node -> node.disk = Stored.EMPTY.noting(-1, 0));
    nodes.get(0).disk = Stored.EMPTY.noting(0, -1);
    for (Step step : Step.values()) {
      mix.addAll(Collections.nCopies(step.least + random.nextInt(4), step));
    }
  }

  int acknowledged() {
    return acknowledged.size();
  }

  /** Takes steps, and describes the first loss; empty if there is none. */
  String run(int steps) {
    int stalled = -1;
    for (int count = 0; count < steps; count++) {
      List<Stored> before = disks();
      int news = acknowledged.size() + versions.size();
      // One broker at a time stalls, for a while.
      stalled = random.nextInt(12) == 0 ? random.nextInt(4) : stalled;
      int acting = random.nextInt(3);
      if (acting != stalled) {
        step(acting);
      }
      if (before.equals(disks()) && news == acknowledged.size() + versions.size()) {
        continue;
      }
      for (int broker = 0; broker < 3; broker++) {
        if (!before.get(broker).equals(nodes.get(broker).disk)) {
          nodes.get(broker).earlier.add(before.get(broker));
        }
      }
      String loss = acknowledged.isEmpty() ? "" : lossAfterAPowerCut();
      if (!loss.isEmpty()) {
        return loss;
      }
    }
    return "";
  }

  /** Tries each disk as it is, empty, without its tail, and as it was at every earlier time. */
  private String lossAfterAPowerCut() {
    for (int bad = 0; bad < 3; bad++) {
      Stored now = nodes.get(bad).disk;
      List<Stored> states = new ArrayList<>(nodes.get(bad).earlier);
      states.add(now);
      states.add(now.with(now.log.subList(0, random.nextInt(now.log.size() + 1))));
      for (Stored state : states) {
        List<Stored> disks = new ArrayList<>(disks());
        disks.set(bad, state);
        if (!startsWith(records(rule.apply(claims(disks))), acknowledged)) {
          return "%s is lost from %s, with disk %d bad, after %s"
              .formatted(acknowledged, disks, bad, versions);
        }
      }
    }
    return "";
  }

  private void step(int broker) {
    Node node = nodes.get(broker);
    Step step = mix.get(random.nextInt(mix.size()));
    if (node.life == Life.DOWN) {
      catchUp(broker);
    } else if (node.life == Life.CAUGHT_UP) {
      register(broker);
    } else {
      switch (step) {
        case HEAR -> apply(broker);
        case FETCH -> {
          fetch(broker);
          acknowledge(belief(broker).leader);
        }
        case APPEND -> append(broker);
        case TAKE_INTO_SYNC -> takeIntoSync(broker);
        case DROP_FROM_SYNC -> dropFromSync(broker);
        case ELECT -> elect(broker);
        case CRASH -> node.life = random.nextBoolean() ? Life.DOWN : node.life;
      }
    }
  }

  private void apply(int broker) {
    Node node = nodes.get(broker);
    int version =
        (node.applied < 0 || random.nextInt(4) > 0) ? versions.size() - 1 : node.applied + 1;
    Version next = versions.get(Math.min(version, versions.size() - 1));
    if (next.leader == broker && (!leads(broker) || belief(broker).epoch < next.epoch)) {
      node.disk = node.disk.noting(next.epoch, -1);
      node.epochStart = node.disk.log.size();
      node.matched.clear();
    } else if (next.leader != broker) {
      node.disk = node.disk.noting(-1, next.epoch);
    }
    node.applied = Math.min(version, versions.size() - 1);
  }

  private void append(int broker) {
    if (leads(broker)) {
      Node node = nodes.get(broker);
      List<Integer> log = new ArrayList<>(node.disk.log);
      log.add(belief(broker).epoch);
      node.disk = node.disk.with(log);
    }
  }

  /** A follower's request shows the leader how far it is, before any answer arrives. */
  private void fetch(int broker) {
    Node node = nodes.get(broker);
    if (leads(broker)) {
      return;
    }
    int from = belief(broker).leader;
    if (leads(from) && belief(from).epoch == belief(broker).epoch) {
      List<Integer> theirs = nodes.get(from).disk.log;
      List<Integer> ours = node.disk.log;
      if (!startsWith(theirs, ours)) {
        node.disk = node.disk.with(ours.subList(0, ours.size() - 1));
      } else {
        nodes.get(from).matched.put(broker, ours.size());
        if (ours.size() < theirs.size() && random.nextInt(4) > 0) {
          node.disk = node.disk.with(theirs.subList(0, ours.size() + 1));
        }
      }
    }
  }

  private void acknowledge(int broker) {
    if (leads(broker)) {
      Node node = nodes.get(broker);
      int epoch = belief(broker).epoch;
      int inSync =
          versions.stream()
              .filter(each -> each.epoch == epoch)
              .reduce(newest(), (a, b) -> b)
              .inSync;
      int end = Integer.bitCount(inSync) < 2 ? 0 : node.disk.log.size();
      for (int other = 0; other < 3; other++) {
        if (other != broker && has(inSync, other)) {
          end = Math.min(end, node.matched.getOrDefault(other, 0));
        }
      }
      if (end > acknowledged.size()) {
        acknowledged = node.disk.log.subList(0, end);
      }
    }
  }

  private void takeIntoSync(int broker) {
    Version now = newest();
    Node leader = nodes.get(now.leader);
    if (leads(now.leader)
        && belief(now.leader).epoch == now.epoch
        && !has(now.inSync, broker)
        && leader.matched.getOrDefault(broker, -1)
            >= Math.max(leader.epochStart, acknowledged.size())) {
      commit(new Version(now.epoch, now.leader, now.inSync | 1 << broker, 0));
    }
  }

  private boolean dropFromSync(int broker) {
    Version now = newest();
    if (broker == now.leader || !now.trusts(broker)) {
      return false;
    }
    int inSync = now.inSync & ~(1 << broker);
    int eligible = now.eligible & ~(1 << broker);
    boolean needed = Integer.bitCount(inSync) < 2;
    return commit(
        new Version(now.epoch, now.leader, inSync, needed ? eligible | 1 << broker : eligible));
  }

  private boolean elect(int broker) {
    Version now = newest();
    if (has(now.inSync, broker)) {
      return commit(new Version(now.epoch + 1, broker, now.inSync, now.eligible));
    }
    return has(now.eligible, broker)
        && commit(
            new Version(
                now.epoch + 1, broker, 1 << broker, (now.eligible | now.inSync) & ~(1 << broker)));
  }

  /** What {@link CatchUp} does. */
  private void catchUp(int broker) {
    Node node = nodes.get(broker);
    Version now = newest();
    node.disk = node.disk.noting(copyOf(node.disk).roles().led(), -1);
    if (now.trusts(broker) || nodes.get(now.leader).life != Life.SERVING) {
      node.disk = node.disk.with(records(rule.apply(claims(disks()))));
    }
    node.life = Life.CAUGHT_UP;
    node.applied = -1;
    nodes.forEach(each -> each.matched.remove(broker));
  }

  /** A broker that has started again leads only in a new epoch, and keeps its trust. */
  private void register(int broker) {
    if (newest().leader == broker) {
      int next = (broker + 1 + random.nextInt(2)) % 3;
      int other = 3 - broker - next;
      next = newest().trusts(next) ? next : other;
      if (!elect(newest().trusts(next) ? next : broker)) {
        return;
      }
    }
    if (newest().leader == broker || !newest().trusts(broker) || dropFromSync(broker)) {
      nodes.get(broker).life = Life.SERVING;
      nodes.get(broker).applied = -1;
      apply(broker);
    }
  }

  /** A change needs two voters. */
  private boolean commit(Version version) {
    return nodes.stream().filter(each -> each.life != Life.DOWN).count() >= 2
        && versions.add(version);
  }

  private List<Claim> claims(List<Stored> disks) {
    return IntStream.range(0, 3)
        .mapToObj(each -> new Claim(copyOf(disks.get(each)), newest().trusts(each)))
        .toList();
  }

  private static List<Integer> records(Copy copy) {
    List<Integer> log = new ArrayList<>();
    for (Span span : copy.held()) {
      while (log.size() < span.to()) {
        log.add(span.epoch());
      }
    }
    return log;
  }

  private static Copy copyOf(Stored disk) {
    List<Span> spans = new ArrayList<>();
    for (int offset = 0; offset < disk.log.size(); offset++) {
      new Span(offset, offset + 1, disk.log.get(offset)).addTo(spans);
    }
    Roles roles = disk.noting(Span.lastEpoch(spans), -1).roles;
    return new Copy("", 0, 0, disk.log.size(), spans, List.of(), roles);
  }

  private List<Stored> disks() {
    return nodes.stream().map(each -> each.disk).toList();
  }

  private boolean leads(int broker) {
    Node node = nodes.get(broker);
    return node.life == Life.SERVING && node.applied >= 0 && belief(broker).leader == broker;
  }

  private Version belief(int broker) {
    return versions.get(nodes.get(broker).applied);
  }

  private Version newest() {
    return versions.get(versions.size() - 1);
  }

  private static boolean has(int set, int broker) {
    return (set >> broker & 1) == 1;
  }

  private static boolean startsWith(List<Integer> log, List<Integer> start) {
    return log.size() >= start.size() && log.subList(0, start.size()).equals(start);
  }
}
