package takt.engine.publish;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs.Spread;
import takt.base.Fence;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.CommittedBatch.Piece;
import takt.store.BlockRef;

/**
 * Encodes the sections that come ahead of their commit. It guesses that a batch has as many blocks
 * as the last that had any. The work is used only if the commit names every one of those very
 * blocks, and gives them the spread by which they were split. Used on the loop.
 */
final class EarlyEncoding {
  /** The blocks of one batch from one attempt. */
  private final class Guess {
    final Scope scope = context.scope().child();
    final Set<BlockRef> blocks = new HashSet<>();
    final Fence fence;
    final Spread spread;
    final int pieces = usualPieces;
    final BatchEncoder encoder;
    long sizeBytes;
    boolean committed;

    Guess(GatherPlan.Blocks first) {
      fence = first.refs().get(0).id().fence();
      spread = first.spread();
      var own = new BatchPass.Context(scope, context.blocks(), context.openLogs(), this::failed);
      encoder = new BatchEncoder(own, first.batch(), null);
    }

    void offer(GatherPlan.Sections sections) {
      List<BlockRef> refs = sections.of().refs();
      if (scope.isOpen()
          && !encoder.isSealed()
          && sections.of().spread().equals(spread)
          && sizeBytes < PublishTuning.MOST_PIECE_BYTES
          && refs.stream().noneMatch(blocks::contains)) {
        blocks.addAll(refs);
        sizeBytes += sections.sizeBytes();
        encoder.add(sections.counts(), sections.own(), () -> {});
        if (blocks.size() == pieces) {
          encoder.seal();
        }
      }
    }

    /** Null if the guess was wrong. */
    BatchPass.@Nullable Start startOf(CommittedBatch output) {
      List<Piece> lacking = new ArrayList<>();
      for (Piece piece : output.pieces()) {
        if (!blocks.remove(piece.block())) {
          lacking.add(piece);
        } else if (!spread.equals(piece.spread())) {
          return null;
        }
      }
      committed = scope.isOpen() && blocks.isEmpty() && (lacking.isEmpty() || !encoder.isSealed());
      return committed ? new BatchPass.Start(encoder, lacking) : null;
    }

    /** Rows that are never committed may be of any kind, and must not stop the publisher. */
    private void failed(Throwable cause) {
      scope.close();
      if (committed) {
        context.failed().accept(cause);
      }
    }
  }

  private final BatchPass.Context context;

  private final NavigableMap<Long, Guess> guesses = new TreeMap<>();
  private @Nullable CommittedBatch last;
  private int usualPieces;

  EarlyEncoding(BatchPass.Context context) {
    this.context = context;
  }

  /** Takes rows of a batch that may never be committed, or not with these blocks. */
  void offer(GatherPlan.Sections sections) {
    long batch = sections.of().batch();
    Fence fence = sections.of().refs().get(0).id().fence();
    Guess guess = guesses.get(batch);
    if (guess != null && guess.fence.isBelow(fence)) {
      guess.scope.close();
      guesses.remove(batch);
      guess = null;
    }
    if (guess == null
        && last != null
        && batch > last.whole().lastBatch()
        && batch <= last.whole().lastBatch() + PublishTuning.MOST_PASSES
        && hasRoom()) {
      guess = new Guess(sections.of());
      guesses.put(batch, guess);
    }
    if (guess != null && guess.fence.equals(fence)) {
      guess.offer(sections);
    }
  }

  /** Must hear of each output in turn. Returns what has been done for it, if that is of use. */
  BatchPass.@Nullable Start committed(CommittedBatch output) {
    last = output;
    Fence fence =
        output.pieces().stream()
            .flatMap(piece -> Stream.ofNullable(piece.block()))
            .map(block -> block.id().fence())
            .findFirst()
            .orElse(null);
    usualPieces = fence == null ? usualPieces : output.pieces().size();
    Guess guess = guesses.get(output.whole().batch());
    BatchPass.Start start =
        guess != null && guess.fence.equals(fence) ? guess.startOf(output) : null;
    var over = guesses.headMap(output.whole().lastBatch(), true).values();
    over.stream().filter(each -> !each.committed).forEach(each -> each.scope.close());
    over.clear();
    return start;
  }

  private boolean hasRoom() {
    long bytes = guesses.values().stream().mapToLong(each -> each.sizeBytes).sum();
    return bytes * PublishTuning.GROWTH
        < Math.min(PublishTuning.OPEN_BYTES, context.openLogs().memoryBytes);
  }
}
