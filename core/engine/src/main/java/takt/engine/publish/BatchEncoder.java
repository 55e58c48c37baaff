package takt.engine.publish;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.PreparedAppend.Rest;

/**
 * Collects an owner's sections of one batch, which stay packed. Once all are there, it sorts and
 * encodes each log's rows, side by side. It writes nothing, so the batch need not be committed.
 * Used on the loop.
 */
final class BatchEncoder {
  /** The parts of a {@link PreparedAppend} that follow from the rows. */
  record Encoded(long[] counts, Map<Integer, List<SizedChunk>> chunks, @Nullable Rest rest) {
    PreparedAppend of(CommittedBatch output) {
      long sizeBytes =
          chunks.values().stream().flatMap(List::stream).mapToLong(SizedChunk::sizeBytes).sum();
      return new PreparedAppend(output, counts, chunks, rest, sizeBytes);
    }
  }

  private final BatchPass.Context context;
  private final OpenLogs openLogs;
  private final long batch;

  /** The rows of the whole batch for each log, also of those that others publish. */
  private final long[] counts;

  private Map<Integer, List<byte[]>> sections = new TreeMap<>();
  private long weight;
  private @Nullable LargeBatch large;

  /** The tasks on the large batch, which run one at a time. The first is under way. */
  private final Deque<Runnable> turns = new ArrayDeque<>();

  private boolean sealed;
  private @Nullable Encoded encoded;
  private @Nullable Consumer<Encoded> awaiting;

  BatchEncoder(BatchPass.Context context, long batch, Rest.@Nullable After after) {
    this.context = context;
    this.batch = batch;
    openLogs = context.openLogs();
    counts = new long[openLogs.logCount];
    large = after == null ? null : new LargeBatch(batch, openLogs.memoryBytes, after);
  }

  /** Calls back in a later turn of the loop, once it has room for more. */
  void add(long[] ofEachLog, List<GatherPlan.Section> own, Runnable taken) {
    Arrays.setAll(counts, log -> counts[log] + ofEachLog[log]);
    for (GatherPlan.Section section : own) {
      sections.computeIfAbsent(section.log(), log -> new ArrayList<>()).add(section.rows());
      weight += section.weight();
    }
    if (weight <= openLogs.memoryBytes) {
      context.scope().execute(taken);
      return;
    }
    large = large == null ? new LargeBatch(batch, openLogs.memoryBytes, null) : large;
    handTo(large, taken);
  }

  /** Says that no further section comes. */
  void seal() {
    if (sealed) {
      return;
    }
    sealed = true;
    LargeBatch pages = large;
    if (pages == null) {
      encodeAll();
    } else {
      handTo(pages, () -> step(context, pages, counts, this::finish));
    }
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

  /** Packs the next rows of a large batch, once all are added. */
  static void step(
      BatchPass.Context context, LargeBatch pages, long[] counts, Consumer<Encoded> done) {
    Scope scope = context.scope();
    PageFiles files = context.openLogs().pageFiles;
    SinkThread thread = context.openLogs().nextThread();
    Consumer<Encoded> packed =
        made -> {
          if (!(made.rest() instanceof Rest.Sorted)) {
            files.delete(pages);
          }
          done.accept(made);
        };
    Runnable pack =
        () -> thread.run(scope, () -> pages.step(thread.rows, counts), packed, context.failed());
    thread.run(
        scope,
        pages::wanted,
        wanted -> files.load(scope, pages, wanted, pack, context.failed()),
        context.failed());
  }

  private void handTo(LargeBatch pages, Runnable taken) {
    Map<Integer, List<byte[]>> all = takeSections();
    SinkThread thread = openLogs.nextThread();
    Runnable next =
        () -> {
          turns.removeFirst();
          if (!turns.isEmpty()) {
            turns.getFirst().run();
          }
          taken.run();
        };
    turns.add(
        () ->
            thread.run(
                context.scope(),
                () -> pages.add(thread.rows, all),
                surplus -> openLogs.pageFiles.file(context.scope(), pages, surplus, next),
                context.failed()));
    if (turns.size() == 1) {
      turns.getFirst().run();
    }
  }

  private void encodeAll() {
    boolean mayShare =
        !openLogs.ordersAcrossLogs || Arrays.stream(counts).filter(count -> count > 0).count() == 1;
    Map<Integer, List<byte[]>> all = takeSections();
    Map<Integer, List<SizedChunk>> chunks = new TreeMap<>();
    Runnable one = Countdown.of(all.size() + 1, () -> finish(new Encoded(counts, chunks, null)));
    all.forEach(
        (log, its) -> {
          SinkThread thread = openLogs.nextThread();
          thread.run(
              context.scope(),
              () -> encode(thread.rows, log, its, mayShare),
              made -> {
                chunks.put(log, made);
                one.run();
              },
              context.failed());
        });
    context.scope().execute(one);
  }

  /** A few rows that may share a write with later batches stay unpacked. */
  private List<SizedChunk> encode(LogRows rows, int log, List<byte[]> its, boolean mayShare) {
    rows.clear();
    its.forEach(rows::add);
    int size = rows.sort(log, batch);
    if (size != counts[log]) {
      throw new IllegalStateException("sections have " + size + " rows, and not " + counts[log]);
    }
    List<SizedChunk> chunks =
        mayShare && size < PublishTuning.ROWS_A_WRITE
            ? SizedChunk.loose(rows.entries(0, size))
            : rows.pack(0, size);
    rows.clear();
    return chunks;
  }

  private Map<Integer, List<byte[]>> takeSections() {
    Map<Integer, List<byte[]>> all = sections;
    sections = new TreeMap<>();
    weight = 0;
    return all;
  }

  private void finish(Encoded result) {
    encoded = result;
    if (awaiting != null) {
      awaiting.accept(result);
    }
  }
}
