package takt.engine.commit;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/** A job's blocks on their way from this worker to their holders. */
public final class PendingPuts {
  /** A name may be put again while its first put is open, with the same bytes or others. */
  private static final class Put {
    final BlockId id;
    Blocks.Request request = Blocks.Request.NONE;

    /** Present once it is durable. Only then can it have been committed. */
    @Nullable BlockRef durable;

    Put(BlockId id) {
      this.id = id;
    }

    boolean isOutputThrough(long batch) {
      return id.kind() == BlockId.Kind.OUTPUT && id.batch() <= batch;
    }
  }

  private final Blocks blocks;
  private final Set<Put> open = new LinkedHashSet<>();
  private @Nullable Put sought;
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
    Put put = new Put(id);
    open.add(put);
    put.request =
        blocks.put(
            id,
            bytes,
            ref -> {
              put.durable = ref;
              onDurable.accept(ref);
            },
            () -> {
              open.remove(put);
              stopSeeking(put);
              onCopied.accept(requireNonNull(put.durable));
            });
  }

  /** Gives up a put that nothing can name yet. */
  public void cancelUnlessDurable(BlockId id) {
    cancel(put -> put.durable == null && put.id.equals(id));
  }

  /** Whether all output up to this committed batch has all its copies. */
  public boolean outputCopiedThrough(long batch) {
    return open.stream().noneMatch(put -> put.isOutputThrough(batch));
  }

  /**
   * Reads the oldest output up to this batch that lacks a copy. If all its copies are lost, that
   * has it and the output after it made again, for which the puts would otherwise wait for ever.
   */
  public void seekOutputThrough(long batch) {
    Put oldest =
        open.stream()
            .filter(put -> put.isOutputThrough(batch) && put.durable != null)
            .findFirst()
            .orElse(null);
    if (oldest != null && sought == null) {
      sought = oldest;
      seeking =
          blocks.get(
              requireNonNull(oldest.durable),
              bytes -> {
                bytes.release();
                sought = null;
              });
    }
  }

  private void stopSeeking(Put put) {
    if (put.equals(sought)) {
      seeking.cancel();
      sought = null;
    }
  }

  /**
   * Cancels all puts but those of committed output. A put whose block the store has trimmed would
   * never end, and would hold up every later checkpoint.
   */
  public void cancelAfter(long committed) {
    cancel(put -> !put.isOutputThrough(committed) || put.durable == null);
  }

  private void cancel(Predicate<Put> which) {
    for (Put put : open.stream().filter(which).toList()) {
      open.remove(put);
      stopSeeking(put);
      put.request.cancel();
    }
  }
}
