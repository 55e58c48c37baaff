package takt.kafka.source.fetch;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The gaps in each copy's last answer to one cursor. An answer speaks for all its gaps at once, so
 * a log with many is fetched from each copy once, and not once a gap. No I/O.
 */
final class GapsByCopy {
  /** By broker, each gap's last offset by its first. */
  private final Map<Integer, NavigableMap<Long, Long>> shown = new HashMap<>();

  void note(int broker, List<Cursor.Gap> gaps) {
    NavigableMap<Long, Long> its = new TreeMap<>();
    gaps.forEach(gap -> its.put(gap.first(), gap.last()));
    shown.put(broker, its);
  }

  /** Whether a broker's copy is known to have none of these offsets. */
  boolean lacks(int broker, Cursor.Gap gap) {
    NavigableMap<Long, Long> its = shown.get(broker);
    Map.Entry<Long, Long> around = its == null ? null : its.floorEntry(gap.first());
    return around != null && around.getValue() >= gap.last();
  }
}
