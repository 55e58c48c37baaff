package takt.engine.coordinator.archive;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import takt.base.Roster;
import takt.engine.archive.PackCarrier;
import takt.engine.archive.StoreCall;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.job.Pack;
import takt.engine.meta.Scope;
import takt.engine.policy.ArchiveTuning;

/** Hands a job's packs to the workers' {@link PackCarrier}s, until each has been carried. */
final class Errands {
  private static final int NOBODY = -1;

  /** In the place of a seat, while the leader looks for a pack that a worker has written. */
  private static final int LEADER = -2;

  private static final String ASTRAY =
      "a pack was written that the leader does not find; give all nodes the same store, as by AWS_ENDPOINT_URL";

  private static final class Errand {
    final PackCarrier.Order order;
    final Runnable done;
    int seat = NOBODY;
    long heardAtMs;
    String trouble = "";

    Errand(PackCarrier.Order order, Runnable done) {
      this.order = order;
      this.done = done;
    }
  }

  private final LeaderTerm term;
  private final Scope scope;
  private final long job;
  private final String address;

  /** By the pack's name, in the order of their turns. */
  private final Map<String, Errand> open = new LinkedHashMap<>();

  /** The workers that have failed in this round, and get no order until the next. */
  private final BitSet resting = new BitSet();

  private int turn;

  Errands(LeaderTerm term, Scope scope, long job, String address) {
    this.term = term;
    this.scope = scope;
    this.job = job;
    this.address = address;
    scope.every(ArchiveTuning.ROUND_MS, this::repeat);
  }

  /** Does nothing for a pack that has an errand. See {@link PackCarrier.Order} for {@code lost}. */
  void add(Pack pack, BitSet lost, Runnable done) {
    if (!open.containsKey(pack.name())) {
      long id = scope.world().random().nextLong();
      open.put(pack.name(), new Errand(new PackCarrier.Order(job, id, address, pack, lost), done));
    }
  }

  /** Drops the errands of all other packs, and begins these in this order. */
  void keepTo(List<Pack> packs) {
    Map<String, Errand> before = new HashMap<>(open);
    open.clear();
    for (Pack pack : packs) {
      Optional.ofNullable(before.get(pack.name())).ifPresent(its -> open.put(pack.name(), its));
    }
    handOut();
  }

  /** Why an errand that is still open has failed, or empty. */
  String trouble() {
    return open.values().stream()
        .map(errand -> errand.trouble)
        .filter(why -> !why.isEmpty())
        .findFirst()
        .orElse("");
  }

  void heard(PackCarrier.Report report) {
    Errand errand =
        open.values().stream().filter(one -> one.order.id() == report.id()).findAny().orElse(null);
    if (errand == null || errand.seat < 0) {
      return;
    }
    errand.heardAtMs = scope.millis();
    if (!report.isOver()) {
      return;
    }
    if (!report.trouble().isEmpty()) {
      failed(errand, errand.seat, report.trouble());
    } else if (errand.order.lost().isEmpty()) {
      lookForPack(errand);
    } else {
      finish(errand);
    }
  }

  /** A worker may have written to another store than the one that gets the description. */
  private void lookForPack(Errand errand) {
    int seat = errand.seat;
    Pack pack = errand.order.pack();
    errand.seat = LEADER;
    StoreCall.run(
        scope,
        () -> term.context().loader().archive(address).sizeOf(pack.name()),
        size -> {
          if (size.orElse(-1) == pack.sizeBytes()) {
            finish(errand);
          } else {
            failed(errand, seat, ASTRAY);
          }
        },
        why -> failed(errand, seat, "a pack was written that the leader cannot look for: " + why));
    handOut();
  }

  private void finish(Errand errand) {
    if (open.remove(errand.order.pack().name(), errand)) {
      errand.done.run();
    }
    handOut();
  }

  private void failed(Errand errand, int seat, String why) {
    errand.trouble = "on " + term.roster().member(seat).id() + ", " + why;
    resting.set(seat);
    errand.seat = NOBODY;
    handOut();
  }

  private void repeat() {
    resting.clear();
    for (Errand errand : open.values()) {
      if (errand.seat >= 0
          && scope.millis() - errand.heardAtMs > ArchiveTuning.CARRIER_SILENCE_MS) {
        errand.seat = NOBODY;
      } else if (errand.seat >= 0) {
        term.send(errand.seat, errand.order);
      }
    }
    handOut();
  }

  private void handOut() {
    BitSet busy = (BitSet) resting.clone();
    open.values().stream().filter(one -> one.seat >= 0).forEach(one -> busy.set(one.seat));
    Iterator<Errand> waiting = open.values().stream().filter(one -> one.seat == NOBODY).iterator();
    int[] up = term.roster().seats(standing -> standing == Roster.Standing.UP);
    for (int i = 0;
        i < up.length && waiting.hasNext() && busy.cardinality() < ArchiveTuning.PACKS_A_JOB;
        i++) {
      turn = (turn + 1) % up.length;
      if (!busy.get(up[turn])) {
        Errand errand = waiting.next();
        errand.seat = up[turn];
        errand.heardAtMs = scope.millis();
        busy.set(errand.seat);
        term.send(errand.seat, errand.order);
      }
    }
  }
}
