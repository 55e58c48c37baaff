package takt.store.client;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.Checksum;
import takt.store.Pushes;
import takt.store.StoreMessages.Follow;
import takt.store.StoreMessages.Pushed;
import takt.store.StoreMessages.Unfollow;
import takt.store.WorkerRoutes;
import takt.store.placement.BlockPlacement;

/**
 * Has workers push the new output of the jobs that this node's readers expect. All its readers of a
 * job share one subscription, which ends soon after the last has fallen behind or left.
 */
final class Subscriptions {
  /** Bridges the time in which a reader deals with one commit before it expects the next. */
  private static final long LINGER_MS = 2000;

  /** The workers are reminded in turn, since reminding hundreds at once would hold up a batch. */
  private static final long ROUND_MS = Pushes.LEASE_MS / 3;

  private static final long LEAST_TICK_MS = 20;

  private record Listener(long job, BiConsumer<BlockRef, byte[]> action) {}

  private static final class Reader {
    final IntPredicate seats;

    Reader(IntPredicate seats) {
      this.seats = seats;
    }
  }

  /** How far one worker's pushes have come, and how far it has been told so. */
  private static final class Count {
    long receivedBytes;
    long confirmedBytes;
  }

  private final EventLoop loop;
  private final Messenger messenger;
  private final WorkerRoutes routes;
  private final BiConsumer<BlockRef, byte[]> arrived;
  private final Map<Long, Subscription> byJob = new LinkedHashMap<>();
  private final List<Listener> listeners = new ArrayList<>();
  private BlockPlacement placement;

  Subscriptions(
      EventLoop loop,
      Messenger messenger,
      WorkerRoutes routes,
      BlockPlacement placement,
      BiConsumer<BlockRef, byte[]> arrived) {
    this.loop = loop;
    this.messenger = messenger;
    this.routes = routes;
    this.placement = placement;
    this.arrived = arrived;
    messenger.on(Pushed.class, this::receive);
  }

  void use(BlockPlacement next) {
    BlockPlacement before = placement;
    placement = next;
    for (int seat : next.answering()) {
      if (!before.isSameProcess(seat, next.roster().member(seat))) {
        byJob.values().forEach(subscription -> subscription.remind(seat));
      }
    }
  }

  Blocks.Request expect(long job, IntPredicate seats) {
    Subscription subscription = byJob.computeIfAbsent(job, Subscription::new);
    Reader reader = new Reader(seats);
    subscription.readers.add(reader);
    for (int seat : placement.answering()) {
      if (seats.test(seat) && !subscription.followed.get(seat)) {
        subscription.remind(seat);
      }
    }
    return () -> {
      if (subscription.readers.remove(reader)) {
        subscription.lingering.put(seats, loop.millis() + LINGER_MS);
      }
    };
  }

  /** Whether a block should have come unasked. */
  boolean expects(BlockId id) {
    Subscription subscription = byJob.get(id.job());
    return subscription != null
        && id.kind() == BlockId.Kind.OUTPUT
        && !id.isSubstitute()
        && subscription.followed.get(id.maker());
  }

  Blocks.Request listen(long job, BiConsumer<BlockRef, byte[]> action) {
    Listener listener = new Listener(job, action);
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  private void receive(Route from, Pushed pushed) {
    long job = pushed.id().job();
    Subscription subscription = byJob.get(job);
    if (subscription == null || !subscription.wants(pushed.id().maker())) {
      if (subscription != null) {
        subscription.followed.clear(pushed.id().maker());
      }
      messenger.send(from, new Unfollow(job));
      return;
    }
    Count count = subscription.countOf(from);
    count.receivedBytes = pushed.sentBytes();
    if (count.receivedBytes - count.confirmedBytes >= Pushes.WINDOW_BYTES / 2) {
      subscription.remind(from);
    }
    // The checksum is computed from the bytes that came, so a manifest's reference matches only the
    // right bytes.
    byte[] bytes = ByteBufUtil.getBytes(pushed.bytes());
    BlockRef ref = new BlockRef(pushed.id(), bytes.length, Checksum.of(pushed.bytes()));
    for (Listener listener : listeners) {
      if (listener.job() == job) {
        listener.action().accept(ref, bytes);
      }
    }
    arrived.accept(ref, bytes);
  }

  private final class Subscription {
    final long job;
    final Set<Reader> readers = new HashSet<>();

    /** The seats that former readers wanted, and until when. */
    final Map<IntPredicate, Long> lingering = new HashMap<>();

    final BitSet followed = new BitSet();
    final Map<String, Count> counts = new HashMap<>();
    int nextTurn;

    Subscription(long job) {
      this.job = job;
      remindNext(0);
    }

    boolean wants(int seat) {
      return readers.stream().anyMatch(reader -> reader.seats.test(seat))
          || lingering.keySet().stream().anyMatch(seats -> seats.test(seat));
    }

    void remind(int seat) {
      followed.set(seat, wants(seat));
      if (followed.get(seat)) {
        remind(routes.to(seat, 0));
      }
    }

    Count countOf(Route worker) {
      return counts.computeIfAbsent(worker.address(), address -> new Count());
    }

    void remind(Route worker) {
      Count count = countOf(worker);
      count.confirmedBytes = count.receivedBytes;
      messenger.send(worker, new Follow(job, count.receivedBytes));
    }

    private void remindNext(int most) {
      int[] seats = placement.answering();
      for (int i = 0; i < Math.min(most, seats.length); i++) {
        nextTurn = (nextTurn + 1) % seats.length;
        remind(seats[nextTurn]);
      }
      int each = 1 + (int) (seats.length * LEAST_TICK_MS / ROUND_MS);
      loop.schedule(
          ROUND_MS * each / Math.max(1, seats.length),
          () -> {
            lingering.values().removeIf(untilMs -> untilMs <= loop.millis());
            if (readers.isEmpty() && lingering.isEmpty()) {
              byJob.remove(job);
            } else {
              remindNext(each);
            }
          });
    }
  }
}
