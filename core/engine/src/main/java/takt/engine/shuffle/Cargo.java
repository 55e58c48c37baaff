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
import takt.runtime.Parcel;

/**
 * Sorts a worker's parcels into a <em>load</em> for each of a hop's frames, and one that stays. A
 * load is {@link Crate}s, each followed by its loose parcels. So a relay makes no object for a
 * small parcel, and never looks into one. One hop's loads are all taken before the next one's are
 * begun.
 */
final class Cargo {
  /** In place of a lane. */
  private static final int CRATE = -1;

  private static final class Load {
    final Crate.Writer crate = new Crate.Writer();
    final List<Parcel> loose = new ArrayList<>();
    final List<Parcel> sealed = new ArrayList<>();
  }

  private final ByteBufAllocator allocator;
  private final IntBinaryOperator nextToLane;
  private final Map<Integer, Load> loadOfRank = new HashMap<>();
  private final Load staying;

  /** By hop, as far as they have been needed. */
  private final Load[][] loadOfLane = new Load[ShuffleGrid.MAX_HOPS][0];

  private final Crate.Reader reader = new Crate.Reader();
  private final byte[] copy = new byte[Crate.LARGEST_PARCEL_BYTES];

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
   * @param ahead the parcel's batch less the shuffle's
   */
  void add(Parcel parcel, long ahead) {
    Load load = loadFor(parcel.lane());
    ByteBuf bytes = parcel.bytes();
    int size = bytes.readableBytes();
    if (size > Crate.LARGEST_PARCEL_BYTES || load.equals(staying)) {
      load.crate.addLoose(parcel.lane(), ahead);
      load.loose.add(parcel);
    } else {
      bytes.getBytes(bytes.readerIndex(), copy, 0, size);
      load.crate.add(parcel.lane(), ahead, copy, size);
    }
    sealIfFull(load);
  }

  /** Adds the loads of the hop before. */
  void forward(List<Parcel> arrived) {
    for (Iterator<Parcel> rest = arrived.iterator(); rest.hasNext(); ) {
      reader.open(next(rest, CRATE).bytes());
      while (reader.next()) {
        if (reader.size < 0) {
          add(next(rest, reader.lane), reader.ahead);
        } else {
          Load load = loadFor(reader.lane);
          load.crate.add(reader.lane, reader.ahead, reader.parcel, reader.size);
          sealIfFull(load);
        }
      }
    }
  }

  /** Gives each parcel of the loads of the last hop, with its batch less the shuffle's. */
  void unpack(long itsKey, List<Parcel> arrived, ObjLongConsumer<Parcel> into) {
    key = itsKey;
    for (Iterator<Parcel> rest = arrived.iterator(); rest.hasNext(); ) {
      int size = reader.open(next(rest, CRATE).bytes());
      ByteBuf all = own(allocator.buffer(size, size));
      while (reader.next()) {
        if (reader.size < 0) {
          into.accept(next(rest, reader.lane), reader.ahead);
        } else {
          Crate.require(reader.size <= all.writableBytes());
          int start = all.writerIndex();
          all.writeBytes(reader.parcel, 0, reader.size);
          into.accept(new Parcel(reader.lane, all.slice(start, reader.size)), reader.ahead);
        }
      }
    }
  }

  private static Parcel next(Iterator<Parcel> rest, int lane) {
    Crate.require(rest.hasNext());
    Parcel parcel = rest.next();
    Crate.require(parcel.lane() == lane);
    return parcel;
  }

  /** The hop's load for a worker, which may be this one. */
  List<Parcel> take(int rank) {
    Load load = loadOfRank.get(rank);
    if (load == null) {
      return List.of();
    }
    if (!load.crate.isEmpty()) {
      seal(load);
    }
    List<Parcel> all = List.copyOf(load.sealed);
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
    if (load.crate.isFull()) {
      seal(load);
    }
  }

  private void seal(Load load) {
    load.sealed.add(new Parcel(CRATE, own(load.crate.seal(allocator))));
    load.sealed.addAll(load.loose);
    load.loose.clear();
  }

  private ByteBuf own(ByteBuf buffer) {
    owned.computeIfAbsent(key, unused -> new ArrayList<>()).add(buffer);
    return buffer;
  }
}
