package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import takt.testkit.RandomJob.Item;
import takt.testkit.RandomJob.Node;

/**
 * One step of a {@link RandomJob} as the manual describes it, on plain lists.
 *
 * <p>The manual leaves open how two streams' records of the same input interleave. So the model
 * takes that from the job, checks that it is an order which the manual allows, and holds all later
 * steps to it.
 */
final class PlainModel {
  private static final class Open {
    long startMs;
    long endMs;
    final List<Item> items = new ArrayList<>();

    Open(long startMs, long endMs) {
      this.startMs = startMs;
      this.endMs = endMs;
    }
  }

  private static final Comparator<Item> BY_ORIGIN =
      Comparator.comparing(PlainModel::origin, Arrays::compare);

  private final Node node;
  private final Map<Long, Long> marks = new HashMap<>();
  private final Map<Long, String> running = new HashMap<>();
  private final Map<Long, List<Open>> windows = new TreeMap<>();

  /** For each key with sessions, the time before which no record can join one. */
  private final Map<Long, Long> floors = new HashMap<>();

  private long closedMs = Long.MIN_VALUE / 2;

  PlainModel(Node node) {
    this.node = node;
  }

  /**
   * Gives a batch's records.
   *
   * @param shown those of the job, which only decide between orders that are allowed
   */
  List<Item> run(List<Item> first, List<Item> second, List<Item> shown, long watermarkMs) {
    return switch (node.kind()) {
      case SOURCE -> first;
      case FILTER -> first.stream().filter(node::keeps).toList();
      case FLAT_MAP -> first.stream().flatMap(i -> node.children(i, i.mark()).stream()).toList();
      case UNION -> meet(first, second, shown.stream().map(Item::id).toList());
      case KEYED -> keyed(first);
      case CONNECT ->
          keyed(
              meet(
                  first,
                  second,
                  shown.stream()
                      .map(item -> item.id().substring(0, item.id().lastIndexOf('/')))
                      .distinct()
                      .toList()));
      case RUNNING -> running(first);
      case SLIDING, PANED_SUM -> {
        first.forEach(this::slide);
        yield close(watermarkMs);
      }
      case SESSIONS, SESSION_SUM -> {
        first.forEach(this::joinSession);
        yield close(watermarkMs);
      }
    };
  }

  private static long[] origin(Item item) {
    return Arrays.stream(item.id().split("/", -1)[0].split(",", -1))
        .mapToLong(Long::parseLong)
        .toArray();
  }

  private List<Item> meet(List<Item> first, List<Item> second, List<String> order) {
    List<Item> left = first.stream().map(item -> node.onSide(item, 0)).toList();
    List<Item> right = second.stream().map(item -> node.onSide(item, 1)).toList();
    List<Item> both = new ArrayList<>(left);
    both.addAll(right);
    both.sort(Comparator.comparingInt(item -> order.indexOf(item.id())));
    assertThat(both).isSortedAccordingTo(BY_ORIGIN);
    assertThat(both.stream().filter(left::contains).toList()).isEqualTo(left);
    assertThat(both.stream().filter(right::contains).toList()).isEqualTo(right);
    for (int i = 1; i < both.size(); i++) {
      requireEmittedOrder(both.get(i - 1).id().split("/", -1), both.get(i).id().split("/", -1));
    }
    return both;
  }

  /** Of two records that one call emitted, the earlier one's descendants come first. */
  private static void requireEmittedOrder(String[] earlier, String[] later) {
    int at = Arrays.mismatch(earlier, later);
    if (at > 0 && at < Math.min(earlier.length, later.length)) {
      String[] a = earlier[at].split(":", -1);
      String[] b = later[at].split(":", -1);
      if (a.length == 2 && a[0].equals(b[0])) {
        assertThat(a[1]).isLessThan(b[1]);
      }
    }
  }

  private List<Item> keyed(List<Item> items) {
    List<Item> out = new ArrayList<>();
    for (Item item : items) {
      long mark = RandomJob.remember(marks.getOrDefault(item.key(), 0L), item);
      marks.put(item.key(), mark);
      out.addAll(node.children(item, mark));
    }
    return out;
  }

  private List<Item> running(List<Item> items) {
    Map<Long, Item> results = new TreeMap<>();
    for (Item item : items) {
      String value = running.merge(item.key(), item.mark() + " ", String::concat);
      results.put(item.key(), node.result(item.key(), 10_000, value));
    }
    return List.copyOf(results.values());
  }

  private List<Open> windowsOf(Item item) {
    return windows.computeIfAbsent(item.key(), key -> new ArrayList<>());
  }

  private void slide(Item item) {
    for (long back = 0; back < node.slides(); back++) {
      long startMs = (item.timeMs() / RandomJob.SLIDE_MS - back) * RandomJob.SLIDE_MS;
      long endMs = startMs + node.slides() * RandomJob.SLIDE_MS;
      if (endMs > closedMs) {
        List<Open> open = windowsOf(item);
        if (open.stream().noneMatch(window -> window.endMs == endMs)) {
          open.add(new Open(startMs, endMs));
        }
        open.stream().filter(w -> w.endMs == endMs).forEach(window -> window.items.add(item));
      }
    }
  }

  private void joinSession(Item item) {
    Open own = new Open(item.timeMs(), item.timeMs() + RandomJob.GAP_MS);
    List<Open> touched =
        windowsOf(item).stream()
            .filter(session -> session.startMs < own.endMs && own.startMs < session.endMs)
            .sorted(Comparator.comparingLong(session -> session.startMs))
            .toList();
    long floorMs = floors.getOrDefault(item.key(), closedMs - RandomJob.GAP_MS);
    if (own.startMs < floorMs || (touched.isEmpty() && own.endMs <= closedMs)) {
      return;
    }
    floors.put(item.key(), floorMs);
    for (Open session : touched) {
      own.startMs = Math.min(own.startMs, session.startMs);
      own.endMs = Math.max(own.endMs, session.endMs);
      own.items.addAll(session.items);
    }
    own.items.add(item);
    windowsOf(item).removeAll(touched);
    windowsOf(item).add(own);
  }

  private List<Item> close(long watermarkMs) {
    List<Item> out = new ArrayList<>();
    windows.forEach(
        (key, open) -> {
          for (Open window : open.stream().filter(each -> each.endMs <= watermarkMs).toList()) {
            open.remove(window);
            floors.merge(key, window.endMs, Math::max);
            out.add(node.result(key, window.endMs, window.startMs + ": " + value(window.items)));
          }
          if (open.isEmpty() && floors.getOrDefault(key, 0L) + RandomJob.GAP_MS <= watermarkMs) {
            floors.remove(key);
          }
        });
    closedMs = Math.max(closedMs, watermarkMs);
    out.sort(BY_ORIGIN);
    return out;
  }

  private Object value(List<Item> items) {
    return node.sums()
        ? items.stream().mapToLong(item -> item.mark() % 1000).sum()
        : String.join("", items.stream().map(item -> item.mark() + " ").toList());
  }
}
