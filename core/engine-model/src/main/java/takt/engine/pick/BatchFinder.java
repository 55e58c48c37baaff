package takt.engine.pick;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import takt.engine.log.Head;
import takt.engine.log.HeadWatch;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Countdown;
import takt.engine.meta.Scope;
import takt.store.Blocks;

/**
 * Finds the committed batch that an input record is in: the first whose cut lies beyond it. While
 * records are sought it follows the job's log, and keeps the latest manifests. For an older record
 * it searches the log by halves. Used on the loop. Its caller bounds the number of records.
 */
public final class BatchFinder {
  /** A record's offset may become known only after its commit, if the broker's answer is late. */
  private static final int KEPT_MANIFESTS = 128;

  private static final long IDLE_MS = 30_000;

  /** So many steps of searches are under way at most, each with the work on what it finds. */
  private static final int SEARCHES = 8;

  /** Hears once of each record, and again if retention removes a batch that it works on. */
  public interface Listener {
    /** It must call back when it is done with the batch, unless the scope has ended. */
    void found(Scope work, Manifest batch, List<RecordId> records, Runnable done);

    /** Their batch lies before those whose output the job has. */
    void gone(List<RecordId> records);
  }

  /** Records that are known to lie after one batch, which may be -1, and not after another. */
  private record Search(long after, long last, List<RecordId> records) {}

  /** What the listener does with a batch. It would wait for ever for rows that are removed. */
  private record Work(long batch, List<RecordId> records, Runnable done) {}

  private final Scope scope;
  private final Blocks blocks;
  private final long job;
  private final Listener listener;
  private final LogReader log;

  /** Consecutive. */
  private final List<Manifest> latest = new ArrayList<>();

  private final Deque<Search> searches = new ArrayDeque<>();

  private final Map<Scope, Work> underWay = new LinkedHashMap<>();
  private List<RecordId> uncommitted = new ArrayList<>();
  private List<RecordId> older = new ArrayList<>();
  private Head head = Head.EMPTY;
  private int searching;
  private @Nullable HeadWatch watch;
  private boolean isReading;
  private boolean isStale;
  private boolean wasUsed;

  public BatchFinder(Scope scope, Blocks blocks, long job, Listener listener) {
    this.scope = scope;
    this.blocks = blocks;
    this.job = job;
    this.listener = listener;
    log = LogReader.ofLineage(scope, blocks, job);
    scope.every(IDLE_MS, this::maybeRest);
  }

  public void find(List<RecordId> records) {
    wasUsed = true;
    if (watch == null) {
      watch = new HeadWatch(scope, blocks, job, this::headChanged);
      headChanged();
    }
    place(records);
  }

  /** Call it as the scope ends. */
  public void close() {
    if (watch != null) {
      watch.close();
      watch = null;
    }
  }

  private void maybeRest() {
    if (!wasUsed && !isReading && uncommitted.isEmpty() && searching == 0 && underWay.isEmpty()) {
      close();
      latest.clear();
    }
    wasUsed = false;
  }

  private void headChanged() {
    isStale = true;
    if (isReading) {
      return;
    }
    isReading = true;
    isStale = false;
    if (latest.isEmpty()) {
      log.read(Long.MAX_VALUE, this::begin);
    } else {
      log.readNext(latest.get(latest.size() - 1).lastBatch() + 1, this::take);
    }
  }

  private void begin(LogReader.Result result) {
    if (result instanceof LogReader.NotYet found && found.head().committed() >= 0) {
      log.read(found.head().committed(), this::take);
    } else {
      take(result);
    }
  }

  private void take(LogReader.Result result) {
    isReading = false;
    if (result instanceof LogReader.Batches batches) {
      use(batches.head());
      latest.addAll(batches.manifests());
      List<RecordId> waiting = uncommitted;
      uncommitted = new ArrayList<>();
      place(waiting);
      isStale |= latest.get(latest.size() - 1).lastBatch() < head.committed();
      latest.subList(0, Math.max(0, latest.size() - KEPT_MANIFESTS)).clear();
    } else if (result instanceof LogReader.NotYet notYet) {
      use(notYet.head());
    } else if (result instanceof LogReader.Trimmed trimmed) {
      use(trimmed.head());
      isStale |= !latest.isEmpty();
      latest.clear();
    }
    if (isStale) {
      headChanged();
    }
  }

  /** Reads overlap, so a head may be older than the one before. */
  private void use(Head read) {
    if (read.committed() < head.committed() || read.firstKept() < head.firstKept()) {
      return;
    }
    head = read;
    new LinkedHashMap<>(underWay)
        .forEach(
            (its, work) -> {
              if (work.batch < read.firstKept()) {
                listener.gone(work.records);
                end(its);
              }
            });
  }

  private void hand(Manifest batch, List<RecordId> records, Runnable done) {
    Scope its = scope.child();
    underWay.put(its, new Work(batch.batch(), records, done));
    listener.found(its, batch, records, () -> end(its));
  }

  private void end(Scope its) {
    its.close();
    Work work = underWay.remove(its);
    if (work != null) {
      work.done.run();
    }
  }

  private void place(List<RecordId> records) {
    sort(records, head, latest, -1, older, uncommitted, () -> {});
    search();
  }

  /**
   * Tells of the records that some consecutive manifests show the batch of, and adds the others to
   * two lists. A record that the first covers may be in it or before it, unless {@code after} says.
   */
  private void sort(
      List<RecordId> records,
      Head as,
      List<Manifest> manifests,
      long after,
      List<RecordId> notLater,
      List<RecordId> later,
      Runnable done) {
    Map<Integer, List<RecordId>> byIndex = new TreeMap<>();
    for (RecordId record : records) {
      byIndex
          .computeIfAbsent(firstCovering(record, manifests), none -> new ArrayList<>())
          .add(record);
    }
    Runnable one = Countdown.of(byIndex.size() + 1, done);
    byIndex.forEach(
        (index, its) -> {
          if (index == manifests.size()) {
            later.addAll(its);
          } else {
            Manifest manifest = manifests.get(index);
            boolean isSure = index > 0 || manifest.batch() <= after + 1;
            if (manifest.batch() < Math.max(as.firstKept(), head.firstKept())
                || (!isSure && manifest.batch() <= as.firstLineage())) {
              listener.gone(its);
            } else if (isSure) {
              hand(manifest, its, one);
              return;
            } else {
              notLater.addAll(its);
            }
          }
          one.run();
        });
    one.run();
  }

  /** Most records are in none of them, or in the last. */
  private static int firstCovering(RecordId record, List<Manifest> manifests) {
    int low = 0;
    int high = manifests.size();
    for (int probes = 0; low < high; probes++) {
      int middle = probes < 2 ? high - 1 : (low + high) >>> 1;
      if (record.isCoveredBy(manifests.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Records that come while others are searched for share the next search. */
  private void search() {
    while (searching < SEARCHES && !(searches.isEmpty() && older.isEmpty())) {
      if (searches.isEmpty()) {
        searches.add(new Search(-1, head.committed(), older));
        older = new ArrayList<>();
      }
      Search next = searches.pop();
      long first = Math.max(next.after + 1, head.firstLineage());
      long middle = first + Math.max(0, next.last - first) / 2;
      searching++;
      log.read(middle, result -> narrow(next, result));
    }
  }

  private void narrow(Search search, LogReader.Result result) {
    Runnable done =
        () -> {
          searching--;
          scope.execute(this::search);
        };
    if (result instanceof LogReader.Batches batches) {
      List<Manifest> manifests = batches.manifests();
      List<RecordId> notLater = new ArrayList<>();
      List<RecordId> later = new ArrayList<>();
      sort(search.records, batches.head(), manifests, search.after, notLater, later, done);
      Stream.of(
              new Search(manifests.get(manifests.size() - 1).lastBatch(), search.last, later),
              new Search(search.after, manifests.get(0).batch(), notLater))
          .filter(half -> !half.records.isEmpty())
          .forEach(searches::push);
      return;
    }
    if (result instanceof LogReader.Trimmed trimmed) {
      use(trimmed.head());
      searches.push(search);
    } else {
      listener.gone(search.records);
    }
    done.run();
  }
}
