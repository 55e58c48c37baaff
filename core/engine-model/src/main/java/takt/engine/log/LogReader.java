package takt.engine.log;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.StoredFormat;
import takt.engine.meta.Countdown;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Reads a job's committed manifests, from the metastore or from sealed blocks. It retries after
 * failures until its scope ends. Used on the loop.
 */
public final class LogReader {
  private static final long RECHECK_MS = 2000;

  /** What a read found. */
  public sealed interface Result {}

  /** Consecutive manifests, of which the first covers the batch that was asked for. */
  public record Batches(Head head, List<Manifest> manifests) implements Result {}

  /** The batch is not committed, as far as this node has heard. */
  public record NotYet(Head head) implements Result {}

  /** Retention has removed the batch. */
  public record Trimmed(Head head) implements Result {}

  /** The job has been deleted. */
  public record Deleted() implements Result {}

  private final Scope scope;
  private final MetastoreCalls meta;
  private final Blocks blocks;
  private final long job;
  private final boolean readsLineage;

  /** Reads the batches whose output is kept. */
  public LogReader(Scope scope, Blocks blocks, long job) {
    this(scope, blocks, job, false);
  }

  private LogReader(Scope scope, Blocks blocks, long job, boolean readsLineage) {
    this.scope = scope;
    this.blocks = blocks;
    this.job = job;
    this.readsLineage = readsLineage;
    meta = new MetastoreCalls(scope);
  }

  /** Also reads the earlier batches that are kept only for replays, and have no output any more. */
  public static LogReader ofLineage(Scope scope, Blocks blocks, long job) {
    return new LogReader(scope, blocks, job, true);
  }

  /**
   * Reads the manifests from a batch on, to the end of their page or of the tail. To follow a log,
   * watch its head and call this.
   */
  public void read(long batch, Consumer<Result> answer) {
    meta.recent(
        MetastorePaths.head(job),
        found -> {
          if (found == null) {
            readLatest(batch, answer);
          } else {
            read(Head.FORMAT.decode(found.data()), batch, answer);
          }
        });
  }

  /**
   * Like {@link #read}, for a follower that had all batches before this one. It asks for the head
   * and for the entry that would begin with the batch at once, which saves a round trip.
   */
  public void readNext(long batch, Consumer<Result> answer) {
    String[] paths = {MetastorePaths.head(job), MetastorePaths.tail(job, batch)};
    Metastore.@Nullable Found[] found = new Metastore.Found[paths.length];
    Runnable one = Countdown.of(paths.length, () -> readNext(found[0], found[1], batch, answer));
    for (int i = 0; i < paths.length; i++) {
      int index = i;
      meta.recent(
          paths[i],
          entry -> {
            found[index] = entry;
            one.run();
          });
    }
  }

  private void readNext(
      Metastore.@Nullable Found stored,
      Metastore.@Nullable Found entry,
      long batch,
      Consumer<Result> answer) {
    if (stored == null) {
      readLatest(batch, answer);
      return;
    }
    Head head = Head.FORMAT.decode(stored.data());
    long[] tail = head.tail();
    boolean isLast = tail.length > 0 && tail[tail.length - 1] == batch && batch >= first(head);
    List<Manifest> manifests = isLast ? through(entry, head.committed()) : List.of();
    if (!manifests.isEmpty()) {
      answer.accept(new Batches(head, manifests));
    } else {
      read(head, batch, answer);
    }
  }

  /** Like {@link #read}, but sees every commit made before the call. */
  public void readLatest(long batch, Consumer<Result> answer) {
    meta.latest(
        MetastorePaths.head(job),
        found -> {
          if (found == null) {
            answer.accept(new Deleted());
          } else {
            read(Head.FORMAT.decode(found.data()), batch, answer);
          }
        });
  }

  /**
   * Reads the manifests that cover a range of batches which the head names and nothing trims
   * meanwhile.
   */
  public void readAll(Head head, long first, long last, Consumer<List<Manifest>> answer) {
    List<Manifest> all = new ArrayList<>();
    readEach(head, first, last, all::add, () -> answer.accept(all));
  }

  /** Like {@link #readAll}, but hands them over one by one. */
  public void readEach(Head head, long first, long last, Consumer<Manifest> each, Runnable done) {
    if (first > last) {
      done.run();
      return;
    }
    read(
        head,
        first,
        result -> {
          // Anything else means that a later attempt has trimmed the range, so the caller is stale.
          if (result instanceof Batches batches) {
            List<Manifest> some =
                batches.manifests().stream().filter(m -> m.batch() <= last).toList();
            some.forEach(each);
            readEach(batches.head(), some.get(some.size() - 1).lastBatch() + 1, last, each, done);
          }
        });
  }

  /** Fetches a block whose bytes are one of the engine's records. */
  public <M extends Record> void fetch(BlockRef block, StoredFormat<M> format, Consumer<M> answer) {
    scope.fetch(blocks, block, bytes -> answer.accept(format.decode(ByteBufUtil.getBytes(bytes))));
  }

  private void read(Head head, long batch, Consumer<Result> answer) {
    if (batch > head.committed()) {
      answer.accept(new NotYet(head));
    } else if (batch < first(head)) {
      answer.accept(new Trimmed(head));
    } else if (head.tail().length > 0 && batch >= head.tail()[0]) {
      readTail(head, batch, answer);
    } else {
      readPage(head, head.pages(), batch, answer);
    }
  }

  private long first(Head head) {
    return readsLineage ? head.firstLineage() : head.firstKept();
  }

  private void readTail(Head head, long batch, Consumer<Result> answer) {
    int at = Arrays.binarySearch(head.tail(), batch);
    long[] wanted = Arrays.copyOfRange(head.tail(), at >= 0 ? at : -at - 2, head.tail().length);
    NavigableMap<Long, List<Manifest>> entries = new TreeMap<>();
    for (int i = 0; i < wanted.length; i++) {
      long first = wanted[i];
      long last = i + 1 < wanted.length ? wanted[i + 1] - 1 : head.committed();
      meta.recent(
          MetastorePaths.tail(job, first),
          found -> {
            entries.put(first, through(found, last));
            if (entries.size() < wanted.length) {
              return;
            }
            if (entries.values().stream().anyMatch(List::isEmpty)) {
              readLatest(batch, answer);
            } else {
              answer.accept(
                  from(head, batch, entries.values().stream().flatMap(List::stream).toList()));
            }
          });
    }
  }

  /**
   * An entry's manifests up to the last batch that a head gives it, or none if it lacks some. It
   * may have been sealed since, or joined with others before or after that head was written.
   */
  private static List<Manifest> through(Metastore.@Nullable Found entry, long lastBatch) {
    List<Manifest> all =
        entry == null ? List.of() : LogSegment.FORMAT.decode(entry.data()).manifests();
    return all.isEmpty() || all.get(all.size() - 1).lastBatch() < lastBatch
        ? List.of()
        : all.stream().filter(manifest -> manifest.batch() <= lastBatch).toList();
  }

  private void readPage(Head head, List<SegmentRef> pages, long batch, Consumer<Result> answer) {
    SegmentRef page = pages.stream().filter(p -> p.lastBatch() >= batch).findFirst().orElseThrow();
    Scope waiting = scope.child();
    waiting.fetch(
        blocks,
        page.block(),
        bytes -> {
          waiting.close();
          LogSegment segment = LogSegment.FORMAT.decode(ByteBufUtil.getBytes(bytes));
          if (page.level() > 0) {
            readPage(head, segment.pages(), batch, answer);
          } else {
            answer.accept(from(head, batch, segment.manifests()));
          }
        });
    // Retention may have just removed the block, and the fetch would then never end.
    waiting.every(
        RECHECK_MS,
        () ->
            new MetastoreCalls(waiting)
                .latest(
                    MetastorePaths.head(job),
                    found -> {
                      if (found == null || first(Head.FORMAT.decode(found.data())) > batch) {
                        waiting.close();
                        readLatest(batch, answer);
                      }
                    }));
  }

  private static Batches from(Head head, long batch, List<Manifest> manifests) {
    return new Batches(head, manifests.stream().filter(m -> m.lastBatch() >= batch).toList());
  }
}
