package takt.engine.publish;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Logs;
import takt.api.connector.Logs.Entry;
import takt.engine.meta.Countdown;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.OpenLogs.Bench;

/**
 * Encodes the pieces of one batch side by side as they come, and then sorts and packs the rows of
 * each own log. It writes nothing, so the batch need not be committed. Used on the loop.
 */
final class BatchEncoder {
  /** The parts of a {@link PreparedAppend} that follow from the rows. */
  record Encoded(
      long[] counts, Map<Integer, List<SizedChunk>> chunks, PreparedAppend.@Nullable Rest rest) {
    PreparedAppend of(CommittedBatch output) {
      long sizeBytes =
          chunks.values().stream().flatMap(List::stream).mapToLong(SizedChunk::sizeBytes).sum();
      return new PreparedAppend(output, counts, chunks, rest, sizeBytes);
    }
  }

  private interface Task {
    RowPile run(Bench bench, RowPile pile) throws IOException;
  }

  private final BatchPass.Context context;
  private final long batch;
  private final IntPredicate isOwn;
  private final List<Bench> benches;
  private final List<RowPile> piles = new ArrayList<>();

  /** The rows of each log that gatherers have counted. The piles count the others. */
  private final long[] gathered;

  private int turn;
  private int sifting;
  private boolean sealed;
  private @Nullable Encoded encoded;
  private @Nullable Consumer<Encoded> awaiting;

  /** Takes as many threads as a batch {@code like} this one is worth. */
  BatchEncoder(
      BatchPass.Context context,
      long batch,
      CommittedBatch like,
      IntPredicate isOwn,
      @Nullable SortedRow after) {
    this.context = context;
    this.batch = batch;
    this.isOwn = isOwn;
    OpenLogs openLogs = context.openLogs();
    gathered = new long[openLogs.logCount];
    benches =
        openLogs.benches(
            Math.max(
                1, Math.min(like.pieces().size(), like.sizeBytes() / PublishTuning.BYTES_A_BENCH)));
    benches.forEach(
        bench -> piles.add(new RowPile(context, after, openLogs.memoryBytes / benches.size())));
  }

  /** Without a spread, the piece's rows are left out. */
  void add(byte[] rows, Logs.@Nullable Spread spread, Runnable sifted) {
    collect((bench, pile) -> bench.sift(batch, spread, rows, isOwn, pile), sifted);
  }

  /** Calls back in a later turn of the loop. */
  void add(Stage.Sections sections, Runnable taken) {
    Arrays.setAll(gathered, log -> gathered[log] + sections.counts()[log]);
    Runnable one = Countdown.of(sections.own().size() + 1, taken);
    for (Stage.Section section : sections.own()) {
      long count = sections.counts()[section.log()];
      collect((bench, pile) -> bench.take(batch, section, count, pile), one);
    }
    context.scope().execute(one);
  }

  private void collect(Task task, Runnable done) {
    turn = (turn + 1) % benches.size();
    Bench bench = benches.get(turn);
    RowPile pile = piles.get(turn);
    sifting++;
    bench.run(
        context.scope(),
        () -> task.run(bench, pile),
        unused -> {
          if (--sifting == 0 && sealed) {
            pack();
          }
          done.run();
        },
        context.failed());
  }

  /** Says that no further piece comes. */
  void seal() {
    if (!sealed && sifting == 0) {
      pack();
    }
    sealed = true;
  }

  boolean isSealed() {
    return sealed;
  }

  /** Calls back in a later turn of the loop. */
  void whenEncoded(Consumer<Encoded> done) {
    Encoded ready = encoded;
    if (ready == null) {
      awaiting = done;
    } else {
      context.scope().execute(() -> done.accept(ready));
    }
  }

  private void pack() {
    List<RowPile> all = List.copyOf(piles);
    piles.clear();
    long[] counts = new long[context.openLogs().logCount];
    Arrays.setAll(
        counts, log -> gathered[log] + all.stream().mapToLong(pile -> pile.counts[log]).sum());
    OpenLogs openLogs = context.openLogs();
    if (all.stream().anyMatch(RowPile::hasOverflowed)) {
      benches
          .get(turn)
          .run(
              context.scope(),
              () -> new LargeBatch(openLogs, counts, all).step(),
              this::finish,
              context.failed());
      return;
    }
    boolean mayShare = Arrays.stream(counts).filter(count -> count > 0).count() == 1;
    Set<Integer> logs = RowPile.logs(all);
    Map<Integer, List<SizedChunk>> chunks = new TreeMap<>();
    Runnable packed =
        Countdown.of(logs.size() + 1, () -> finish(new Encoded(counts, chunks, null)));
    for (int log : logs) {
      turn = (turn + 1) % benches.size();
      benches
          .get(turn)
          .run(
              context.scope(),
              () -> chunksOf(log, RowPile.entries(all, log), mayShare),
              made -> {
                chunks.put(log, made);
                packed.run();
              },
              context.failed());
    }
    context.scope().execute(packed);
  }

  private void finish(Encoded result) {
    encoded = result;
    if (awaiting != null) {
      awaiting.accept(result);
    }
  }

  /**
   * Packs a log's entries. If the batch has only a few rows, all in one log, they stay unpacked so
   * that they can share a write with later batches.
   */
  private List<SizedChunk> chunksOf(int log, List<Entry> entries, boolean mayShare) {
    return mayShare && entries.size() < PublishTuning.ROWS_A_WRITE
        ? SizedChunk.loose(entries)
        : context.openLogs().pack(log, entries);
  }
}
