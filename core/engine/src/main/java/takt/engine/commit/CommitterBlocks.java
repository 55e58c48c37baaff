package takt.engine.commit;

import io.netty.buffer.Unpooled;
import java.util.function.Consumer;
import java.util.function.Supplier;
import takt.base.Strand;
import takt.engine.job.JobRecord;
import takt.engine.meta.Scope;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/**
 * Stores the committer's own blocks: pages of the log, and indexes of checkpoints. Each replaces
 * data that has all its copies, so the caller hears of it only once it has all of its own. They get
 * extra copies, since lost state and output are made again from them.
 */
public record CommitterBlocks(Scope scope, PendingPuts puts, JobRecord job, int seat) {
  /**
   * @param encoder runs beside the loop, since on a large cluster it takes tens of milliseconds
   */
  public void put(
      BlockId.Kind kind,
      long batch,
      int index,
      Supplier<byte[]> encoder,
      Consumer<BlockRef> copied) {
    BlockId id = new BlockId(job.id(), job.fence(), kind, batch, Shelves.wide(seat), index);
    Strand strand = scope.world().strand("encoder");
    strand.execute(
        () -> {
          byte[] bytes = encoder.get();
          scope.execute(
              () -> puts.put(id, Unpooled.wrappedBuffer(bytes), ref -> {}, scope.guarded(copied)));
        });
    strand.close();
  }
}
