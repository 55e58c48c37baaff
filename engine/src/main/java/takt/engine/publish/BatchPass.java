package takt.engine.publish;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Chunk;
import takt.api.connector.Logs.Entry;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.CommittedBatch.Piece;
import takt.engine.publish.OpenLogs.Bench;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * One pass over a committed batch. It fetches the batch's pieces, has several threads pick out and
 * encode this publisher's rows, and makes a {@link PreparedAppend}.
 */
final class BatchPass {
  /** What every pass of a publisher has in common. */
  record Context(Scope scope, Blocks blocks, OpenLogs openLogs, Consumer<Throwable> failed) {}

  private final Context context;
  private final CommittedBatch output;
  private final IntPredicate isOwn;
  private final Consumer<PreparedAppend> done;
  private final List<Bench> benches;
  private final List<LowestRows> piles = new ArrayList<>();
  private final Deque<Piece> waiting = new ArrayDeque<>();
  private final List<BlockRef> asked = new ArrayList<>();
  private int open;
  private long openBytes;
  private int turn;
  private long movedAtMs;

  BatchPass(
      Context context,
      CommittedBatch output,
      IntPredicate isOwn,
      @Nullable RowOrder after,
      Consumer<PreparedAppend> done) {
    this.context = context;
    this.output = output;
    this.isOwn = isOwn;
    this.done = done;
    OpenLogs openLogs = context.openLogs();
    waiting.addAll(output.pieces());
    benches =
        openLogs.benches(
            Math.max(
                1, Math.min(waiting.size(), output.sizeBytes() / PublishTuning.BYTES_A_BENCH)));
    benches.forEach(
        bench ->
            piles.add(
                new LowestRows(openLogs.logCount, after, openLogs.memoryBytes / benches.size())));
    movedAtMs = context.scope().millis();
    fetch();
  }

  /** A block that has been waited for this long, with nothing else happening. */
  @Nullable BlockRef missingFor(long limitMs) {
    return !asked.isEmpty()
            && asked.size() == open
            && context.scope().millis() - movedAtMs >= limitMs
        ? asked.get(0)
        : null;
  }

  private void fetch() {
    if (waiting.isEmpty() && open == 0) {
      pack();
    }
    while (!waiting.isEmpty()
        && open < PublishTuning.MOST_PIECES
        && openBytes < PublishTuning.MOST_PIECE_BYTES) {
      Piece piece = waiting.remove();
      open++;
      openBytes += piece.sizeBytes();
      BlockRef block = piece.block();
      if (block == null) {
        sift(piece, piece.rows());
      } else {
        asked.add(block);
        context
            .scope()
            .fetch(
                context.blocks(),
                block,
                bytes -> {
                  asked.remove(block);
                  sift(piece, ByteBufUtil.getBytes(bytes));
                });
      }
    }
  }

  private void sift(Piece piece, byte[] rows) {
    turn = (turn + 1) % benches.size();
    Bench bench = benches.get(turn);
    LowestRows pile = piles.get(turn);
    bench.run(
        context.scope(),
        () -> bench.sift(output, piece.index(), rows, isOwn, pile),
        sifted -> {
          open--;
          openBytes -= piece.sizeBytes();
          movedAtMs = context.scope().millis();
          fetch();
        },
        context.failed());
  }

  /** Has each log's rows sorted and packed, side by side. */
  private void pack() {
    List<LowestRows> all = List.copyOf(piles);
    piles.clear();
    long[] counts = new long[context.openLogs().logCount];
    Arrays.setAll(counts, log -> all.stream().mapToLong(pile -> pile.counts[log]).sum());
    boolean mayShare = Arrays.stream(counts).filter(count -> count > 0).count() == 1;
    RowOrder through = LowestRows.through(all);
    Set<Integer> logs = LowestRows.logs(all);
    Map<Integer, List<Chunk>> chunks = new TreeMap<>();
    long[] sizeBytes = {0};
    Runnable packed =
        Countdown.of(
            logs.size() + 1,
            () -> done.accept(new PreparedAppend(output, counts, chunks, through, sizeBytes[0])));
    for (int log : logs) {
      turn = (turn + 1) % benches.size();
      benches
          .get(turn)
          .run(
              context.scope(),
              () -> Packed.of(chunksOf(log, LowestRows.entries(all, log), mayShare)),
              made -> {
                if (!made.chunks().isEmpty()) {
                  chunks.put(log, made.chunks());
                }
                sizeBytes[0] += made.sizeBytes();
                packed.run();
              },
              context.failed());
    }
    context.scope().execute(packed);
  }

  /**
   * Packs a log's entries. If the batch has only a few rows, all in one log, they stay unpacked so
   * that they can share a write with later batches.
   */
  private List<Chunk> chunksOf(int log, List<Entry> entries, boolean mayShare) {
    if (entries.isEmpty()) {
      return List.of();
    }
    return mayShare && entries.size() < PublishTuning.ROWS_A_WRITE
        ? List.of(new Logs.Loose(entries))
        : context.openLogs().logs.pack(log, entries);
  }

  private record Packed(List<Chunk> chunks, long sizeBytes) {
    static Packed of(List<Chunk> chunks) {
      return new Packed(chunks, chunks.stream().mapToLong(Chunk::sizeBytes).sum());
    }
  }
}
