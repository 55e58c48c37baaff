package takt.store;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import takt.base.Network;
import takt.base.Post;
import takt.base.Roster;
import takt.base.World;

/** Talks to the {@link BlockServer}s. It needs no disk, so any node can have one. */
public final class BlockClient implements Blocks {
  /** The largest block, which leaves room for a message's other fields. */
  public static final int MAX_BLOCK_BYTES = Network.MAX_MESSAGE_BYTES - (1 << 20);

  private final Routes routes;
  private final Uploads uploads;
  private final Downloads downloads;
  private final Pushes pushes;
  private final Subscriptions subscriptions;
  private Placement placement = new Placement(Roster.EMPTY);

  public BlockClient(World world, Post post) {
    routes = new Routes(world);
    uploads = new Uploads(world, post, routes, placement);
    downloads = new Downloads(world, post, routes, placement);
    pushes = new Pushes(world.loop(), post);
    subscriptions = new Subscriptions(world.loop(), post, routes, placement, downloads::pushed);
  }

  @Override
  public void use(Roster roster) {
    if (placement.isBefore(roster)) {
      placement = new Placement(roster);
      routes.use(placement);
      uploads.use(placement);
      downloads.use(placement);
      subscriptions.use(placement);
    }
  }

  @Override
  public Request put(BlockId id, ByteBuf bytes, Consumer<BlockRef> durable, Runnable copied) {
    int sizeBytes = bytes.readableBytes();
    if (sizeBytes > MAX_BLOCK_BYTES) {
      bytes.release();
      throw new IllegalArgumentException(
          "%s has %d bytes, and a block holds at most %d; split it"
              .formatted(id, sizeBytes, MAX_BLOCK_BYTES));
    }
    BlockRef ref = new BlockRef(id, sizeBytes, Checksum.of(bytes));
    Request put = uploads.start(ref, bytes.retain(), durable, copied);
    pushes.offer(id, bytes);
    bytes.release();
    return put;
  }

  @Override
  public Request get(BlockRef ref, Consumer<ByteBuf> found) {
    return downloads.start(ref, found);
  }

  @Override
  public Request expect(long job) {
    return subscriptions.expect(job);
  }

  @Override
  public Request onPush(long job, BiConsumer<BlockRef, byte[]> listener) {
    return subscriptions.listen(job, listener);
  }

  @Override
  public List<BlockId> missing() {
    return downloads.missing();
  }

  @Override
  public String remaking(BlockId block) {
    return downloads.remaking(block);
  }

  @Override
  public int[] silentHolders() {
    return uploads.silentHolders();
  }

  @Override
  public int[] holders(int shelf) {
    return placement.holders(shelf).clone();
  }

  @Override
  public int shelfOf(int seat, long turn) {
    return placement.shelfOf(seat, turn);
  }
}
