package takt.store.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Messenger.Route;
import takt.base.World;
import takt.store.BlockPart;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.StoreMessages.FetchParts;
import takt.store.StoreMessages.FetchedParts;
import takt.store.WorkerRoutes;
import takt.store.placement.BlockPlacement;

/**
 * A client's gets of parts. It asks the worker that last served a part's shelf, and then in turn
 * the holders and the workers near them. Once the holders have failed it also {@linkplain Downloads
 * gets} the whole block, which finds any copy, and shows when there is none.
 */
final class PartDownloads {
  /** The next worker is asked after this long, and the time that the reads should take. */
  private static final long HEDGE_MS = 100;

  private static final int ASSUMED_READS_PER_MS = 2;
  private static final long LONGEST_PAUSE_MS = 1000;
  private static final int WHOLE_BLOCKS_AT_ONCE = 4;

  private final EventLoop loop;
  private final Messenger messenger;
  private final WorkerRoutes routes;
  private final Downloads downloads;
  private final Supplier<BlockPlacement> placement;
  private final RandomGenerator random;
  private final Map<Long, Get.Ask> awaited = new HashMap<>();
  private final Map<Integer, Integer> lastServerOfShelf = new HashMap<>();

  PartDownloads(
      World world,
      Messenger messenger,
      WorkerRoutes routes,
      Downloads downloads,
      Supplier<BlockPlacement> placement) {
    loop = world.loop();
    this.messenger = messenger;
    this.routes = routes;
    this.downloads = downloads;
    this.placement = placement;
    random = world.random();
    messenger.on(FetchedParts.class, this::answered);
  }

  Blocks.Request start(List<BlockPart> parts, Consumer<List<byte[]>> found) {
    Get get = new Get(parts, found);
    loop.execute(() -> get.ask(IntStream.range(0, parts.size()).boxed().toList(), 0));
    return get;
  }

  private void answered(Route from, FetchedParts answer) {
    Get.Ask ask = awaited.remove(answer.ticket());
    if (ask != null) {
      ask.answered(from, answer);
    }
  }

  /** The seats to ask, best first. */
  private int[] serversOf(int shelf) {
    BlockPlacement now = placement.get();
    int[] holders = now.holders(shelf);
    return Stream.of(
            Stream.ofNullable(lastServerOfShelf.get(shelf))
                .mapToInt(seat -> seat)
                .filter(seat -> now.roster().member(seat).standing().answers()),
            Arrays.stream(holders).filter(seat -> seat == routes.ownSeat()),
            Arrays.stream(holders),
            Arrays.stream(now.nearHome(shelf)))
        .flatMapToInt(seats -> seats)
        .distinct()
        .toArray();
  }

  private final class Get implements Blocks.Request {
    private final List<BlockPart> parts;
    private final Consumer<List<byte[]>> found;
    private final byte[][] results;
    private final BitSet left = new BitSet();
    private final List<Ask> asks = new ArrayList<>();
    private final Map<BlockRef, Blocks.Request> wholes = new LinkedHashMap<>();
    private boolean isOver;

    Get(List<BlockPart> parts, Consumer<List<byte[]>> found) {
      this.parts = parts;
      this.found = found;
      results = new byte[parts.size()][];
      left.set(0, parts.size());
    }

    @Override
    public void cancel() {
      isOver = true;
      asks.forEach(Ask::forget);
      wholes.values().forEach(Blocks.Request::cancel);
    }

    void ask(List<Integer> some, int tries) {
      maybeFinish();
      if (isOver) {
        return;
      }
      Map<Integer, int[]> serversByShelf = new HashMap<>();
      Map<Integer, Ask> bySeat = new TreeMap<>();
      for (int index : some.stream().filter(left::get).toList()) {
        int shelf = shelfOf(index);
        int[] servers = serversByShelf.computeIfAbsent(shelf, PartDownloads.this::serversOf);
        int seat = servers.length == 0 ? -1 : servers[tries % servers.length];
        int round = tries / Math.max(1, servers.length);
        bySeat.computeIfAbsent(seat, unused -> new Ask(seat, tries, round)).indexes.add(index);
        if (tries >= placement.get().holders(shelf).length) {
          getWhole(parts.get(index).ref());
        }
      }
      bySeat.values().forEach(Ask::send);
    }

    private int shelfOf(int index) {
      return parts.get(index).ref().id().shelf();
    }

    private void getWhole(BlockRef ref) {
      if (wholes.size() < WHOLE_BLOCKS_AT_ONCE && !wholes.containsKey(ref)) {
        wholes.put(ref, downloads.start(ref, bytes -> gotWhole(ref, bytes)));
      }
    }

    private void gotWhole(BlockRef ref, ByteBuf bytes) {
      wholes.remove(ref);
      for (int index : left.stream().filter(each -> parts.get(each).ref().equals(ref)).toArray()) {
        take(index, bytes, bytes.readerIndex() + parts.get(index).offset());
      }
      bytes.release();
      left.stream().forEach(index -> getWhole(parts.get(index).ref()));
      maybeFinish();
    }

    private void take(int index, ByteBuf bytes, int at) {
      results[index] = ByteBufUtil.getBytes(bytes, at, parts.get(index).length());
      left.clear(index);
    }

    private void maybeFinish() {
      if (!isOver && left.isEmpty()) {
        cancel();
        found.accept(Arrays.asList(results));
      }
    }

    /** One message. Its answer counts even if the next worker has been asked meanwhile. */
    private final class Ask {
      final List<Integer> indexes = new ArrayList<>();
      private final long ticket = random.nextLong();
      private final int seat;
      private final int tries;

      /** How often this worker has been asked before. */
      private final int round;

      private EventLoop.Timer timer = EventLoop.Timer.NONE;
      private boolean isPassedOn;

      Ask(int seat, int tries, int round) {
        this.seat = seat;
        this.tries = tries;
        this.round = round;
      }

      void send() {
        List<Ask> stale =
            asks.stream().filter(ask -> ask.isPassedOn && ask.round + 1 < round).toList();
        stale.forEach(Ask::forget);
        asks.removeAll(stale);
        asks.add(this);
        if (seat >= 0) {
          awaited.put(ticket, this);
          messenger.send(
              routes.to(seat, round),
              new FetchParts(ticket, indexes.stream().map(parts::get).toList()));
        }
        long pauseMs = WorkerRoutes.backoffMs(HEDGE_MS, round, LONGEST_PAUSE_MS);
        timer = loop.schedule(pauseMs + indexes.size() / ASSUMED_READS_PER_MS, this::passOn);
      }

      void forget() {
        awaited.remove(ticket);
        timer.cancel();
      }

      void answered(Route from, FetchedParts answer) {
        routes.heard(from, round > 0);
        ByteBuf bytes = answer.bytes();
        int[] served =
            answer.found().stream().filter(i -> i < indexes.size()).map(indexes::get).toArray();
        if (Arrays.stream(served).mapToLong(index -> parts.get(index).length()).sum()
            == bytes.readableBytes()) {
          int at = bytes.readerIndex();
          for (int index : served) {
            take(index, bytes, at);
            at += parts.get(index).length();
            lastServerOfShelf.put(shelfOf(index), seat);
          }
        }
        maybeFinish();
        if (round == 0) {
          passOn();
        }
      }

      private void passOn() {
        if (!isPassedOn) {
          isPassedOn = true;
          timer.cancel();
          ask(indexes, tries + 1);
        }
      }
    }
  }
}
