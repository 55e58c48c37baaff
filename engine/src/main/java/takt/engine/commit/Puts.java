package takt.engine.commit;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/** A job's blocks on their way from this worker to their holders. */
public final class Puts {
  private final Blocks blocks;
  private final Map<BlockId, Blocks.Request> open = new LinkedHashMap<>();

  public Puts(Blocks blocks) {
    this.blocks = blocks;
  }

  public Blocks blocks() {
    return blocks;
  }

  /** See {@link Blocks#put}. */
  public void put(
      BlockId id, ByteBuf bytes, Consumer<BlockRef> durable, Consumer<BlockRef> copied) {
    BlockRef[] stored = new BlockRef[1];
    open.put(
        id,
        blocks.put(
            id,
            bytes,
            ref -> {
              stored[0] = ref;
              durable.accept(ref);
            },
            () -> {
              open.remove(id);
              copied.accept(stored[0]);
            }));
  }

  /** Whether all output up to this batch has all its copies. */
  public boolean outputCopiedThrough(long batch) {
    return open.keySet().stream().noneMatch(id -> isOutputThrough(id, batch));
  }

  /** Gives up on all but the committed output. */
  public void cancelAfter(long committed) {
    open.entrySet()
        .removeIf(
            put -> {
              boolean unwanted = !isOutputThrough(put.getKey(), committed);
              if (unwanted) {
                put.getValue().cancel();
              }
              return unwanted;
            });
  }

  private static boolean isOutputThrough(BlockId id, long batch) {
    return id.kind() == BlockId.Kind.OUTPUT && id.batch() <= batch;
  }
}
