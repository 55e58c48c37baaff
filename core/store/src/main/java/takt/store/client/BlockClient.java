package takt.store.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Network;
import takt.base.Roster;
import takt.base.World;
import takt.store.BlockId;
import takt.store.BlockPart;
import takt.store.BlockRef;
import takt.store.Blocks;
import takt.store.Checksum;
import takt.store.Pushes;
import takt.store.WorkerRoutes;
import takt.store.placement.BlockPlacement;

/** Talks to the {@link takt.store.BlockServer}s. It needs no disk, so any node can have one. */
public final class BlockClient implements Blocks {
  /** The largest block, which leaves room for a message's other fields. */
  public static final int MAX_BLOCK_BYTES = Network.MAX_MESSAGE_BYTES - (1 << 20);

  private static final long KEEP_OWN_MS = 5_000;
  private static final int MAX_KEPT_BYTES = 8 << 20;

  private final EventLoop loop;
  private final WorkerRoutes routes;
  private final Uploads uploads;
  private final Downloads downloads;
  private final PartDownloads partDownloads;
  private final Checks checks;
  private final Searches searches;
  private final Pushes pushes;
  private final Subscriptions subscriptions;

  /** By job, until when its output is kept for gets. */
  private final Map<Long, Long> keptUntilMs = new HashMap<>();

  private BlockPlacement placement = new BlockPlacement(Roster.EMPTY);

  public BlockClient(World world, Messenger messenger) {
    loop = world.loop();
    routes = new WorkerRoutes(world);
    uploads = new Uploads(world, messenger, routes, placement);
    downloads = new Downloads(world, messenger, routes, placement, this::expects);
    partDownloads = new PartDownloads(world, messenger, routes, downloads, () -> placement);
    checks = new Checks(world, messenger, routes);
    searches = new Searches(world, messenger, routes);
    pushes = new Pushes(world.loop(), messenger);
    subscriptions =
        new Subscriptions(world.loop(), messenger, routes, placement, downloads::pushed);
  }

  private boolean expects(BlockId id) {
    return subscriptions.expects(id);
  }

  @Override
  public void use(Roster roster) {
    if (placement.isBefore(roster)) {
      placement = new BlockPlacement(roster);
      routes.use(placement);
      uploads.use(placement);
      downloads.use(placement);
      subscriptions.use(placement);
    }
  }

  @Override
  public Put put(BlockId id, ByteBuf bytes, Consumer<BlockRef> durable, Runnable copied) {
    int sizeBytes = bytes.readableBytes();
    if (sizeBytes > MAX_BLOCK_BYTES) {
      bytes.release();
      throw new IllegalArgumentException(
          "%s has %d bytes, and a block holds at most %d; split it"
              .formatted(id, sizeBytes, MAX_BLOCK_BYTES));
    }
    BlockRef ref = new BlockRef(id, sizeBytes, Checksum.of(bytes));
    Put put = uploads.start(ref, bytes.retain(), durable, copied);
    pushes.offer(id, bytes);
    keptUntilMs.values().removeIf(untilMs -> untilMs <= loop.millis());
    if (keptUntilMs.containsKey(id.job())
        && id.kind() == BlockId.Kind.OUTPUT
        && sizeBytes <= MAX_KEPT_BYTES) {
      downloads.pushed(ref, ByteBufUtil.getBytes(bytes));
    }
    bytes.release();
    return put;
  }

  @Override
  public Request awaitCopies(BlockRef output, Runnable copied) {
    return uploads.watch(output.orSubstitute(), copied);
  }

  @Override
  public Request get(BlockRef ref, Consumer<ByteBuf> found) {
    return downloads.start(ref, found);
  }

  @Override
  public Request getSlice(
      BlockRef ref, int offset, int sliceBytes, BiConsumer<BlockRef, ByteBuf> found) {
    return downloads.start(ref, offset, sliceBytes, found);
  }

  @Override
  public Request getParts(List<BlockPart> parts, Consumer<List<byte[]>> found) {
    return partDownloads.start(parts, found);
  }

  @Override
  public void check(List<BlockRef> refs, BooleanSupplier isWanted, Consumer<Boolean> allSound) {
    checks.start(refs, placement, isWanted, allSound);
  }

  @Override
  public void doubt(BlockRef output, Runnable done) {
    checks.askEveryone(output.orSubstitute(), placement, done);
  }

  @Override
  public void search(List<BlockRef> refs, Consumer<List<BlockRef>> lacking) {
    searches.start(refs, placement, lacking);
  }

  @Override
  public Request expect(long job, IntPredicate seats) {
    return subscriptions.expect(job, seats);
  }

  @Override
  public Request onPush(long job, BiConsumer<BlockRef, byte[]> listener) {
    return subscriptions.listen(job, listener);
  }

  @Override
  public void keepOwnOutput(long job) {
    keptUntilMs.put(job, loop.millis() + KEEP_OWN_MS);
  }

  @Override
  public List<BlockId> missing() {
    return downloads.missing();
  }

  @Override
  public String recomputing(BlockId block) {
    return downloads.recomputing(block);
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
