package takt.sim.check;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.log.Checkpoint;
import takt.engine.log.Head;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/** A client that fetches all that a job at rest would need to go on: its checkpoints and jar. */
public final class Inventory {

  private final CommitJudge ledger;
  private final Set<BlockRef> missing = new LinkedHashSet<>();
  private boolean started;

  public Inventory(CommitJudge ledger) {

    this.ledger = ledger;
  }

  /** The program of the client's machine. */
  public void main(World world) {
    Blocks blocks = RosterFollower.blocks(world);
    JobRecord job = ledger.record();
    if (job != null) {
      job.spec().code().jarBlocks().forEach(block -> fetch(blocks, block, jar -> {}));
    }
    Head head = ledger.head();
    List<Checkpoint> needed = new ArrayList<>(List.of(head.checkpoint(), head.older()));
    if (head.firstLineage() > 0) {
      needed.addAll(head.bases(false));
    }
    for (Checkpoint checkpoint : needed) {
      for (Checkpoint.Layer layer : checkpoint.layers()) {
        fetch(
            blocks,
            layer.index(),
            index ->
                Checkpoint.Index.FORMAT
                    .decode(index)
                    .chunks()
                    .forEach(chunk -> fetch(blocks, chunk, bytes -> {})));
      }
    }
    started = true;
  }

  public boolean hasFoundAll() {
    // Retention may drop one of a stopped job's anchors while it is being fetched.
    missing.removeIf(
        block ->
            block.id().kind() == BlockId.Kind.CHECKPOINT
                && !ledger.head().keepsLayer(block.id().batch()));
    return started && missing.isEmpty();
  }

  @Override
  public String toString() {
    return "no copy was found of " + missing.stream().limit(3).map(BlockRef::id).toList();
  }

  private void fetch(Blocks blocks, BlockRef block, Consumer<byte[]> found) {
    if (missing.add(block)) {
      blocks.get(
          block,
          bytes -> {
            found.accept(ByteBufUtil.getBytes(bytes));
            bytes.release();
            missing.remove(block);
          });
    }
  }
}
