package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Kafka's list of where each leader epoch of a log starts. It is synced before the epoch's first
 * batch and trimmed with the log, so it can confirm a batch's epoch, which no checksum covers.
 */
final class Epochs {
  private static final String FILE = "leader-epoch-checkpoint";
  private static final Pattern START = Pattern.compile("(?m)^(\\d{1,9}) (\\d{1,18})$");

  private final NavigableMap<Long, Integer> byOffset = new TreeMap<>();

  /** A list that knows nothing. */
  Epochs() {}

  /** A list that is out of form or order counts as empty. */
  Epochs(Path log) throws IOException {
    String text = SmallFiles.text(log.resolve(FILE));
    START
        .matcher(text)
        .results()
        .forEach(line -> byOffset.put(Long.valueOf(line.group(2)), Integer.valueOf(line.group(1))));
    List<Integer> epochs = List.copyOf(byOffset.values());
    if (!text.equals(text()) || !epochs.equals(epochs.stream().sorted().distinct().toList())) {
      byOffset.clear();
    }
  }

  /** Writes the list anew, for a log that starts at an offset. */
  static void write(Path log, long start, List<Span> spans) throws IOException {
    Epochs list = new Epochs();
    int last = Span.NO_EPOCH;
    for (Span span : spans) {
      if (span.epoch() > last) {
        list.byOffset.put(
            last == Span.NO_EPOCH ? start : Math.max(start, span.from()), span.epoch());
        last = span.epoch();
      }
    }
    // A log that is all gap needs an epoch too. A follower without one cuts it back to its start.
    if (last == Span.NO_EPOCH && spans.stream().anyMatch(span -> span.to() > start)) {
      list.byOffset.put(start, 0);
    }
    SmallFiles.write(log.resolve(FILE), list.text());
  }

  int at(long offset) {
    Map.Entry<Long, Integer> start = byOffset.floorEntry(offset);
    return start == null ? Span.NO_EPOCH : start.getValue();
  }

  /** Zero if it is not known. */
  long start() {
    return byOffset.isEmpty() ? 0 : byOffset.firstKey();
  }

  List<Span> between(long from, long to) {
    List<Span> spans = new ArrayList<>();
    for (long next = from; next < to; ) {
      Long later = byOffset.higherKey(next);
      long end = later == null ? to : Math.min(later, to);
      spans.add(new Span(next, end, at(next)));
      next = end;
    }
    return spans;
  }

  private String text() {
    return SmallFiles.checkpoint(
        byOffset.entrySet().stream().map(each -> each.getValue() + " " + each.getKey()).toList());
  }
}
