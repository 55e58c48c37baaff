package takt.engine.commit;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/** A job's blocks on their way from this worker to their holders. */
public final class PendingPuts {
  private final Blocks blocks;
  private final Map<BlockId, Blocks.Request> open = new LinkedHashMap<>();

  /** The open puts that are durable. Only these can have been committed. */
  private final Map<BlockId, BlockRef> durable = new HashMap<>();

  private @Nullable BlockId sought;
  private Blocks.Request seeking = Blocks.Request.NONE;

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
              stopSeeking(id);
              onCopied.accept(requireNonNull(durable.remove(id)));
            }));
  }

  /** Gives up a put that nothing can name yet. */
  public void cancelUnlessDurable(BlockId id) {
    if (open.containsKey(id) && !durable.containsKey(id)) {
      requireNonNull(open.remove(id)).cancel();
    }
  }

  /** Whether all output up to this committed batch has all its copies. */
  public boolean outputCopiedThrough(long batch) {
    return open.keySet().stream().noneMatch(id -> isOutputThrough(id, batch));
  }

  /**
   * Reads the oldest output up to this batch that lacks a copy. If all its copies are lost, that
   * has it and the output after it made again, for which the puts would otherwise wait for ever.
   */
  public void seekOutputThrough(long batch) {
    BlockRef oldest =
        open.keySet().stream()
            .filter(id -> isOutputThrough(id, batch) && durable.containsKey(id))
            .findFirst()
            .map(durable::get)
            .orElse(null);
    if (oldest != null && sought == null) {
      sought = oldest.id();
      seeking =
          blocks.get(
              oldest,
              bytes -> {
                bytes.release();
                sought = null;
              });
    }
  }

  private void stopSeeking(BlockId id) {
    if (id.equals(sought)) {
      seeking.cancel();
      sought = null;
    }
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
                stopSeeking(id);
                put.getValue().cancel();
              }
              return unwanted;
            });
  }

  private static boolean isOutputThrough(BlockId id, long batch) {
    return id.kind() == BlockId.Kind.OUTPUT && id.batch() <= batch;
  }
}
