package takt.engine.publish;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.engine.policy.PublishTuning;
import takt.engine.publish.PreparedAppend.Rest;

/**
 * One pass over a batch whose rows, unpacked, do not fit an owner's memory. It sorts as many as
 * fit, and packs them again as pages, which take about a twentieth. It then merges the lowest
 * pages, step by step. Pages that do not fit either are offered to {@link PageFiles}. If they stay,
 * it drops the highest, and a further pass takes their rows. For one sink thread at a time.
 */
final class LargeBatch {
  private final long batch;
  private final long memoryBytes;
  private final Rest.@Nullable After after;
  private final NavigableSet<RowPage> pages =
      new TreeSet<>(Comparator.comparing(RowPage::first).thenComparingLong(page -> page.serial));

  /** Those that are to leave the memory once they are filed. */
  private final List<RowPage> surplus = new ArrayList<>();

  /** The lowest rank of which it has dropped a row. */
  private @Nullable RowOrder cut;

  /** Where the rows end that this and earlier passes have handed out. */
  private Rest.@Nullable After reached;

  private long copiesToSkip;
  private long pageBytes;
  private long serial;

  /** Takes the rows that come after some, or all if that is null. */
  LargeBatch(long batch, long memoryBytes, Rest.@Nullable After after) {
    this.batch = batch;
    this.memoryBytes = memoryBytes;
    this.after = after;
    reached = after;
    copiesToSkip = after == null ? 0 : after.copies();
  }

  /** Returns the pages that should be filed before the next call. */
  List<RowPage> add(LogRows rows, Map<Integer, List<byte[]>> sectionsByLog) {
    releaseFiled();
    sectionsByLog.forEach((log, sections) -> add(rows, log, sections));
    return List.copyOf(surplus);
  }

  /** Returns the pages that must be loaded before the next {@link #step}. */
  List<RowPage> wanted() {
    releaseFiled();
    List<RowPage> wanted = new ArrayList<>();
    long room = memoryBytes / 2;
    RowOrder last = null;
    for (RowPage page : pages) {
      if (room <= 0 && last != null && !belongTogether(last, page.first)) {
        break;
      }
      if (page.rows == null) {
        wanted.add(page);
      }
      room -= pageWeight();
      last = page.first;
    }
    return wanted;
  }

  void add(LogRows rows, int log, List<byte[]> sections) {
    if ((after != null && log < after.rank().log()) || (cut != null && log > cut.log())) {
      return;
    }
    rows.clear();
    sections.forEach(section -> rows.add(section, memoryBytes / 4, () -> keepNew(rows, log)));
    keepNew(rows, log);
    rows.clear();
  }

  long sizeBytes() {
    return pageBytes;
  }

  /** Packs the next rows, once all are added. */
  BatchEncoder.Encoded step(LogRows rows, long[] counts) {
    Map<Integer, List<SizedChunk>> chunks = new TreeMap<>();
    for (long room = memoryBytes / 4; room > memoryBytes / 8 && lowestAreLoaded(); ) {
      room -= merge(rows, room, chunks);
    }
    rows.clear();
    Rest rest = !pages.isEmpty() ? new Rest.Sorted(this, counts) : cut == null ? null : reached;
    return new BatchEncoder.Encoded(counts, chunks, rest);
  }

  /** Packs the lowest rows of the lowest log, and returns their weight. */
  private long merge(LogRows rows, long room, Map<Integer, List<SizedChunk>> chunks) {
    RowOrder lowest = pages.first().first();
    rows.clear();
    do {
      rows.add(Objects.requireNonNull(remove(pages.first()).rows));
    } while (!pages.isEmpty()
        && pages.first().rows != null
        && pages.first().first().log() == lowest.log()
        && (rows.weight() < room || belongTogether(lowest, pages.first().first())));
    int size = rows.sort(lowest.log(), batch);
    int kept = endBefore(rows, size, cut);
    int due = pages.isEmpty() ? kept : endBefore(rows, kept, pages.first().first());
    int end = 0;
    long weight = 0;
    while (end < due && weight < room) {
      weight += rows.weight(end++);
    }
    RowOrder last = rows.rank(end - 1);
    long earlier = reached != null && reached.rank().compareTo(last) == 0 ? reached.copies() : 0;
    reached = new Rest.After(last, earlier + end - search(rows, end, last, false));
    chunks.computeIfAbsent(lowest.log(), log -> new ArrayList<>()).addAll(rows.pack(0, end));
    keep(rows, end, kept);
    return weight;
  }

  private void keepNew(LogRows rows, int log) {
    int size = rows.sort(log, batch);
    int from = 0;
    if (after != null) {
      from = search(rows, size, after.rank(), false);
      int copies = (int) Math.min(copiesToSkip, search(rows, size, after.rank(), true) - from);
      copiesToSkip -= copies;
      from += copies;
    }
    for (int to = endBefore(rows, size, cut); from < to; ) {
      // Half of the memory is left for pages that wait to be filed, and for their ranks.
      from = keepPage(rows, from, to, pageBytes > memoryBytes / 2);
      to = makeRoom() ? endBefore(rows, to, cut) : to;
    }
  }

  private void keep(LogRows rows, int from, int to) {
    while (from < to) {
      from = keepPage(rows, from, to, false);
    }
  }

  /** Makes a page of the first of some rows, and returns where it ends. */
  private int keepPage(LogRows rows, int from, int to, boolean isSurplus) {
    long room = pageWeight();
    int end = from;
    while (end < to && room > 0) {
      room -= rows.weight(end++);
    }
    RowPage page = new RowPage(rows.rank(from), serial++, rows.write(from, end));
    pages.add(page);
    pageBytes += page.sizeBytes;
    if (isSurplus) {
      surplus.add(page);
    }
    return end;
  }

  private long pageWeight() {
    return Math.max(PublishTuning.LEAST_PAGE_BYTES, memoryBytes / PublishTuning.PAGES);
  }

  private void releaseFiled() {
    for (RowPage page : surplus) {
      if (page.filed != null && pages.contains(page)) {
        page.rows = null;
        page.sizeBytes -= page.length;
        pageBytes -= page.length;
      }
    }
    surplus.clear();
  }

  private boolean lowestAreLoaded() {
    return !pages.isEmpty()
        && pages.first().rows != null
        && pages.stream()
            .takeWhile(page -> belongTogether(pages.first().first, page.first))
            .allMatch(page -> page.rows != null);
  }

  /** Returns whether it has dropped pages. The lowest row always stays, so each pass gains. */
  private boolean makeRoom() {
    int before = pages.size();
    while (pageBytes > memoryBytes
        && pages.size() > 1
        && !belongTogether(pages.first().first(), pages.last().first())) {
      RowOrder highest = remove(pages.last()).first();
      cut = highest;
      while (belongTogether(pages.last().first(), highest)) {
        remove(pages.last());
      }
    }
    return pages.size() < before;
  }

  private RowPage remove(RowPage page) {
    pages.remove(page);
    pageBytes -= page.sizeBytes;
    return page;
  }

  /** Rows of one place may differ, and so must be sorted together. Those of one content do not. */
  private static boolean belongTogether(RowOrder one, RowOrder other) {
    return !one.isOfContent() && one.compareTo(other) == 0;
  }

  /** How many of the sorted rows may be written before any row of a rank. */
  private static int endBefore(LogRows rows, int size, @Nullable RowOrder rank) {
    return rank == null ? size : search(rows, size, rank, rank.isOfContent());
  }

  /** How many of the sorted rows come before a rank. */
  private static int search(LogRows rows, int size, RowOrder rank, boolean withEquals) {
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      if (rows.rank(middle).compareTo(rank) < (withEquals ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
