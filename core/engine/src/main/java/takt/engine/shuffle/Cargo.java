package takt.engine.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntBinaryOperator;
import java.util.function.ObjLongConsumer;
import takt.runtime.ShuffleBuffer;

/**
 * Sorts a worker's shuffle buffers into a <em>load</em> for each of a hop's frames, and one that
 * stays. A load is {@link Envelope}s, each followed by its loose shuffle buffers. So a relay makes
 * no object for a small shuffle buffer, and never looks into one. One hop's loads are all taken
 * before the next one's are begun.
 */
final class Cargo {
  /** In place of a lane. */
  private static final int ENVELOPE = -1;

  private static final class Load {
    final Envelope.Writer envelope = new Envelope.Writer();
    final List<ShuffleBuffer> loose = new ArrayList<>();
    final List<ShuffleBuffer> sealed = new ArrayList<>();
  }

  /** What a load has for some of its batches. */
  static final class Share {
    final List<ShuffleBuffer> load;
    long last;

    // The load's first and last batch.
    private final long base;
    private final long end;

    private final long first;

    Share(List<ShuffleBuffer> load, long base, long end, long first, long last) {
      this.load = load;
      this.base = base;
      this.end = end;
      this.first = first;
      this.last = last;
    }

    static Share whole(List<ShuffleBuffer> load) {
      return new Share(load, 0, Long.MAX_VALUE, 0, Long.MAX_VALUE);
    }

    boolean isWhole() {
      return first == base && last == end;
    }

    boolean has(long ahead) {
      return base + ahead >= first && base + ahead <= last;
    }
  }

  private final ByteBufAllocator allocator;
  private final IntBinaryOperator nextToLane;
  private final Map<Integer, Load> loadOfRank = new HashMap<>();
  private final Load staying;

  /** By hop, as far as they have been needed. */
  private final Load[][] loadOfLane = new Load[ShuffleGrid.MAX_HOPS][0];

  private final Envelope.Reader reader = new Envelope.Reader();
  private final byte[] copy = new byte[Envelope.LARGEST_SHUFFLE_BUFFER_BYTES];

  /** The buffers that were made here, by their frames' key. */
  private final NavigableMap<Long, List<ByteBuf>> owned = new TreeMap<>();

  private long key;
  private int hop;

  /**
   * @param nextToLane see {@link ShuffleRoutes#nextToLane}
   */
  Cargo(ByteBufAllocator allocator, int self, IntBinaryOperator nextToLane) {
    this.allocator = allocator;
    this.nextToLane = nextToLane;
    staying = new Load();
    loadOfRank.put(self, staying);
  }

  /** Starts on a hop. Its loads are valid until its key is forgotten. */
  void begin(long itsKey, int itsHop) {
    key = itsKey;
    hop = itsHop;
  }

  /**
   * @param ahead the shuffle buffer's batch less the shuffle's
   */
  void add(ShuffleBuffer shuffleBuffer, long ahead) {
    Load load = loadFor(shuffleBuffer.lane());
    ByteBuf bytes = shuffleBuffer.bytes();
    int size = bytes.readableBytes();
    if (size > Envelope.LARGEST_SHUFFLE_BUFFER_BYTES || load.equals(staying)) {
      load.envelope.addLoose(shuffleBuffer.lane(), ahead);
      load.loose.add(shuffleBuffer);
    } else {
      bytes.getBytes(bytes.readerIndex(), copy, 0, size);
      load.envelope.add(shuffleBuffer.lane(), ahead, copy, size);
    }
    sealIfFull(load);
  }

  /** Adds the loads of the hop before. */
  void forward(List<ShuffleBuffer> arrived) {
    forward(Share.whole(arrived), 0);
  }

  /**
   * Adds a share of a load of the hop before.
   *
   * @param base the first batch of this hop's frames
   */
  void forward(Share share, long base) {
    for (Iterator<ShuffleBuffer> rest = share.load.iterator(); rest.hasNext(); ) {
      reader.open(next(rest, ENVELOPE).bytes());
      while (reader.next()) {
        ShuffleBuffer loose = reader.size < 0 ? next(rest, reader.lane) : null;
        if (!share.has(reader.ahead)) {
          continue;
        }
        long ahead = share.base + reader.ahead - base;
        if (loose != null) {
          add(loose, ahead);
        } else {
          Load load = loadFor(reader.lane);
          load.envelope.add(reader.lane, ahead, reader.shuffleBuffer, reader.size);
          sealIfFull(load);
        }
      }
    }
  }

  /** Gives each shuffle buffer of the loads of the last hop, with its batch less the shuffle's. */
  void unpack(long itsKey, List<ShuffleBuffer> arrived, ObjLongConsumer<ShuffleBuffer> into) {
    unpack(itsKey, Share.whole(arrived), into);
  }

  /** Gives each shuffle buffer of a share of such a load, with its batch. */
  void unpack(long itsKey, Share share, ObjLongConsumer<ShuffleBuffer> into) {
    key = itsKey;
    for (Iterator<ShuffleBuffer> rest = share.load.iterator(); rest.hasNext(); ) {
      ByteBuf envelope = next(rest, ENVELOPE).bytes();
      int size = share.isWhole() ? reader.open(envelope) : openPart(envelope, share);
      ByteBuf all = own(allocator.buffer(size, size));
      while (reader.next()) {
        ShuffleBuffer loose = reader.size < 0 ? next(rest, reader.lane) : null;
        if (!share.has(reader.ahead)) {
          continue;
        }
        if (loose != null) {
          into.accept(loose, share.base + reader.ahead);
        } else {
          Envelope.require(reader.size <= all.writableBytes());
          int start = all.writerIndex();
          all.writeBytes(reader.shuffleBuffer, 0, reader.size);
          into.accept(
              new ShuffleBuffer(reader.lane, all.slice(start, reader.size)),
              share.base + reader.ahead);
        }
      }
    }
  }

  /** Returns the size of the envelope's shuffle buffers that belong to the share. */
  private int openPart(ByteBuf envelope, Share share) {
    int size = 0;
    reader.open(envelope);
    while (reader.next()) {
      size += share.has(reader.ahead) ? Math.max(0, reader.size) : 0;
    }
    reader.open(envelope);
    return size;
  }

  private static ShuffleBuffer next(Iterator<ShuffleBuffer> rest, int lane) {
    Envelope.require(rest.hasNext());
    ShuffleBuffer shuffleBuffer = rest.next();
    Envelope.require(shuffleBuffer.lane() == lane);
    return shuffleBuffer;
  }

  /** The hop's load for a worker, which may be this one. */
  List<ShuffleBuffer> take(int rank) {
    Load load = loadOfRank.get(rank);
    if (load == null) {
      return List.of();
    }
    if (!load.envelope.isEmpty()) {
      seal(load);
    }
    List<ShuffleBuffer> all = List.copyOf(load.sealed);
    load.sealed.clear();
    return all;
  }

  void forget(long firstKey, long lastKey) {
    Map<Long, List<ByteBuf>> gone = owned.subMap(firstKey, true, lastKey, true);
    gone.values().forEach(buffers -> buffers.forEach(ByteBuf::release));
    gone.clear();
  }

  private Load loadFor(int lane) {
    Load[] known = loadOfLane[hop];
    return lane < known.length && known[lane] != null ? known[lane] : findLoad(lane);
  }

  private Load findLoad(int lane) {
    Load load = loadOfRank.computeIfAbsent(nextToLane.applyAsInt(hop, lane), rank -> new Load());
    if (lane >= loadOfLane[hop].length) {
      loadOfLane[hop] = Arrays.copyOf(loadOfLane[hop], 2 * lane + 1);
    }
    loadOfLane[hop][lane] = load;
    return load;
  }

  private void sealIfFull(Load load) {
    if (load.envelope.isFull()) {
      seal(load);
    }
  }

  private void seal(Load load) {
    load.sealed.add(new ShuffleBuffer(ENVELOPE, own(load.envelope.seal(allocator))));
    load.sealed.addAll(load.loose);
    load.loose.clear();
  }

  private ByteBuf own(ByteBuf buffer) {
    owned.computeIfAbsent(key, unused -> new ArrayList<>()).add(buffer);
    return buffer;
  }
}
