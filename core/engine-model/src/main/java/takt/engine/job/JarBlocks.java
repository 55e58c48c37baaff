package takt.engine.job;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import takt.base.Strand;
import takt.engine.meta.Scope;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Moves a jar to and from the store in small blocks, one at a time. A block is one message, and
 * frames and pings wait behind it on its link, so a large jar in one block would make sound workers
 * look frozen. Used on the loop.
 */
public record JarBlocks(Scope scope, Blocks blocks) {
  public static final int PIECE_BYTES = 2 << 20;

  /**
   * Calls back once all blocks are durable, or one is {@linkplain Blocks.Put#ifDropped dropped}.
   *
   * @param first the later blocks have the same name, with the indexes that follow
   */
  public void store(byte[] jar, BlockId first, Consumer<List<BlockRef>> durable, Runnable dropped) {
    store(jar, first, new ArrayList<>(), durable, dropped);
  }

  /** Waits for as long as it takes. A built-in job's jar is empty. */
  public void fetch(Code code, Consumer<byte[]> found) {
    fetch(code.jarBlocks(), found);
  }

  /** Also serves for a parameter's file. */
  public void fetch(List<BlockRef> pieces, Consumer<byte[]> found) {
    if (pieces.isEmpty()) {
      found.accept(new byte[0]);
    } else if (pieces.size() == 1) {
      scope.fetch(blocks, pieces.get(0), bytes -> found.accept(ByteBufUtil.getBytes(bytes)));
    } else {
      // Allocates off the loop, because even allocating so large an array would hold it up.
      Strand strand = scope.world().strand("jar");
      strand.execute(
          () -> {
            byte[] jar = new byte[pieces.stream().mapToInt(BlockRef::sizeBytes).sum()];
            scope.execute(() -> fill(jar, 0, pieces, found));
          });
      strand.close();
    }
  }

  private void store(
      byte[] jar,
      BlockId first,
      List<BlockRef> stored,
      Consumer<List<BlockRef>> durable,
      Runnable dropped) {
    int start = stored.size() * PIECE_BYTES;
    if (start >= jar.length) {
      durable.accept(stored);
      return;
    }
    blocks
        .put(
            idOf(first, stored.size()),
            Unpooled.wrappedBuffer(jar, start, Math.min(PIECE_BYTES, jar.length - start)),
            scope.guarded(
                block -> {
                  stored.add(block);
                  store(jar, first, stored, durable, dropped);
                }),
            () -> {})
        .ifDropped(scope.guard(dropped));
  }

  private void fill(byte[] jar, int start, List<BlockRef> left, Consumer<byte[]> found) {
    if (left.isEmpty()) {
      found.accept(jar);
      return;
    }
    BlockRef piece = left.get(0);
    scope.fetch(
        blocks,
        piece,
        bytes -> {
          bytes.getBytes(bytes.readerIndex(), jar, start, piece.sizeBytes());
          fill(jar, start + piece.sizeBytes(), left.subList(1, left.size()), found);
        });
  }

  static BlockId idOf(BlockId first, int piece) {
    return new BlockId(
        first.job(),
        first.fence(),
        first.kind(),
        first.batch(),
        first.shelf(),
        first.index() + piece);
  }
}
