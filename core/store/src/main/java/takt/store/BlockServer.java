package takt.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.DiskSpace;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.base.Roster;
import takt.base.World;
import takt.store.StoreMessages.Ask;
import takt.store.StoreMessages.Block;
import takt.store.StoreMessages.Check;
import takt.store.StoreMessages.Checked;
import takt.store.StoreMessages.Copies;
import takt.store.StoreMessages.Fetch;
import takt.store.StoreMessages.FetchParts;
import takt.store.StoreMessages.Fetched;
import takt.store.StoreMessages.FetchedParts;
import takt.store.StoreMessages.Here;
import takt.store.StoreMessages.NotHere;
import takt.store.StoreMessages.Offer;
import takt.store.StoreMessages.Put;
import takt.store.StoreMessages.Receipts;
import takt.store.StoreMessages.Search;
import takt.store.StoreMessages.Searched;
import takt.store.StoreMessages.Seek;
import takt.store.StoreMessages.Status;
import takt.store.client.EarlyBlocks;
import takt.store.disk.IndexRun;
import takt.store.disk.LocalBlocks;
import takt.store.placement.BlockPlacement;
import takt.store.repair.BlockScrubber;
import takt.store.repair.PendingReplicas;
import takt.store.repair.Repair;
import takt.store.repair.RepairPace;
import takt.store.repair.RepairPeer;
import takt.store.repair.RepairReceiver;

/**
 * A worker's share of the block store: it keeps copies on its disk, serves them, and sees to it
 * that the other holders have them too. Used on the loop. It answers nothing until it knows what is
 * on its disk, and confirms only what is fsynced there.
 */
public final class BlockServer {
  private static final long TICK_MS = 1000;

  /** Past this much waiting to be read, fetches go unanswered and their clients turn elsewhere. */
  private static final long READ_QUEUE_BYTES = 128 << 20;

  private static final int READ_OVERHEAD_BYTES = 8 << 10;

  /**
   * How a server is doing.
   *
   * @param storedBytes the size of its segments
   * @param stalledMs the age of the oldest write that is not fsynced yet, or keeps failing; see
   *     also {@link Repair#stalledMs}
   * @param blocksShort blocks here that not all of their holders have confirmed. New blocks count
   *     for some seconds, so it reaches zero only when writes stop
   */
  public record Health(long storedBytes, DiskSpace space, long stalledMs, int blocksShort) {}

  private record Receipt(long ticket, Status status) {}

  private final EventLoop loop;
  private final Messenger messenger;
  private final String workerId;
  private final PendingReplicas pendingReplicas;
  private final LocalBlocks storage;
  private final RepairPace pace;
  private final Repair repair;
  private final RepairReceiver repairReceiver;
  private final FetchQueue readers;

  /**
   * Blocks that were just read while many readers were waiting, since they all want the same ones.
   */
  private final EarlyBlocks recent;

  private final Map<Route, List<Receipt>> receipts = new LinkedHashMap<>();
  private final Set<Map.Entry<Route, Long>> fetching = new HashSet<>();
  private final long firstTickMs;
  private long fetchingBytes;
  private boolean isOpen;

  /** Leaves the disk alone until it is {@link #open}ed. */
  public BlockServer(World world, Messenger messenger, String workerId) {
    this.loop = world.loop();
    this.messenger = messenger;
    this.workerId = workerId;
    pendingReplicas = new PendingReplicas(loop, workerId);
    pace = new RepairPace(loop);
    storage = new LocalBlocks(world, pendingReplicas);
    repair = new Repair(world, messenger, workerId, storage, pendingReplicas, pace);
    repairReceiver = new RepairReceiver(loop, workerId, storage, pace);
    readers = new FetchQueue(loop, messenger, pace, this::serve);
    recent = new EarlyBlocks(loop);
    on(Put.class, this::put);
    on(Ask.class, this::ask);
    on(Fetch.class, this::fetch);
    on(FetchParts.class, this::fetchParts);
    on(Seek.class, this::seek);
    on(Check.class, this::check);
    on(Search.class, this::search);
    on(Offer.class, this::offer);
    on(Copies.class, (from, copies) -> repairReceiver.take(copies));
    firstTickMs = world.random().nextLong(TICK_MS);
  }

  /** Scans the disk, and then calls back on the loop. */
  public void open(Runnable opened) {
    storage.open(
        () -> {
          isOpen = true;
          loop.schedule(firstTickMs, this::tick);
          loop.schedule(firstTickMs, new BlockScrubber(loop, storage)::start);
          repair.hurry();
          opened.run();
        });
  }

  /** Tells of a newer roster. An older one is ignored. */
  public void use(Roster roster) {
    if (pendingReplicas.placement().isBefore(roster)) {
      repair.use(new BlockPlacement(roster));
      repair.hurry();
    }
  }

  /** Slows repair down for a moment, because a job is behind its schedule. */
  public void giveWay() {
    pace.giveWay();
  }

  /** Holds repair to a share of its full pace for a moment, so that a job stays on time. */
  public void allowRepair(double share) {
    pace.allow(share);
  }

  /** How long these bytes should take in the background, where no batch waits for them. */
  public long backgroundMsFor(long sizeBytes) {
    return pace.msFor(sizeBytes);
  }

  /**
   * Deletes the blocks that the marks allow. Trim marks are not stored, so they must be sent again
   * after a restart.
   */
  public void trim(TrimMarks trimMarks) {
    storage.trim(trimMarks);
  }

  /** The jobs of which it has blocks, in rising order. */
  public List<Long> jobs() {
    return storage.catalog.jobs();
  }

  public Health health() {
    return new Health(
        storage.storedBytes(),
        storage.space(),
        Math.max(storage.stalledMs(), repair.stalledMs()),
        pendingReplicas.blocksShort() + storage.blocksUnlisted());
  }

  /** See {@link PendingReplicas#hasPlacedEarlierBlocks}. */
  public boolean hasPlacedEarlierBlocks() {
    return storage.hasReadAllFiles() && pendingReplicas.hasPlacedEarlierBlocks();
  }

  private <M extends Record> void on(Class<M> type, BiConsumer<Route, M> handler) {
    messenger.on(
        type,
        (from, message) -> {
          if (isOpen) {
            handler.accept(from, message);
          }
        });
  }

  private void tick() {
    storage.tick();
    repair.tick();
    loop.schedule(TICK_MS, this::tick);
  }

  private void put(Route from, Put put) {
    if (BlockId.isDry(put.ref().id().job())) {
      acknowledge(from, new Receipt(put.ticket(), Status.STORED));
    } else if (put.worker().equals(workerId)) {
      long ticket = put.ticket();
      storage.write(
          new Block(put.ref(), put.bytes()), false, s -> acknowledge(from, new Receipt(ticket, s)));
    }
  }

  /** Receipts for all that one fsync saved go out together. */
  private void acknowledge(Route to, Receipt receipt) {
    if (receipts.isEmpty()) {
      loop.execute(this::sendReceipts);
    }
    receipts.computeIfAbsent(to, unused -> new ArrayList<>()).add(receipt);
  }

  private void sendReceipts() {
    receipts.forEach(
        (to, all) -> {
          long[] tickets = all.stream().mapToLong(Receipt::ticket).toArray();
          messenger.send(
              to, new Receipts(false, tickets, all.stream().map(Receipt::status).toList()));
        });
    receipts.clear();
  }

  private void ask(Route from, Ask ask) {
    if (ask.worker().equals(workerId)) {
      List<Status> statuses = ask.refs().stream().map(ref -> storage.status(ref, false)).toList();
      messenger.send(from, new Receipts(true, ask.tickets(), statuses));
    }
  }

  /**
   * Only the output that readers fetch is queued. Workers are served at once, since they fetch to
   * rebuild a job's state or to publish its rows.
   */
  private void fetch(Route from, Fetch fetch) {
    if (fetch.ref().id().kind() == BlockId.Kind.OUTPUT
        && !pendingReplicas.placement().isWorker(from.address())) {
      readers.add(from, fetch);
    } else {
      serve(from, fetch, () -> {});
    }
  }

  private void serve(Route from, Fetch fetch, Runnable done) {
    byte[] bytes = fetch.sliceBytes() == 0 ? recent.find(fetch.ref()) : null;
    if (bytes == null) {
      read(from, fetch, new HashSet<>(), done);
    } else {
      messenger.send(from, new Fetched(fetch.ticket(), null, Unpooled.wrappedBuffer(bytes)));
      done.run();
    }
  }

  private void read(Route from, Fetch fetch, Set<IndexRun.Place> tried, Runnable done) {
    IndexRun.Place place =
        storage.catalog.servable(fetch.ref()).stream()
            .filter(p -> !tried.contains(p))
            .min(Comparator.comparing(p -> fetch.sliceBytes() > 0 && p.isSuspect()))
            .orElse(null);
    if (place == null) {
      messenger.send(from, new NotHere(fetch.ticket()));
      done.run();
      return;
    }
    Map.Entry<Route, Long> request = Map.entry(from, fetch.ticket());
    if (fetchingBytes >= READ_QUEUE_BYTES || !fetching.add(request)) {
      done.run();
      return;
    }
    long costBytes =
        READ_OVERHEAD_BYTES
            + (long) (fetch.sliceBytes() > 0 ? fetch.sliceBytes() : fetch.ref().sizeBytes());
    fetchingBytes += costBytes;
    readAt(
        place,
        fetch,
        bytes -> {
          fetching.remove(request);
          fetchingBytes -= costBytes;

          if (bytes == null) {
            tried.add(place);
            read(from, fetch, tried, done);
          } else {
            BlockRef served = place.ref();
            if (readers.isCrowded() && fetch.sliceBytes() == 0) {
              recent.add(served, ByteBufUtil.getBytes(bytes));
            }
            boolean isAlike = served.equals(fetch.ref()) || served.id().isChunk();
            messenger.send(from, new Fetched(fetch.ticket(), isAlike ? null : served, bytes));
            done.run();
          }
        });
  }

  private void readAt(IndexRun.Place place, Fetch fetch, Consumer<@Nullable ByteBuf> lent) {
    if (fetch.sliceBytes() > 0) {
      storage.readSlice(place, fetch.offset(), fetch.sliceBytes(), lent);
    } else {
      storage.read(List.of(place), false, results -> lent.accept(results.get(0)));
    }
  }

  private void fetchParts(Route from, FetchParts fetch) {
    long costBytes =
        fetch.parts().stream()
            .mapToLong(part -> part.length() == 0 ? 0 : READ_OVERHEAD_BYTES + (long) part.length())
            .sum();
    if (fetchingBytes < READ_QUEUE_BYTES
        && fetch.parts().stream().allMatch(BlockPart::liesInBlock)) {
      fetchingBytes += costBytes;
      storage.readParts(
          fetch.parts(),
          (found, bytes) -> {
            fetchingBytes -= costBytes;
            messenger.send(from, new FetchedParts(fetch.ticket(), found, bytes));
          });
    }
  }

  private void seek(Route from, Seek seek) {
    if (!storage.catalog.servable(seek.ref()).isEmpty()) {
      messenger.send(from, new Here(seek.ticket()));
    } else if (isHolderOf(seek.ref().id())) {
      messenger.send(from, new NotHere(seek.ticket()));
    }
  }

  private boolean isHolderOf(BlockId block) {
    BlockPlacement placement = pendingReplicas.placement();
    return Arrays.stream(placement.holders(block.shelf()))
        .anyMatch(seat -> placement.roster().member(seat).id().equals(workerId));
  }

  private void check(Route from, Check check) {
    List<IndexRun.Place> places = new ArrayList<>();
    List<Integer> indexes = new ArrayList<>();
    for (int i = 0; i < check.refs().size(); i++) {
      List<IndexRun.Place> copies = storage.catalog.counted(check.refs().get(i));
      if (!copies.isEmpty()) {
        places.add(copies.get(0));
        indexes.add(i);
      }
    }
    storage.read(
        places,
        true,
        results -> {
          BitSet sound = new BitSet();
          for (int i = 0; i < places.size(); i++) {
            sound.set(indexes.get(i), results.get(i) != null);
          }
          messenger.send(from, new Checked(check.ticket(), sound));
        });
  }

  private void search(Route from, Search search) {
    BitSet found = new BitSet();
    for (int i = 0; i < search.refs().size(); i++) {
      BlockRef ref = search.refs().get(i);
      found.set(
          i,
          !storage.wanted.wants(ref.id())
              || storage.catalog.servable(ref).stream().anyMatch(place -> !place.isSuspect()));
    }
    messenger.send(from, new Searched(search.ticket(), found));
  }

  private void offer(Route from, Offer offer) {
    if (offer.worker().equals(workerId)) {
      messenger.send(
          from, repairReceiver.answer(offer, pendingReplicas.placement().roster().version()));
      RepairPeer peer = pendingReplicas.peer(offer.from());
      if (peer != null && !pendingReplicas.vouches(peer, offer.generation())) {
        repair.hurry();
      }
    }
  }
}
