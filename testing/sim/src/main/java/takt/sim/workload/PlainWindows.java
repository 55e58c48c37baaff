package takt.sim.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import takt.sim.workload.Timed.Item;

/** Sliding windows that keep every record, with no part of the runtime. */
final class PlainWindows {
  private record Id(long endMs, long key) {}

  private final long sizeMs;
  private final long slideMs;
  private final ToLongFunction<List<Item>> summary;
  private final TreeMap<Id, List<Item>> open =
      new TreeMap<>(Comparator.comparingLong(Id::endMs).thenComparingLong(Id::key));

  PlainWindows(long sizeMs, long slideMs, ToLongFunction<List<Item>> summary) {
    this.sizeMs = sizeMs;
    this.slideMs = slideMs;
    this.summary = summary;
  }

  /** Returns whether the item was in time for all its windows. */
  boolean add(long key, long timeMs, Item item, long closedMs) {
    boolean inTime = true;
    long lastStartMs = Math.floorDiv(timeMs, slideMs) * slideMs;
    for (long startMs = lastStartMs; startMs + sizeMs > timeMs; startMs -= slideMs) {
      if (startMs + sizeMs <= closedMs) {
        inTime = false;
      } else {
        open.computeIfAbsent(new Id(startMs + sizeMs, key), id -> new ArrayList<>()).add(item);
      }
    }
    return inTime;
  }

  /** The end of the first open window, or {@link Long#MAX_VALUE}. */
  long firstEndMs() {
    return open.isEmpty() ? Long.MAX_VALUE : open.firstKey().endMs;
  }

  /** Each result has its window's last millisecond as its time. */
  List<Item> close(long nowMs) {
    Map<Id, List<Item>> ended = open.headMap(new Id(nowMs, Long.MAX_VALUE), true);
    List<Item> results = new ArrayList<>();
    ended.forEach(
        (id, items) -> results.add(new Item(id.key, id.endMs - 1, summary.applyAsLong(items))));
    ended.clear();
    return results;
  }
}
