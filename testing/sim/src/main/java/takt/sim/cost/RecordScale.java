package takt.sim.cost;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.base.MessageCodec;
import takt.base.Messenger;
import takt.simworld.Scale;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Checksum;

/**
 * Finds the bytes that grow with the records, and multiplies them. They are the {@link ByteBuf}s in
 * any message, so a new kind of message needs no change here. Headers do not grow, and neither do
 * blocks of lineage or code.
 */
public final class RecordScale implements Scale {
  /** About what a block of the fraud job's rows has before its first row. */
  private static final int ROWS_HEADER_BYTES = 50;

  /** At least what a segment has for each block beside its bytes. */
  private static final int BLOCK_HEADER_BYTES = 100;

  /** The accessors of a record's components that lead to buffers, or name a block. */
  private static final ClassValue<Method[]> PARTS =
      new ClassValue<>() {
        @Override
        protected Method[] computeValue(Class<?> type) {
          Method[] parts =
              Arrays.stream(type.getRecordComponents())
                  .filter(c -> c.getType() == BlockRef.class || holdsBuffers(c.getGenericType()))
                  .map(RecordComponent::getAccessor)
                  .toArray(Method[]::new);
          Method.setAccessible(parts, true);
          return holdsBuffers(type) ? parts : new Method[0];
        }
      };

  private final int factor;
  private final ChunkHeaders headers = new ChunkHeaders();

  /** By their checksums, the blocks that have been sent with their names. */
  private final Map<Integer, BlockId> blocks = new HashMap<>();

  /** The simulated and the real bytes of those. */
  private final Map<BlockId.Kind, long[]> totals = new EnumMap<>(BlockId.Kind.class);

  private final NavigableSet<Integer> indexSizes = new TreeSet<>();

  /** One simulated record stands for so many. */
  public RecordScale(int factor) {
    this.factor = factor;
  }

  @Override
  public int factor() {
    return factor;
  }

  @Override
  public long ofMessage(byte[] message) {
    Class<? extends Record> type = MessageCodec.typeOf(message);
    boolean grows = factor > 1 && PARTS.get(type).length > 0;
    return message.length + (grows ? extraBytes(MessageCodec.decode(type, message)) : 0);
  }

  /**
   * A segment's name has the kind of its blocks, and they grow as others of that kind have. A
   * checkpoint's index lies among its chunks and does not grow. It is told by its size.
   */
  @Override
  public long inFile(String name, int sizeBytes) {
    if (!indexSizes.subSet(sizeBytes - BLOCK_HEADER_BYTES, true, sizeBytes, true).isEmpty()) {
      return sizeBytes;
    }
    for (var kind : totals.entrySet()) {
      if (name.contains(kind.getKey().name())) {
        return (long) ((double) sizeBytes * kind.getValue()[1] / kind.getValue()[0]);
      }
    }
    return sizeBytes;
  }

  ChunkHeaders headers() {
    return headers;
  }

  /** The real size of a shortened chunk of state. */
  long ofChunk(ByteBuf chunk) {
    return chunk.readableBytes() + extraBytes(chunk.readableBytes(), ChunkHeaders.FIXED_BYTES);
  }

  private long extraBytes(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().mapToLong(this::extraBytes).sum();
    }
    if (value instanceof ByteBuf bytes) {
      return extraBytes(blocks.get(Checksum.of(bytes)), bytes.readableBytes());
    }
    long extra = 0;
    boolean relays = value.getClass().getEnclosingClass() == Messenger.class;
    for (Method accessor : PARTS.get(value.getClass())) {
      Object part = read(accessor, value);
      if (part instanceof BlockRef ref) {
        note(ref);
      } else if (relays && part instanceof ByteBuf inner) {
        extra += ofMessage(ByteBufUtil.getBytes(inner)) - inner.readableBytes();
      } else if (part != null) {
        extra += extraBytes(part);
      }
    }
    return extra;
  }

  private void note(BlockRef ref) {
    if (blocks.put(ref.checksum(), ref.id()) != null || ref.sizeBytes() == 0) {
      return;
    }
    if (ref.id().kind() == BlockId.Kind.CHECKPOINT && !ref.id().isChunk()) {
      indexSizes.add(ref.sizeBytes());
    } else {
      long[] total = totals.computeIfAbsent(ref.id().kind(), kind -> new long[2]);
      total[0] += ref.sizeBytes();
      total[1] += ref.sizeBytes() + extraBytes(ref.id(), ref.sizeBytes());
    }
  }

  /** Bytes that are no known block are records. */
  private long extraBytes(@Nullable BlockId block, int sizeBytes) {
    if (block == null) {
      return extraBytes(sizeBytes, 0);
    }
    if (block.kind() == BlockId.Kind.OUTPUT) {
      return extraBytes(sizeBytes, ROWS_HEADER_BYTES);
    }
    return block.isChunk() ? extraBytes(sizeBytes, ChunkHeaders.FIXED_BYTES) : 0;
  }

  private long extraBytes(int sizeBytes, int headerBytes) {
    return (factor - 1L) * Math.max(0, sizeBytes - headerBytes);
  }

  private static boolean holdsBuffers(Type type) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return holdsBuffers(list.getActualTypeArguments()[0]);
    }
    return type == ByteBuf.class
        || (type instanceof Class<?> record
            && record.isRecord()
            && Arrays.stream(record.getRecordComponents())
                .anyMatch(component -> holdsBuffers(component.getGenericType())));
  }

  private static @Nullable Object read(Method accessor, Object value) {
    try {
      return accessor.invoke(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
