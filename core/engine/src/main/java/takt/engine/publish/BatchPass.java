package takt.engine.publish;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.CommittedBatch.Piece;
import takt.engine.publish.PreparedAppend.Rest;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Gets the rows of one batch for a {@link BatchEncoder}, and makes a {@link PreparedAppend}. They
 * come as sections from the gatherers. The pass itself splits only rows in a manifest, those that a
 * sink of version 1 has left half written, and those that a refill counts.
 */
final class BatchPass {
  /** What every pass of a publisher has in common. */
  record Context(Scope scope, Blocks blocks, OpenLogs openLogs, Consumer<Throwable> failed) {}

  /** An encoder, and the pieces of its batch that it has not been given. */
  record Start(BatchEncoder encoder, List<Piece> lacking) {
    static Start fresh(Context context, CommittedBatch output, Rest.@Nullable After after) {
      return new Start(new BatchEncoder(context, output.whole().batch(), after), output.pieces());
    }
  }

  private final Context context;
  private final BatchEncoder encoder;
  private final IntPredicate isOwn;
  private final Deque<Piece> waiting = new ArrayDeque<>();
  private final List<BlockRef> asked = new ArrayList<>();
  private final @Nullable SectionRequests requests;
  private final long batch;
  private int open;
  private long openBytes;
  private long movedAtMs;

  /** Without gatherers, it reads every block itself, and only counts the rows. */
  BatchPass(
      Context context,
      CommittedBatch output,
      Start start,
      @Nullable Gatherers gatherers,
      Consumer<PreparedAppend> done) {
    this.context = context;
    batch = output.whole().batch();
    encoder = start.encoder();
    isOwn = gatherers == null ? log -> false : gatherers.stage().slot()::owns;
    movedAtMs = context.scope().millis();
    encoder.whenEncoded(encoded -> done.accept(encoded.of(output)));
    if (gatherers == null) {
      requests = null;
      waiting.addAll(start.lacking());
    } else {
      requests =
          new SectionRequests(context, gatherers, output, this::take, waiting::add, this::fetch);
      requests.begin(start.lacking());
    }
    fetch();
  }

  /** A block that has been waited for this long, with nothing else happening. */
  @Nullable BlockRef missingFor(long limitMs) {
    if (asked.size() < open || context.scope().millis() - movedAtMs < limitMs) {
      return null;
    }
    return !asked.isEmpty() ? asked.get(0) : requests == null ? null : requests.anyLacking();
  }

  private void fetch() {
    if (requests != null) {
      requests.askWithin(PublishTuning.MOST_PIECE_BYTES - openBytes);
    }
    if (waiting.isEmpty() && open == 0 && (requests == null || requests.anyLacking() == null)) {
      encoder.seal();
    }
    while (!waiting.isEmpty()
        && open < PublishTuning.MOST_PIECES
        && openBytes < PublishTuning.MOST_PIECE_BYTES) {
      Piece piece = waiting.remove();
      Runnable sifted = opening(piece.sizeBytes());
      BlockRef block = piece.block();
      if (block == null) {
        split(piece.spread(), piece.rows(), 0, sifted);
      } else {
        asked.add(block);
        context
            .scope()
            .fetch(
                context.blocks(),
                block,
                bytes -> {
                  asked.remove(block);
                  split(piece.spread(), ByteBufUtil.getBytes(bytes), 0, sifted);
                });
      }
    }
  }

  /** Without a spread, the rows are left out. */
  private void split(Logs.@Nullable Spread spread, byte[] rows, long from, Runnable done) {
    if (spread == null || from == GatherPlan.END) {
      context.scope().execute(done);
      return;
    }
    SinkThread thread = context.openLogs().nextThread();
    thread.run(
        context.scope(),
        () -> thread.split(batch, spread, List.of(rows), from),
        split ->
            encoder.add(
                split.counts(),
                split.sections().stream().filter(each -> isOwn.test(each.log())).toList(),
                () -> split(spread, rows, split.next(), done)),
        context.failed());
  }

  private void take(GatherPlan.Sections sections) {
    encoder.add(sections.counts(), sections.own(), opening(sections.sizeBytes()));
  }

  /** Counts some rows as being under way, and returns what ends that. */
  private Runnable opening(long sizeBytes) {
    open++;
    openBytes += sizeBytes;
    return () -> {
      open--;
      openBytes -= sizeBytes;
      movedAtMs = context.scope().millis();
      fetch();
    };
  }
}
