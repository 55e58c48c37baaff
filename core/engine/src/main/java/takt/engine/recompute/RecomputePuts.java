package takt.engine.recompute;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.engine.meta.Scope;
import takt.engine.policy.RecomputeTuning;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/** The blocks that one worker of a recomputation stores. */
final class RecomputePuts {
  private final Scope scope;
  private final Blocks blocks;
  private final Map<BlockId, Blocks.Request> open = new LinkedHashMap<>();
  private final List<BlockRef> chunks = new ArrayList<>();
  private @Nullable Runnable waiting;
  private int allowedOpen;

  RecomputePuts(Scope scope, Blocks blocks) {
    this.scope = scope;
    this.blocks = blocks;
  }

  /** Takes over the bytes. */
  void put(BlockId id, ByteBuf bytes) {
    boolean isOutput = id.kind() == BlockId.Kind.OUTPUT;
    open.put(id, blocks.put(id, bytes, isOutput ? ref -> {} : chunks::add, () -> end(id)));
    if (isOutput) {
      scope.after(RecomputeTuning.PUT_MS, () -> end(id));
    }
  }

  /** Calls back, perhaps at once, when no more than so many blocks lack a copy. */
  void whenAtMost(int count, Runnable done) {
    allowedOpen = count;
    waiting = done;
    maybeCallBack();
  }

  /** The checkpoint's chunks, in the order in which they were made. */
  List<BlockRef> chunks() {
    return chunks.stream().sorted(Comparator.comparingInt(ref -> ref.id().index())).toList();
  }

  void close() {
    open.values().forEach(Blocks.Request::cancel);
    open.clear();
  }

  private void end(BlockId id) {
    Blocks.Request request = open.remove(id);
    if (request != null) {
      request.cancel();
      maybeCallBack();
    }
  }

  private void maybeCallBack() {
    Runnable done = waiting;
    if (done != null && open.size() <= allowedOpen) {
      waiting = null;
      scope.run(done);
    }
  }
}
