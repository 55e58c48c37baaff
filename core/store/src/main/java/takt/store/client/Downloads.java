package takt.store.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.base.World;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.Checksum;
import takt.store.RecomputeRequests;
import takt.store.StoreMessages.Fetch;
import takt.store.StoreMessages.Fetched;
import takt.store.StoreMessages.Here;
import takt.store.StoreMessages.NotHere;
import takt.store.StoreMessages.Queued;
import takt.store.StoreMessages.Seek;
import takt.store.WorkerRoutes;
import takt.store.placement.BlockPlacement;

/**
 * A client's gets. Unless its block is pushed here, a get tries its own node and then the holders,
 * one after another. Then it searches in rounds that back off: first around the shelf's home, then
 * among all workers. A worker that lacks the block may get it later, so a get never gives up. If no
 * worker claims a block of output, and all its holders deny it, one is asked to make it again.
 */
final class Downloads {
  /** How much is being fetched from holders at once. Further gets wait their turn. */
  private static final long WINDOW_BYTES = 32 << 20;

  private static final int LEAST_COST_BYTES = 128 << 10;

  /** The next holder is asked after this long, and the time that all open fetches should take. */
  private static final long HEDGE_MS = 30;

  private static final long BUSY_PATIENCE_MS = 1000;
  private static final long QUEUED_PATIENCE_MS = 30_000;
  private static final long ASSUMED_BYTES_PER_MS = 100_000;
  private static final int ASSUMED_OVERHEAD_BYTES = 8 << 10;

  private final EventLoop loop;
  private final Messenger messenger;
  private final WorkerRoutes routes;
  private final Predicate<BlockId> isPushed;
  private final Map<Long, Download> byTicket = new LinkedHashMap<>();
  private final Map<BlockRef, List<Download>> byRef = new HashMap<>();
  private final EarlyBlocks early;
  private final Set<Download> queue = new LinkedHashSet<>();

  /** Addresses that let a fetch wait and have not delivered since. They are tried last. */
  private final Set<String> silent = new HashSet<>();

  /** When each address last delivered a block. */
  private final Map<String, Long> deliveredAtMs = new HashMap<>();

  /** Until when each address that has many readers is known to work through its queue. */
  private final Map<String, Long> queuedUntilMs = new HashMap<>();

  /** The gets that search, in the order in which they began to. */
  private final Set<Download> searching = new LinkedHashSet<>();

  private BlockPlacement placement;
  private long nextTicket;
  private long windowBytes;
  private long movingBytes;

  /**
   * @param isPushed whether a block's maker should have pushed it here
   */
  Downloads(
      World world,
      Messenger messenger,
      WorkerRoutes routes,
      BlockPlacement placement,
      Predicate<BlockId> isPushed) {
    this.isPushed = isPushed;
    this.loop = world.loop();
    this.messenger = messenger;
    this.routes = routes;
    this.placement = placement;
    early = new EarlyBlocks(loop);
    nextTicket = world.random().nextLong();
    messenger.on(Fetched.class, (from, m) -> with(m.ticket(), d -> d.fetched(from, m)));
    messenger.on(
        RecomputeRequests.Progress.class,
        (from, m) -> with(m.ticket(), d -> d.recomputing = m.sentence()));
    messenger.on(NotHere.class, (from, m) -> with(m.ticket(), d -> d.notHere(from)));
    messenger.on(
        Queued.class,
        (from, m) -> queuedUntilMs.put(from.address(), loop.millis() + Queued.GOOD_FOR_MS));
    messenger.on(Here.class, (from, m) -> with(m.ticket(), d -> d.here(from)));
  }

  Blocks.Request start(BlockRef ref, Consumer<ByteBuf> found) {
    byte[] bytes = early.find(ref);
    if (bytes != null) {
      Handover handover = new Handover(bytes, found);
      loop.execute(handover);
      return handover;
    }
    return start(ref, 0, 0, (served, whole) -> found.accept(whole));
  }

  /** Gets a slice, or the whole block if its size is 0. */
  Blocks.Request start(
      BlockRef ref, int offset, int sliceBytes, BiConsumer<BlockRef, ByteBuf> found) {
    Download download = new Download(ref, offset, sliceBytes, found);
    byTicket.put(download.ticket, download);
    if (sliceBytes == 0) {
      byRef.computeIfAbsent(ref, unused -> new ArrayList<>(1)).add(download);
    }
    queue.add(download);
    admit();
    return download;
  }

  /** Takes a block that has come unasked, and matches this reference. */
  void pushed(BlockRef ref, byte[] bytes) {
    early.add(ref, bytes);
    for (List<Download> open = byRef.get(ref); open != null; open = byRef.get(ref)) {
      Download download = open.get(0);
      download.cancel();
      download.found.accept(ref, Unpooled.wrappedBuffer(bytes));
    }
  }

  void use(BlockPlacement next) {
    placement = next;
    silent.clear();
    deliveredAtMs.clear();
    queuedUntilMs.values().removeIf(untilMs -> untilMs <= loop.millis());
    for (Download download : List.copyOf(byTicket.values())) {
      download.rosterChanged();
    }
  }

  List<BlockId> missing() {
    return byTicket.values().stream()
        .filter(download -> download.isMissing)
        .map(download -> download.ref.id())
        .distinct()
        .sorted(Comparator.comparing(id -> id.kind() == BlockId.Kind.OUTPUT))
        .toList();
  }

  String recomputing(BlockId block) {
    return byTicket.values().stream()
        .filter(download -> download.ref.id().equals(block))
        .map(download -> download.recomputing)
        .findFirst()
        .orElse("");
  }

  private void with(long ticket, Consumer<Download> action) {
    Download download = byTicket.get(ticket);
    if (download != null) {
      action.accept(download);
    }
  }

  private void admit() {
    while (!queue.isEmpty() && windowBytes < WINDOW_BYTES) {
      Download download = queue.iterator().next();
      queue.remove(download);
      download.begin();
    }
  }

  /** A get whose block is here already. */
  private static final class Handover implements Blocks.Request, Runnable {
    private final byte[] bytes;
    private final Consumer<ByteBuf> found;
    private boolean cancelled;

    Handover(byte[] bytes, Consumer<ByteBuf> found) {
      this.bytes = bytes;
      this.found = found;
    }

    @Override
    public void run() {
      if (!cancelled) {
        found.accept(Unpooled.wrappedBuffer(bytes));
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
    }
  }

  private final class Download implements Blocks.Request {
    private final long ticket = nextTicket++;
    private final BlockRef ref;
    private final Fetch fetch;
    private final int sizeBytes;
    private final BiConsumer<BlockRef, ByteBuf> found;
    private final Deque<Route> sources = new ArrayDeque<>();

    /**
     * The workers that said in this round that they have the block, and have not denied it since.
     */
    private final Set<String> claims = new HashSet<>();

    private @Nullable Route awaited;
    private EventLoop.Timer timer = EventLoop.Timer.NONE;
    private long askedAtMs;
    private long costBytes;
    private int rounds;
    private long nextRoundMs = Long.MIN_VALUE;
    private long soonestRoundMs;
    private boolean askedEveryone;
    private boolean isMissing;

    /** The workers that have said that they lack the block, and have not claimed it since. */
    private final Set<String> denials = new HashSet<>();

    private String recomputing = "";

    Download(BlockRef ref, int offset, int sliceBytes, BiConsumer<BlockRef, ByteBuf> found) {
      fetch = new Fetch(ticket, ref, offset, sliceBytes);
      sizeBytes = sliceBytes == 0 ? ref.sizeBytes() : sliceBytes;
      this.ref = ref;
      this.found = found;
    }

    @Override
    public void cancel() {
      if (byTicket.remove(ticket) != null) {
        timer.cancel();
        byRef.computeIfPresent(
            ref, (same, open) -> open.remove(this) && open.isEmpty() ? null : open);
        queue.remove(this);
        boolean wasFirst = searchesFirst();
        searching.remove(this);
        if (wasFirst && !searching.isEmpty()) {
          searching.iterator().next().hurry();
        }
        leaveWindow();
      }
    }

    private boolean searchesFirst() {
      return !searching.isEmpty() && searching.iterator().next() == this;
    }

    /** Brings the next round forward, once the last has had time for its answers. */
    private void hurry() {
      nextRoundMs = Math.min(nextRoundMs, soonestRoundMs);
      if (awaited == null) {
        advanceIn(Math.max(0, nextRoundMs - loop.millis()));
      }
    }

    void begin() {
      costBytes = Math.max(LEAST_COST_BYTES, sizeBytes);
      windowBytes += costBytes;
      movingBytes += ASSUMED_OVERHEAD_BYTES + (long) sizeBytes;
      listHolders();
      advanceIn(0);
    }

    void rosterChanged() {
      if (!queue.contains(this) && awaited == null) {
        askedEveryone = false;
        nextRoundMs = Long.MIN_VALUE;
        listHolders();
        advanceIn(0);
      }
    }

    void fetched(Route from, Fetched answer) {
      ByteBuf bytes = answer.bytes();
      BlockRef substitute = answer.substitute();
      boolean isSubstitute = substitute != null && ref.isReplacedBy(substitute.id());
      BlockRef served = substitute != null && isSubstitute ? substitute : ref;
      if (fetch.sliceBytes() == 0 && !Checksum.matches(served, bytes)) {
        notHere(from);
        return;
      }
      silent.remove(from.address());
      deliveredAtMs.put(from.address(), loop.millis());
      routes.heard(from, rounds > 0);
      cancel();
      found.accept(served, bytes.retain());
    }

    void notHere(Route from) {
      denials.add(from.address());
      claims.remove(from.address());
      if (from.equals(awaited)) {
        advance();
      }
    }

    void here(Route from) {
      denials.remove(from.address());
      if (claims.add(from.address())) {
        sources.add(from);
        if (awaited == null) {
          advance();
        }
      }
    }

    private void listHolders() {
      sources.clear();
      // If a push is missing, its maker or the link to it probably stands still.
      int last =
          isPushed.test(ref.id()) && ref.id().maker() != routes.ownSeat() ? ref.id().maker() : -1;
      List<Route> holders =
          IntStream.concat(
                  IntStream.of(routes.ownSeat()).filter(seat -> seat >= 0),
                  Arrays.stream(placement.holders(ref.id().shelf())))
              .distinct()
              .boxed()
              .sorted(Comparator.comparing(seat -> seat == last))
              .map(seat -> routes.to(seat, 0))
              .toList();
      holders.stream().filter(to -> !silent.contains(to.address())).forEach(sources::add);
      holders.stream().filter(to -> silent.contains(to.address())).forEach(sources::add);
    }

    private void advance() {
      awaited = sources.poll();
      if (awaited != null) {
        messenger.send(awaited, fetch);
        askedAtMs = loop.millis();
        long hedgeMs = HEDGE_MS + Math.max(movingBytes, sizeBytes) / ASSUMED_BYTES_PER_MS;
        advanceIn(hedgeMs << Math.min(rounds, 5));
        return;
      }
      if (loop.millis() >= nextRoundMs) {
        search();
      }
      advanceIn(nextRoundMs - loop.millis());
    }

    /**
     * Whether to wait longer for a holder because it is delivering other blocks. Asking another
     * would only add to the load.
     */
    private boolean awaitsBusyHolder() {
      Long lastMs = awaited == null ? null : deliveredAtMs.get(awaited.address());
      return lastMs != null
          && loop.millis() - lastMs < HEDGE_MS
          && loop.millis() - askedAtMs < BUSY_PATIENCE_MS;
    }

    /** How much longer to wait for a holder that has said that the fetch is queued. */
    private long queuedForMs() {
      Long untilMs = awaited == null ? null : queuedUntilMs.get(awaited.address());
      return untilMs == null || loop.millis() - askedAtMs > QUEUED_PATIENCE_MS
          ? 0
          : untilMs - loop.millis();
    }

    private void advanceIn(long delayMs) {
      timer.cancel();
      timer =
          loop.schedule(
              delayMs,
              () -> {
                if (queuedForMs() > 0 || awaitsBusyHolder()) {
                  advanceIn(Math.max(HEDGE_MS, queuedForMs()));
                  return;
                }
                if (awaited != null && !awaited.address().equals(messenger.address())) {
                  silent.add(awaited.address());
                }
                advance();
              });
    }

    private void search() {
      leaveWindow();
      isMissing = askedEveryone && claims.isEmpty();
      claims.clear();
      int[] holders = placement.holders(ref.id().shelf());
      int recomputer = isMissing && allDeny(holders) ? placement.recomputer(ref.id().job()) : -1;
      if (recomputer >= 0 && ref.id().kind() == BlockId.Kind.OUTPUT) {
        messenger.send(routes.to(recomputer, rounds), new RecomputeRequests.Lost(ticket, ref.id()));
      }
      rounds++;
      searching.add(this);
      int[] others = rounds == 1 ? placement.nearHome(ref.id().shelf()) : placement.answering();
      int[] asked =
          IntStream.concat(Arrays.stream(holders), Arrays.stream(others)).distinct().toArray();
      for (int i = 0; i < asked.length; i++) {
        // The holders have just been tried directly, and the others have not.
        int tries = i < holders.length ? rounds : rounds - 1;
        messenger.send(routes.to(asked[i], tries), new Seek(ticket, ref));
      }
      askedEveryone = asked.length == placement.answering().length && asked.length > 0;
      // The oldest search sends at most about one message a millisecond, and all others together as
      // many again. So a loss is known soon, however many blocks are missing.
      long backoffMs = WorkerRoutes.backoffMs(50, rounds, 2000);
      soonestRoundMs = loop.millis() + Math.max(backoffMs, asked.length);
      long sharedMs = searchesFirst() ? 0 : (long) searching.size() * asked.length;
      nextRoundMs = Math.max(soonestRoundMs, loop.millis() + sharedMs);
    }

    /**
     * Silence is no denial. A holder that is up may only be busy, and a recomputation adds to its
     * load.
     */
    private boolean allDeny(int[] holders) {
      return Arrays.stream(holders)
          .mapToObj(seat -> placement.roster().member(seat).address())
          .allMatch(denials::contains);
    }

    private void leaveWindow() {
      windowBytes -= costBytes;
      movingBytes -= costBytes == 0 ? 0 : ASSUMED_OVERHEAD_BYTES + (long) sizeBytes;
      costBytes = 0;
      admit();
    }
  }
}
