package takt.store;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import takt.base.Post;
import takt.base.Roster;
import takt.base.World;

/** Signatures only: the implementation follows. */
public final class BlockClient implements Blocks {
  public BlockClient(World world, Post post) {}

  @Override
  public void use(Roster roster) {}

  @Override
  public Request put(BlockId id, ByteBuf bytes, Consumer<BlockRef> durable, Runnable copied) {
    throw new IllegalStateException("not written yet");
  }

  @Override
  public Request get(BlockRef ref, Consumer<ByteBuf> found) {
    throw new IllegalStateException("not written yet");
  }

  @Override
  public List<BlockId> missing() {
    return List.of();
  }

  @Override
  public int[] holders(int shelf) {
    throw new IllegalStateException("not written yet");
  }

  @Override
  public int shelfOf(int seat, long turn) {
    throw new IllegalStateException("not written yet");
  }
}
