package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import takt.broker.Segment.Batch;

/** Where each leader epoch of a log starts. Kafka syncs this before the epoch's first batch. */
final class Epochs {
  private static final Pattern START = Pattern.compile("(?m)^(\\d{1,10}) (\\d{1,18})$");

  private final NavigableMap<Long, Long> byOffset = new TreeMap<>();

  Epochs(Path log) throws IOException {
    Path file = log.resolve("leader-epoch-checkpoint");
    if (Files.exists(file)) {
      START
          .matcher(Files.readString(file, ISO_8859_1))
          .results()
          .forEach(line -> byOffset.put(Long.valueOf(line.group(2)), Long.valueOf(line.group(1))));
    }
  }

  /** Whether a batch has the epoch of its offset, as far as that is known. */
  boolean fit(Batch batch) {
    Map.Entry<Long, Long> start = byOffset.floorEntry(batch.offset());
    return start == null || start.getValue() == batch.epoch();
  }

  /** Where the log starts, since Kafka trims this list with it. The highest if not known. */
  long firstOffset() {
    return byOffset.isEmpty() ? Long.MAX_VALUE : byOffset.firstKey();
  }

  boolean endBefore(int epoch) {
    return !byOffset.isEmpty() && byOffset.lastEntry().getValue() < epoch;
  }
}
