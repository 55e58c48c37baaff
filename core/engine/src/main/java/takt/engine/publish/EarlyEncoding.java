package takt.engine.publish;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
 * as the last of its attempt that had any. The work is used only if the commit names every one of
 * those very blocks, and gives them the spread by which they were split. Used on the loop.
 */
final class EarlyEncoding {
  /** The blocks of one batch from one attempt. */
  private final class Guess {
    final Scope scope = context.scope().child();
    final Set<BlockRef> blocks = new HashSet<>();
    final Fence fence;
    final Spread spread;
    final int pieces;
    final BatchEncoder encoder;
    long sizeBytes;
    boolean committed;

    Guess(GatherPlan.Blocks first) {
      fence = first.refs().get(0).id().fence();
      spread = first.spread();
      pieces = usualPieces.getOrDefault(fence, 0);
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
        // Of twins, the first to be complete is likely to win, and encoding both would delay it.
        if (blocks.size() == pieces
            && guessesOf(sections.of().batch()).stream()
                .noneMatch(each -> each.encoder.isSealed())) {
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

  private final NavigableMap<Long, List<Guess>> guesses = new TreeMap<>();
  private @Nullable CommittedBatch last;

  /** For the last two attempts that have committed, which may be twins. */
  private final Map<Fence, Integer> usualPieces = new LinkedHashMap<>();

  EarlyEncoding(BatchPass.Context context) {
    this.context = context;
  }

  /** Takes rows of a batch that may never be committed, or not with these blocks. */
  void offer(GatherPlan.Sections sections) {
    long batch = sections.of().batch();
    Fence fence = sections.of().refs().get(0).id().fence();
    Guess guess =
        guessesOf(batch).stream().filter(each -> each.fence.equals(fence)).findAny().orElse(null);
    if (guess == null
        && last != null
        && batch > last.whole().lastBatch()
        && batch <= last.whole().lastBatch() + PublishTuning.MOST_PASSES
        && hasRoom()) {
      guess = new Guess(sections.of());
      guesses.computeIfAbsent(batch, first -> new ArrayList<>()).add(guess);
    }
    if (guess != null) {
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
    if (fence != null) {
      usualPieces.remove(fence);
      usualPieces.put(fence, output.pieces().size());
      if (usualPieces.size() > 2) {
        usualPieces.remove(usualPieces.keySet().iterator().next());
      }
    }
    BatchPass.Start start = null;
    for (Guess guess : guessesOf(output.whole().batch())) {
      start = guess.fence.equals(fence) ? guess.startOf(output) : start;
    }
    var over = guesses.headMap(output.whole().lastBatch(), true).values();
    over.stream()
        .flatMap(List::stream)
        .filter(each -> !each.committed)
        .forEach(each -> each.scope.close());
    over.clear();
    return start;
  }

  private List<Guess> guessesOf(long batch) {
    return guesses.getOrDefault(batch, List.of());
  }

  private boolean hasRoom() {
    long bytes =
        guesses.values().stream().flatMap(List::stream).mapToLong(each -> each.sizeBytes).sum();
    return bytes * PublishTuning.GROWTH
        < Math.min(PublishTuning.OPEN_BYTES, context.openLogs().memoryBytes);
  }
}
