package takt.simworld;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One process's buffers, counted until they are released. Memory is never reused, so any use after
 * the last release throws, as does one release too many. Like pooled memory, a new buffer holds
 * junk.
 */
public final class CountingAllocator extends AbstractByteBufAllocator {
  private static final byte JUNK = 0x5a;

  private final boolean tracing;
  private final Map<Long, Throwable> origins = new LinkedHashMap<>();
  private long allocated;
  private int liveBuffers;
  private long liveBytes;
  private long peakBytes;

  CountingAllocator(boolean tracing) {
    this.tracing = tracing;
  }

  public int liveBuffers() {
    return liveBuffers;
  }

  public long liveBytes() {
    return liveBytes;
  }

  public long peakBytes() {
    return peakBytes;
  }

  /** Throws if a buffer is live. If buffers are traced, the cause says who allocated it. */
  public void requireAllReleased(String owner) {
    if (liveBuffers != 0) {
      throw new AssertionError(
          owner + " leaked " + liveBuffers + " buffers of " + liveBytes + " bytes in all",
          origins.values().stream().findFirst().orElse(null));
    }
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  public CompositeByteBuf compositeHeapBuffer(int maxComponents) {
    return new CompositeByteBuf(this, false, maxComponents);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return new Counted(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return new Counted(initialCapacity, maxCapacity);
  }

  private final class Counted extends UnpooledHeapByteBuf {
    private final long number = allocated++;

    Counted(int initialCapacity, int maxCapacity) {
      super(CountingAllocator.this, initialCapacity, maxCapacity);
      liveBuffers++;
      if (tracing) {
        origins.put(number, new Throwable("the oldest was allocated here"));
      }
    }

    @Override
    protected byte[] allocateArray(int sizeBytes) {
      CountingAllocator owner = (CountingAllocator) alloc();
      owner.liveBytes += sizeBytes;
      owner.peakBytes = Math.max(owner.peakBytes, owner.liveBytes);
      byte[] bytes = new byte[sizeBytes];
      Arrays.fill(bytes, JUNK);
      return bytes;
    }

    @Override
    protected void freeArray(byte[] bytes) {
      liveBytes -= bytes.length;
      Arrays.fill(bytes, JUNK);
    }

    @Override
    protected void deallocate() {
      super.deallocate();
      liveBuffers--;
      if (tracing) {
        origins.remove(number);
      }
    }
  }
}
