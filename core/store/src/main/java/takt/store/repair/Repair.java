package takt.store.repair;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.base.Roster.Standing;
import takt.base.World;
import takt.store.BlockRef;
import takt.store.StoreMessages.Block;
import takt.store.StoreMessages.Copies;
import takt.store.StoreMessages.Offer;
import takt.store.StoreMessages.Reply;
import takt.store.StoreMessages.Status;
import takt.store.WorkerRoutes;
import takt.store.disk.IndexRun;
import takt.store.disk.IndexRun.Place;
import takt.store.disk.LocalBlocks;
import takt.store.placement.BlockPlacement;
import takt.store.repair.PendingReplicas.Debt;

/**
 * Offers this worker's blocks to their other holders, and sends those that they ask for. When all
 * is well that is one offer a second, to each peer in turn. After a change it is up to fifty.
 */
public final class Repair {

  private static final int MOST_OFFERED = 1024;
  private static final long HURRY_GAP_MS = 20;

  /** At a lower pace offers are up to this many times as short, and as rare. */
  private static final int MOST_THINNING = 5;

  private static final long IDLE_GAP_MS = 250;

  /**
   * In the routine round, a peer with blocks to confirm is treated as if it had waited this much
   * longer.
   */
  private static final long HEAD_START_MS = 30_000;

  /** Some consecutive rows that an offer names. */
  private record Span(Debt debt, IndexRun run, int fromRow, int toRow) {}

  /** An offer under way. It is cut if more was owed than it could name. */
  record Pending(long ticket, List<Span> spans, int blocks, boolean isCut, boolean toldOfLoss) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final RepairPace pace;
  private final String workerId;
  private final LocalBlocks storage;
  private final PendingReplicas pendingReplicas;
  private final SurplusCleaner surplus;
  private final WorkerRoutes routes;
  private long nextTicket;
  private long pacedUntilMs = Long.MIN_VALUE;
  private boolean isHurrying;
  private boolean isReading;
  private long readingSinceMs;

  public Repair(
      World world,
      Messenger messenger,
      String workerId,
      LocalBlocks storage,
      PendingReplicas pendingReplicas,
      RepairPace pace) {
    this.pace = pace;
    this.loop = world.loop();
    this.messenger = messenger;
    this.workerId = workerId;
    this.storage = storage;
    this.pendingReplicas = pendingReplicas;
    surplus = new SurplusCleaner(loop, storage, pendingReplicas);
    routes = new WorkerRoutes(world);
    nextTicket = world.random().nextLong();
    messenger.on(Reply.class, this::receive);
  }

  public void use(BlockPlacement placement) {
    routes.use(placement);
    pendingReplicas.use(placement);
    surplus.rosterChanged();
  }

  /** Called about once a second. An empty offer still finds out whether a peer has lost blocks. */
  public void tick() {
    surplus.tick();
    pendingReplicas.peers().stream()
        .filter(peer -> !peer.debts.isEmpty() && !isUrgent(peer) && mayOffer(peer))
        .min(Comparator.comparingLong(p -> p.lastOfferMs - (p.isOwed() ? HEAD_START_MS : 0)))
        .ifPresent(peer -> offer(peer, true));
    hurry();
  }

  /** Works through what cannot wait for the routine round, if there is any. */
  public void hurry() {
    if (isHurrying || pendingReplicas.peers().stream().noneMatch(this::isUrgent)) {
      return;
    }
    isHurrying = true;
    loop.schedule(
        HURRY_GAP_MS * thinning(),
        () -> {
          isHurrying = false;
          List<RepairPeer> due =
              pendingReplicas.peers().stream()
                  .filter(peer -> isUrgent(peer) && mayOffer(peer))
                  .sorted(Comparator.comparingLong(peer -> peer.lastOfferMs))
                  .toList();
          for (RepairPeer peer : due) {
            if (offer(peer, peer.mustHear)) {
              break;
            }
          }
          hurry();
        });
  }

  private int thinning() {
    return (int) Math.min(MOST_THINNING, 1 / pace.share());
  }

  private boolean isUrgent(RepairPeer peer) {
    return peer.mustHear
        || peer.hasBacklog
        || loop.millis() < peer.hurryUntilMs
        || (pendingReplicas.is(Standing.LEAVING) && peer.isOwed());
  }

  private boolean mayOffer(RepairPeer peer) {
    return !isReading && loop.millis() >= Math.max(pacedUntilMs, peer.nextOfferMs);
  }

  /** Returns whether it sent one. */
  private boolean offer(RepairPeer peer, boolean evenIfEmpty) {
    long nowMs = loop.millis();
    List<Span> spans = new ArrayList<>();
    List<BlockRef> refs = new ArrayList<>();
    int most = MOST_OFFERED / thinning();
    // What cannot be replaced is small, and must not wait behind gigabytes that can.
    for (Debt debt :
        peer.debts.stream().sorted(Comparator.comparing(Debt::isReplaceable)).toList()) {
      if (nowMs < debt.notBeforeMs) {
        continue;
      }
      for (Map.Entry<IndexRun, Integer> owed : debt.owed.entrySet()) {
        if (refs.size() == most) {
          break;
        }
        IndexRun run = owed.getKey();
        int fromRow = owed.getValue();
        int toRow = Math.min(run.ripe(nowMs), fromRow + most - refs.size());
        if (toRow > fromRow) {
          spans.add(new Span(debt, run, fromRow, toRow));
        }
        for (int row = fromRow; row < toRow; row++) {
          refs.add(new Place(run, row).ref());
        }
      }
    }
    if (refs.isEmpty() && !evenIfEmpty) {
      peer.hasBacklog = false;
      peer.nextOfferMs = nowMs + IDLE_GAP_MS;
      return false;
    }
    Pending pending =
        new Pending(nextTicket++, spans, refs.size(), refs.size() == most, peer.mustHear);
    peer.pending = pending;
    peer.lastOfferMs = nowMs;
    peer.nextOfferMs = nowMs + WorkerRoutes.backoffMs(500, peer.unanswered, 4000);
    messenger.send(
        routes.to(peer.seat, peer.unanswered++),
        new Offer(peer.member.id(), pending.ticket, workerId, storage.generation(), refs));
    return true;
  }

  private void receive(Route from, Reply reply) {
    reply.trimMarks().forEach(storage::trim);
    RepairPeer peer = pendingReplicas.peer(reply.from());
    Pending pending = peer == null ? null : peer.pending;
    if (peer == null
        || pending == null
        || pending.ticket != reply.ticket()
        || pending.blocks != reply.statuses().size()) {
      return;
    }
    routes.heard(from, peer.unanswered > 1);
    peer.pending = null;
    peer.unanswered = 0;
    peer.mustHear &= !pending.toldOfLoss;
    peer.nextOfferMs = loop.millis();
    if (pendingReplicas.vouches(peer, reply.generation())) {
      settle(from, peer, pending, reply);
    }
    hurry();
  }

  private void settle(Route from, RepairPeer peer, Pending pending, Reply reply) {
    List<Place> asked = new ArrayList<>();
    int confirmed = 0;
    int next = 0;
    for (Span span : pending.spans) {
      List<Status> statuses = reply.statuses().subList(next, next + span.toRow - span.fromRow);
      next += statuses.size();
      if (span.debt.owed.getOrDefault(span.run, -1) == span.fromRow
          && surplus.mayCount(span.run, reply.rosterVersion())) {
        confirmed += settle(span, statuses, asked);
      }
    }
    peer.hasBacklog = pending.isCut || confirmed < pending.blocks;
    peer.fruitless = confirmed > 0 || !asked.isEmpty() || !peer.hasBacklog ? 0 : peer.fruitless + 1;
    peer.nextOfferMs += peer.fruitless == 0 ? 0 : WorkerRoutes.backoffMs(25, peer.fruitless, 2000);
    if (!asked.isEmpty()) {
      send(from, asked);
    }
    surplus.dropConfirmed();
  }

  /** Moves a debt past the rows that need nothing more, and returns their number. */
  private int settle(Span span, List<Status> statuses, List<Place> asked) {
    int firstOwed = span.fromRow;
    for (int row = span.fromRow; row < span.toRow; row++) {
      Status status = statuses.get(row - span.fromRow);
      Place place = new Place(span.run, row);
      boolean isSettled =
          status == Status.STORED
              || status == Status.TRIMMED
              || !storage.wanted.wants(place.ref().id());
      if (!isSettled && place.isSuspect()) {
        // Another holder must supply this one. It is owed again if it ever reads well.
        surplus.keep(span.run.segment);
        isSettled = true;
      } else if (!isSettled && status == Status.ABSENT) {
        asked.add(place);
      }
      firstOwed += isSettled && row == firstOwed ? 1 : 0;
    }
    if (firstOwed == span.run.count()) {
      span.debt.owed.remove(span.run);
    } else {
      span.debt.owed.put(span.run, firstOwed);
    }
    return firstOwed - span.fromRow;
  }

  /**
   * How long a retiring worker has waited to read copies that it hands over, or 0. It gets no
   * writes, so nothing else would show that its disk hangs.
   */
  public long stalledMs() {
    return isReading && pendingReplicas.isRetiring() ? loop.millis() - readingSinceMs : 0;
  }

  private void send(Route to, List<Place> places) {
    long sizeBytes = places.stream().mapToLong(place -> place.ref().sizeBytes()).sum();
    pacedUntilMs = Math.max(pacedUntilMs, loop.millis()) + pace.msFor(sizeBytes);
    isReading = true;
    readingSinceMs = loop.millis();
    storage.read(
        places,
        true,
        (List<@Nullable ByteBuf> results) -> {
          isReading = false;
          List<Block> blocks = new ArrayList<>();
          for (int i = 0; i < places.size(); i++) {
            ByteBuf bytes = results.get(i);
            if (bytes != null) {
              blocks.add(new Block(places.get(i).ref(), bytes));
            }
          }
          messenger.send(to, new Copies(blocks));
        });
  }
}
