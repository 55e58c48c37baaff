package takt.runtime.state;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import takt.runtime.Lane;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/** Cuts what savers write into chunks, and opens chunks. docs/formats/state.md gives the bytes. */
public final class Chunks {
  static final int FULL_BYTES = 768 << 10;
  private static final int VERSION = 2;
  private static final int VERSION_BITS = 6;
  private static final int CHECKSUM_BYTES = 4;

  /** The order is stored. */
  enum Kind {
    COLUMNS,
    RUNS,
    DIRECTORY
  }

  /** A chunk's header, a reader that stands after it, and all its bytes. */
  record Opened(Kind kind, List<StoreShape> shapes, long batch, ByteReader body, ByteBuf bytes) {}

  /**
   * How one store's entries are read: the size of its keys, its values' type, and where they go.
   */
  record Target(int keyWords, Type present, ChunkSegment.Visitor visitor) {}

  private final ByteBufAllocator allocator;
  private final DropCounts drops;
  private final ByteWriter out = new ByteWriter();
  private int headerBytes;

  Chunks(ByteBufAllocator allocator, DropCounts drops) {
    this.drops = drops;
    this.allocator = allocator;
  }

  /** Lets a saver take one step. Returns whether it has more to do. */
  boolean advance(int group, StoreShape shape, long batch, Store.Saver saver, Lane.ChunkSink into) {
    if (out.size() == 0) {
      begin(out, Kind.COLUMNS, List.of(drops.written(shape)), batch);
      headerBytes = out.size();
    }
    boolean more = saver.next(out);
    if (!more && out.size() == headerBytes) {
      out.clear();
    } else if (!more || out.size() >= FULL_BYTES) {
      into.accept(group, end(out, allocator));
    }
    return more;
  }

  static void begin(ByteWriter out, Kind kind, List<StoreShape> shapes, long batch) {
    out.putByte(kind.ordinal() << VERSION_BITS | VERSION);
    if (kind != Kind.COLUMNS) {
      out.putUnsigned(shapes.size());
    }
    for (StoreShape shape : shapes) {
      out.putText(shape.name());
      out.putText(shape.key());
      out.putText(shape.value());
      out.putSigned(shape.expiryMs());
    }
    out.putSigned(batch);
  }

  static ByteBuf end(ByteWriter out, ByteBufAllocator allocator) {
    out.putLow(out.crc32c(), CHECKSUM_BYTES);
    return out.take(allocator);
  }

  /** Whether a chunk that a lane has just made can be {@linkplain Lane#borrow borrowed}. */
  public static boolean hasRuns(ByteBuf chunk) {
    return chunk.getUnsignedByte(chunk.readerIndex()) >> VERSION_BITS == Kind.RUNS.ordinal();
  }

  static Opened open(ByteBuf chunk, int group, DropCounts drops) {
    int length = Math.max(0, chunk.readableBytes() - CHECKSUM_BYTES);
    ByteReader in = new ByteReader("chunk of key group " + group);
    in.load(chunk, chunk.readerIndex(), length);
    int first = in.getByte();
    int version = first & ((1 << VERSION_BITS) - 1);
    if (version < 1 || version > VERSION || first >> VERSION_BITS >= Kind.values().length) {
      throw in.damaged("format version " + version + " is unknown to this release");
    }
    CRC32C checksum = new CRC32C();
    checksum.update(chunk.nioBuffer(chunk.readerIndex(), length));
    if (checksum.getValue() != chunk.getUnsignedIntLE(chunk.readerIndex() + length)) {
      throw in.damaged("its checksum is wrong");
    }
    Kind kind = Kind.values()[first >> VERSION_BITS];
    int stores = kind == Kind.COLUMNS ? 1 : in.getCount(in.remaining());
    List<StoreShape> shapes = new ArrayList<>();
    while (shapes.size() < stores) {
      shapes.add(
          drops.read(new StoreShape(in.getText(), in.getText(), in.getText(), in.getSigned())));
    }
    return new Opened(kind, shapes, in.getSigned(), in, chunk.slice());
  }

  /**
   * Reads all of a chunk's entries, and turns their values into the present types.
   *
   * @param targets for each of the chunk's stores, or null to pass it over
   */
  static void readAll(Opened chunk, List<@Nullable Target> targets) {
    if (chunk.kind() == Kind.RUNS) {
      readRuns(chunk, targets);
    } else if (chunk.kind() == Kind.COLUMNS && targets.get(0) != null) {
      Target target = requireNonNull(targets.get(0));
      ChunkSegment.readAll(
          chunk.body(),
          target.keyWords(),
          chunk.shapes().get(0),
          target.present(),
          target.visitor());
    }
  }

  private static void readRuns(Opened chunk, List<@Nullable Target> targets) {
    ByteReader in = chunk.body();
    List<ChunkSegment.Visitor> visitors = new ArrayList<>();
    for (Target target : targets) {
      StoreShape stored = chunk.shapes().get(visitors.size());
      visitors.add(target == null ? (batch, key, value) -> {} : checking(in, stored, target));
    }
    BundleReader bundle = new BundleReader();
    while (in.remaining() > 0) {
      int at = in.skip(BundleReader.HEADER_BYTES);
      int sizeBytes = BundleReader.sizeAt(chunk.bytes(), at);
      if (sizeBytes < BundleReader.HEADER_BYTES) {
        throw in.damaged("a bundle has " + sizeBytes + " bytes");
      }
      in.skip(sizeBytes - BundleReader.HEADER_BYTES);
      for (bundle.open(chunk.bytes(), at); bundle.next(); ) {
        if (bundle.store >= visitors.size() || bundle.stamp <= 0) {
          throw in.damaged("an entry lacks its store or batch");
        }
        visitors
            .get(bundle.store)
            .entry(KeyedStore.batchOf(bundle.stamp), bundle.key, bundle.value());
      }
    }
  }

  private static ChunkSegment.Visitor checking(ByteReader in, StoreShape stored, Target target) {
    Type older = Shapes.parse(stored.value());
    ChunkSegment.Visitor next = ChunkSegment.migrating(older, target.present(), target.visitor());
    return (batch, key, value) -> {
      if (!hasSize(key, target.keyWords()) || (value != null && !hasSize(value, older.words()))) {
        throw in.damaged("a key or a value has the wrong size");
      }
      next.entry(batch, key, value);
    };
  }

  private static boolean hasSize(Words part, int words) {
    return words == Type.VARIABLE ? part.size > 0 : part.size == words;
  }
}
