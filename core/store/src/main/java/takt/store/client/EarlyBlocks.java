package takt.store.client;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.store.BlockRef;

/** Keeps blocks in memory for a moment, for the readers that are about to ask for them. */
public final class EarlyBlocks {
  private static final long KEEP_MS = 1000;
  private static final long MAX_BYTES = 32 << 20;
  private static final int OVERHEAD_BYTES = 256;

  private record Early(byte[] bytes, long untilMs) {
    long weightBytes() {
      return OVERHEAD_BYTES + (long) bytes.length;
    }
  }

  private final EventLoop loop;

  /** The oldest first. */
  private final Map<BlockRef, Early> blocks = new LinkedHashMap<>();

  private long heldBytes;
  private boolean sweeping;

  public EarlyBlocks(EventLoop loop) {
    this.loop = loop;
  }

  public void add(BlockRef ref, byte[] bytes) {
    Early early = new Early(bytes, loop.millis() + KEEP_MS);
    if (blocks.putIfAbsent(ref, early) == null) {
      heldBytes += early.weightBytes();
      dropOldest();
    }
  }

  public byte @Nullable [] find(BlockRef ref) {
    Early early = blocks.get(ref);
    return early == null ? null : early.bytes();
  }

  private void dropOldest() {
    for (Iterator<Early> all = blocks.values().iterator(); all.hasNext(); ) {
      Early oldest = all.next();
      if (heldBytes <= MAX_BYTES && oldest.untilMs() > loop.millis()) {
        break;
      }
      all.remove();
      heldBytes -= oldest.weightBytes();
    }
    if (!sweeping && !blocks.isEmpty()) {
      sweeping = true;
      loop.schedule(
          KEEP_MS,
          () -> {
            sweeping = false;
            dropOldest();
          });
    }
  }
}
