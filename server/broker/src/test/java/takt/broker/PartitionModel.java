package takt.broker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import takt.broker.BestCopy.Claim;

/**
 * One Kafka partition on three brokers, of which two must be in sync. Each step is drawn at random:
 * a broker hears news, appends, fetches, acknowledges, crashes or starts, or the controller changes
 * the leader or who is in sync. A record is just its epoch, since an epoch has one writer.
 */
final class PartitionModel {
  interface Rule extends BiFunction<List<Claim>, Integer, BestCopy> {}

  /** One version of the metadata. The two sets are bits. */
  private record Version(int epoch, int leader, int inSync, int eligible) {
    boolean trusts(int broker) {
      return has(inSync | eligible, broker);
    }
  }

  /** What a broker has stored: its log, and of its ledger what the log does not show. */
  private record Stored(List<Integer> log, int matched, int acknowledged) {
    static final Stored EMPTY = new Stored(List.of(), 0, 0);

    Stored with(List<Integer> records) {
      return new Stored(List.copyOf(records), matched, Math.min(acknowledged, records.size()));
    }

    Stored matching(int epoch) {
      return new Stored(log, epoch, acknowledged);
    }

    Stored appending(int epoch, int highWatermark) {
      List<Integer> longer = new ArrayList<>(log);
      longer.add(epoch);
      return new Stored(longer, matched, highWatermark).with(longer);
    }

    Copy whole() {
      return damaged(new BitSet(), true, true);
    }

    /** As {@link FolderSurvey} describes it, with some records broken. */
    Copy damaged(BitSet broken, boolean withEpochs, boolean withLedger) {
      int end = withLedger ? log.size() : broken.previousClearBit(log.size() - 1) + 1;
      List<Span> held = new ArrayList<>();
      List<Span> lost = new ArrayList<>();
      for (int offset = 0; offset < end; offset++) {
        boolean known = !broken.get(offset) || withEpochs || offset == end - 1;
        var span = new Span(offset, offset + 1, known ? log.get(offset) : Span.NO_EPOCH);
        if (known) {
          span.addTo(broken.get(offset) ? lost : held);
        } else {
          lost.add(span);
        }
      }
      int last = log.isEmpty() ? Span.NO_EPOCH : log.get(log.size() - 1);
      var reach = new RecordedLogEnd(Folders.TOPIC, 0, log.size(), last, acknowledged, matched);
      return new Copy("", 0, 0, end, held, lost, withLedger ? reach : RecordedLogEnd.UNKNOWN);
    }
  }

  private static final Copy WIPED = Copy.none(RecordedLogEnd.UNKNOWN);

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

    /** The last epoch for which it has cut its log, since it started. */
    int followed;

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

  /** The brokers that were in sync at the last acknowledgement, as bits. */
  private int acknowledgers;

  private int stops;

  PartitionModel(long seed, Rule rule) {
    random = new SplittableRandom(seed);
    this.rule = rule;
    for (Step step : Step.values()) {
      mix.addAll(Collections.nCopies(step.least + random.nextInt(4), step));
    }
  }

  int acknowledged() {
    return acknowledged.size();
  }

  int stops() {
    return stops;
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

  private String lossAfterAPowerCut() {
    String loss = "";
    for (int broker = 0; broker < 3 && loss.isEmpty(); broker++) {
      loss = lossWithOneBadDisk(broker) + lossWithOneGoodDisk(broker) + lossWithAllDamaged();
    }
    return loss;
  }

  /** The brokers must go on, with that disk as it is, empty, damaged, or as at any earlier time. */
  private String lossWithOneBadDisk(int bad) {
    Stored now = nodes.get(bad).disk;
    List<Copy> states = new ArrayList<>(List.of(now.whole(), WIPED, damaged(now), damaged(now)));
    nodes.get(bad).earlier.forEach(state -> states.add(state.whole()));
    for (Copy state : states) {
      List<Copy> copies = copies();
      copies.set(bad, state);
      BestCopy choice = choose(copies, newest());
      if (choice.loss().isPresent() || !startsWith(records(choice, copies), acknowledged)) {
        return describe(choice, copies);
      }
    }
    return "";
  }

  /** One broker that acknowledged is enough, whatever the others and the metadata have. */
  private String lossWithOneGoodDisk(int good) {
    List<Copy> copies = copies();
    for (int other = 0; other < 3; other++) {
      List<Stored> earlier = List.copyOf(nodes.get(other).earlier);
      Stored old = earlier.get(random.nextInt(earlier.size()));
      if (other != good) {
        copies.set(other, random.nextInt(4) == 0 ? WIPED : old.whole());
      }
    }
    BestCopy choice = choose(copies, versions.get(random.nextInt(versions.size())));
    boolean kept = startsWith(records(choice, copies), acknowledged);
    return kept || !has(acknowledgers, good) ? "" : describe(choice, copies);
  }

  /**
   * The brokers keep all that was acknowledged, or stop. While their ledgers and epochs last, they
   * must not stop for nothing, and an accepted loss keeps each intact record and reuses no offset.
   */
  private String lossWithAllDamaged() {
    boolean onlyRecords = random.nextBoolean();
    List<Copy> copies = new ArrayList<>();
    for (Stored disk : disks()) {
      Copy harmed = random.nextInt(4) == 0 ? WIPED : damaged(disk);
      copies.add(onlyRecords ? disk.damaged(broken(disk), true, true) : harmed);
    }
    BestCopy choice = choose(copies, newest());
    List<Integer> records = records(choice, copies);
    if (choice.loss().isEmpty()) {
      return startsWith(records, acknowledged) ? "" : describe(choice, copies);
    }
    stops++;
    boolean right = records.size() >= acknowledged.size() && records.contains(Span.NO_EPOCH);
    for (int offset = 0; right && offset < acknowledged.size(); offset++) {
      int at = offset;
      int epoch = acknowledged.get(at);
      boolean intact =
          copies.stream()
              .flatMap(copy -> copy.held().stream())
              .anyMatch(span -> span.holds(at) && span.epoch() == epoch);
      right = records.get(at) == (intact ? epoch : Span.NO_EPOCH);
    }
    return right || !onlyRecords ? "" : describe(choice, copies);
  }

  private Copy damaged(Stored disk) {
    return disk.damaged(broken(disk), random.nextBoolean(), random.nextInt(4) > 0);
  }

  /** A record or two, or a whole end. */
  private BitSet broken(Stored disk) {
    int size = disk.log.size();
    BitSet broken = new BitSet();
    broken.set(random.nextInt(size + 1));
    broken.set(random.nextBoolean() ? random.nextInt(size + 1) : size, size);
    return broken;
  }

  private String describe(BestCopy choice, List<Copy> copies) {
    return "%s is lost from %s as %s, by %s, after %s"
        .formatted(acknowledged, disks(), copies, choice, versions);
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
      node.disk = node.disk.matching(next.epoch);
      node.epochStart = node.disk.log.size();
      node.matched.clear();
    }
    node.applied = Math.min(version, versions.size() - 1);
  }

  private void append(int broker) {
    if (leads(broker)) {
      Node node = nodes.get(broker);
      node.disk = node.disk.appending(belief(broker).epoch, highWatermark(node));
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
      } else if (node.followed != belief(broker).epoch) {
        node.followed = belief(broker).epoch;
        node.disk = node.disk.matching(node.followed);
      } else {
        nodes.get(from).matched.put(broker, ours.size());
        if (ours.size() < theirs.size() && random.nextInt(4) > 0) {
          node.disk = node.disk.appending(theirs.get(ours.size()), highWatermark(node));
        }
      }
    }
  }

  private int highWatermark(Node node) {
    return startsWith(node.disk.log, acknowledged) ? acknowledged.size() : node.disk.acknowledged;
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
        acknowledgers = inSync;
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
    if (now.trusts(broker) || nodes.get(now.leader).life != Life.SERVING) {
      BestCopy choice = choose(copies(), now);
      node.disk = node.disk.with(records(choice, copies())).matching(choice.rank());
    }
    node.life = Life.CAUGHT_UP;
    node.followed = -1;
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

  private BestCopy choose(List<Copy> copies, Version version) {
    return rule.apply(
        IntStream.range(0, 3)
            .mapToObj(each -> new Claim(copies.get(each), version.trusts(each)))
            .toList(),
        version.epoch);
  }

  /** What {@link Rebuild} makes of a choice. A gap has no epoch. */
  private static List<Integer> records(BestCopy choice, List<Copy> copies) {
    List<Integer> log =
        new ArrayList<>(Collections.nCopies((int) choice.best().end(), Span.NO_EPOCH));
    for (Copy copy : copies) {
      for (Span span : copy.heldOf(choice.best())) {
        Collections.fill(log.subList((int) span.from(), (int) span.to()), span.epoch());
      }
    }
    return log;
  }

  private List<Copy> copies() {
    return new ArrayList<>(disks().stream().map(Stored::whole).toList());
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
