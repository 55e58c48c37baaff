package takt.store.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.World;
import takt.store.BlockRef;
import takt.store.StoreMessages.Check;
import takt.store.StoreMessages.Checked;
import takt.store.WorkerRoutes;
import takt.store.placement.BlockPlacement;

/**
 * Has holders read blocks, to learn whether each has a sound copy. No block crosses the network. A
 * check asks one holder at a time, and another for what that one lacks.
 */
final class Checks {
  private static final int MOST_BLOCKS = 256;
  private static final long MOST_BYTES = 8 << 20;

  /** The pace of repair, so that a check does not crowd out a disk's other work. */
  private static final long BYTES_A_MS = 40_000;

  private static final long PATIENCE_MS = 5000;

  /** A block, and how many of its holders have failed to show it. */
  private record Item(BlockRef ref, int tries) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final WorkerRoutes routes;
  private final Map<Long, Consumer<BitSet>> awaited = new HashMap<>();
  private final RandomGenerator random;

  Checks(World world, Messenger messenger, WorkerRoutes routes) {
    loop = world.loop();
    this.messenger = messenger;
    this.routes = routes;
    random = world.random();
    messenger.on(Checked.class, (from, checked) -> answered(checked.ticket(), checked.sound()));
  }

  void start(
      List<BlockRef> refs,
      BlockPlacement placement,
      BooleanSupplier isWanted,
      Consumer<Boolean> allSound) {
    Run run = new Run(placement, isWanted, allSound);
    refs.forEach(ref -> run.queue(new Item(ref, 0)));
    loop.execute(run::proceed);
  }

  /** Not only the holders, since a get also takes a copy that is elsewhere. */
  void askEveryone(BlockRef ref, BlockPlacement placement, Runnable done) {
    BitSet asked = new BitSet();
    for (int seat : placement.answering()) {
      asked.set(seat);
      send(
          seat,
          List.of(ref),
          sound -> {
            asked.clear(seat);
            if (asked.isEmpty()) {
              done.run();
            }
          });
    }
    if (asked.isEmpty()) {
      loop.execute(done);
    }
  }

  private void send(int seat, List<BlockRef> refs, Consumer<BitSet> sound) {
    long ticket = random.nextLong();
    awaited.put(ticket, sound);
    loop.schedule(PATIENCE_MS, () -> answered(ticket, new BitSet()));
    messenger.send(routes.to(seat, 0), new Check(ticket, refs));
  }

  private void answered(long ticket, BitSet sound) {
    Consumer<BitSet> waiting = awaited.remove(ticket);
    if (waiting != null) {
      waiting.accept(sound);
    }
  }

  private final class Run {
    private final BlockPlacement placement;
    private final BooleanSupplier isWanted;
    private final Consumer<Boolean> allSound;
    private final NavigableMap<Integer, Deque<Item>> bySeat = new TreeMap<>();
    private boolean lacksOne;

    Run(BlockPlacement placement, BooleanSupplier isWanted, Consumer<Boolean> allSound) {
      this.placement = placement;
      this.isWanted = isWanted;
      this.allSound = allSound;
    }

    void queue(Item item) {
      int[] holders = placement.holders(item.ref().id().shelf());
      if (item.tries() < holders.length) {
        bySeat.computeIfAbsent(holders[item.tries()], unused -> new ArrayDeque<>()).add(item);
      } else {
        lacksOne = true;
      }
    }

    void proceed() {
      if (!isWanted.getAsBoolean()) {
        return;
      }
      if (lacksOne || bySeat.isEmpty()) {
        allSound.accept(!lacksOne);
        return;
      }
      int seat = bySeat.firstKey();
      Deque<Item> waiting = bySeat.firstEntry().getValue();
      List<Item> items = new ArrayList<>();
      long sizeBytes = 0;
      while (!waiting.isEmpty() && items.size() < MOST_BLOCKS && sizeBytes < MOST_BYTES) {
        sizeBytes += waiting.element().ref().sizeBytes();
        items.add(waiting.remove());
      }
      bySeat.values().removeIf(Deque::isEmpty);
      ask(seat, items, sizeBytes / BYTES_A_MS);
    }

    private void ask(int seat, List<Item> items, long pauseMs) {
      send(
          seat,
          items.stream().map(Item::ref).toList(),
          sound -> {
            for (int i = sound.nextClearBit(0); i < items.size(); i = sound.nextClearBit(i + 1)) {
              queue(new Item(items.get(i).ref(), items.get(i).tries() + 1));
            }
            loop.schedule(pauseMs, this::proceed);
          });
    }
  }
}
