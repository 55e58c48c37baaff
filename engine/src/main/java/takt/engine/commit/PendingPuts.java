package takt.engine.commit;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/** A job's blocks on their way from this worker to their holders. */
public final class PendingPuts {
  private final Blocks blocks;
  private final Map<BlockId, Blocks.Request> open = new LinkedHashMap<>();

  /** The open puts that are durable. Only these can have been committed. */
  private final Map<BlockId, BlockRef> durable = new HashMap<>();

  public PendingPuts(Blocks blocks) {
    this.blocks = blocks;
  }

  public Blocks blocks() {
    return blocks;
  }

  /** See {@link Blocks#put}. */
  public void put(
      BlockId id, ByteBuf bytes, Consumer<BlockRef> onDurable, Consumer<BlockRef> onCopied) {
    open.put(
        id,
        blocks.put(
            id,
            bytes,
            ref -> {
              durable.put(id, ref);
              onDurable.accept(ref);
            },
            () -> {
              open.remove(id);
              onCopied.accept(requireNonNull(durable.remove(id)));
            }));
  }

  /** Whether all output up to this batch has all its copies. */
  public boolean outputCopiedThrough(long batch) {
    return open.keySet().stream().noneMatch(id -> isOutputThrough(id, batch));
  }

  /**
   * Cancels all puts but those of committed output. A put whose block the store has trimmed would
   * never end, and would hold up every later checkpoint.
   */
  public void cancelAfter(long committed) {
    open.entrySet()
        .removeIf(
            put -> {
              BlockId id = put.getKey();
              boolean unwanted = !isOutputThrough(id, committed) || !durable.containsKey(id);
              if (unwanted) {
                durable.remove(id);
                put.getValue().cancel();
              }
              return unwanted;
            });
  }

  private static boolean isOutputThrough(BlockId id, long batch) {
    return id.kind() == BlockId.Kind.OUTPUT && id.batch() <= batch;
  }
}
