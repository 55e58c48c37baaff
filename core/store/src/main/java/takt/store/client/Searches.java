package takt.store.client;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.World;
import takt.store.BlockRef;
import takt.store.StoreMessages.Search;
import takt.store.StoreMessages.Searched;
import takt.store.WorkerRoutes;
import takt.store.placement.BlockPlacement;

/**
 * Finds out which blocks no worker that answers has. It asks each block's first holder, and then
 * all workers for the rest. They look into their catalogs, and read nothing.
 */
final class Searches {
  /** A worker that has not answered by then has shown nothing. */
  private static final long PATIENCE_MS = 5000;

  private final EventLoop loop;
  private final Messenger messenger;
  private final WorkerRoutes routes;
  private final RandomGenerator random;
  private final Map<Long, Consumer<BitSet>> awaited = new HashMap<>();

  Searches(World world, Messenger messenger, WorkerRoutes routes) {
    loop = world.loop();
    this.messenger = messenger;
    this.routes = routes;
    random = world.random();
    messenger.on(Searched.class, (from, searched) -> answered(searched));
  }

  void start(List<BlockRef> refs, BlockPlacement placement, Consumer<List<BlockRef>> lacking) {
    Map<Integer, List<BlockRef>> byFirstHolder = new TreeMap<>();
    for (BlockRef ref : refs) {
      int[] holders = placement.holders(ref.id().shelf());
      if (holders.length > 0) {
        byFirstHolder.computeIfAbsent(holders[0], unused -> new ArrayList<>()).add(ref);
      }
    }
    new Round(refs, rest -> askAll(rest, placement, lacking)).ask(byFirstHolder);
  }

  private void askAll(
      List<BlockRef> refs, BlockPlacement placement, Consumer<List<BlockRef>> lacking) {
    Map<Integer, List<BlockRef>> bySeat = new TreeMap<>();
    for (int seat : refs.isEmpty() ? new int[0] : placement.answering()) {
      bySeat.put(seat, refs);
    }
    new Round(refs, lacking).ask(bySeat);
  }

  private void answered(Searched searched) {
    Consumer<BitSet> waiting = awaited.remove(searched.ticket());
    if (waiting != null) {
      waiting.accept(searched.found());
    }
  }

  /** Asks some workers at once. It ends when nothing is left to find, or nobody to wait for. */
  private final class Round {
    private final Set<BlockRef> left;
    private final Consumer<List<BlockRef>> lacking;
    private final Set<Long> tickets = new LinkedHashSet<>();
    private EventLoop.Timer patience = EventLoop.Timer.NONE;

    Round(List<BlockRef> refs, Consumer<List<BlockRef>> lacking) {
      left = new LinkedHashSet<>(refs);
      this.lacking = lacking;
    }

    void ask(Map<Integer, List<BlockRef>> bySeat) {
      patience = loop.schedule(bySeat.isEmpty() ? 0 : PATIENCE_MS, this::end);
      bySeat.forEach(
          (seat, refs) -> {
            long ticket = random.nextLong();
            tickets.add(ticket);
            awaited.put(ticket, found -> heard(ticket, refs, found));
            messenger.send(routes.to(seat, 0), new Search(ticket, refs));
          });
    }

    private void heard(long ticket, List<BlockRef> refs, BitSet found) {
      tickets.remove(ticket);
      found.stream().filter(i -> i < refs.size()).forEach(i -> left.remove(refs.get(i)));
      if (tickets.isEmpty() || left.isEmpty()) {
        end();
      }
    }

    private void end() {
      patience.cancel();
      tickets.forEach(awaited::remove);
      lacking.accept(List.copyOf(left));
    }
  }
}
