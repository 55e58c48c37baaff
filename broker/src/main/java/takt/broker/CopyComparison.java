package takt.broker;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Rebuild.Source;

/**
 * Compares a compacted log with the other brokers' copies, before Kafka starts. Such a log can pass
 * every check of its own and still be wrong, in two ways.
 *
 * <p>An earlier release may have compacted damage into it, or let it miss a tombstone. So it is
 * compared until one copy has agreed with it, and replaced if two others agree against it.
 *
 * <p>Or it comes from an old image, and the others have since dropped tombstones and markers that
 * it never got. So it is compared whenever compaction has taken records beyond its end.
 */
final class CopyComparison {
  /** An empty file in the folder of a log that was found right. A rebuild drops it. */
  static final String MARK = "compared";

  private static final Logger LOG = LoggerFactory.getLogger(CopyComparison.class);

  private final LogFolder folder;
  private final String log;
  private final Stretch ours;
  private final Path fetched;

  private CopyComparison(LogFolder folder, String log, Copy own) throws IOException {
    this.folder = folder;
    this.log = log;
    ours = Stretch.of(folder.path(log), firstOf(own), own.end());
    fetched = folder.stage();
  }

  /**
   * The copy to take in place of this broker's, if that is wrong.
   *
   * @param followedTo from where on a rebuild has put the log together, or else its end
   * @param others whole copies on the best one's branch
   */
  static Optional<Source> findBetter(
      LogFolder folder, String log, Copy own, long followedTo, List<Source> others)
      throws IOException {
    List<Source> overlapping =
        others.stream()
            .filter(
                other ->
                    Math.max(firstOf(own), firstOf(other.copy()))
                        < Math.min(own.end(), other.copy().end()))
            .toList();
    if (overlapping.isEmpty()) {
      return Optional.empty();
    }
    var comparison = new CopyComparison(folder, log, own);
    try {
      return comparison.findBetter(followedTo, overlapping);
    } catch (IOException e) {
      if (DiskReserve.of(folder.root()) != DiskReserve.NONE) {
        throw e;
      }
      LOG.error("The disk has no room to compare {} with its other copies. Add room", log);
      return Optional.empty();
    } finally {
      Utils.delete(comparison.fetched.toFile());
    }
  }

  private Optional<Source> findBetter(long followedTo, List<Source> others) throws IOException {
    Path mark = folder.path(log).resolve(MARK);
    // It is away meanwhile, so that the next start makes up for a comparison that fails.
    boolean wasRight = Files.deleteIfExists(mark) || ours.isDense();
    Optional<Source> ahead = Optional.empty();
    Optional<Source> confirmed = Optional.empty();
    List<Stretch> differing = new ArrayList<>();
    for (Source other : others) {
      long end = other.copy().end();
      long common = Math.max(firstOf(other.copy()), Math.min(end, followedTo));
      Stretch tail = fetch(other, common, end);
      boolean mayHaveMissed = !tail.isDense();
      if (!mayHaveMissed && (wasRight || !ours.startingAt(end).isDense())) {
        continue;
      }
      Stretch theirs = fetch(other, firstOf(other.copy()), common).continuedBy(tail);
      // A broker that serves may have compacted by records that came after it told its end.
      theirs = theirs.continuedBy(fetch(other, end, other.donor().copy(log, true).end()));
      if (SameContent.holds(ours, theirs)) {
        wasRight = true;
        confirmed = end > common ? Optional.of(other) : confirmed;
      } else if (mayHaveMissed) {
        ahead = Optional.of(other);
      } else {
        for (Stretch earlier : differing) {
          if (SameContent.holds(earlier, theirs)) {
            return Optional.of(other);
          }
        }
        differing.add(theirs);
      }
    }
    if (ahead.isPresent()) {
      // The copy that differs may be the damaged one. One that agrees is right in either case.
      return confirmed.isPresent() ? confirmed : ahead;
    }
    if (wasRight) {
      Files.createFile(mark);
    } else if (!differing.isEmpty()) {
      LOG.error("{} differs from another broker's copy, and no third one agrees with either", log);
    }
    return Optional.empty();
  }

  private Stretch fetch(Source source, long from, long to) throws IOException {
    List<Stretch.Part> parts = new ArrayList<>();
    for (long next = from; next < to; ) {
      Path file = Files.createTempFile(fetched, "", KafkaSegment.SUFFIX);
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16)) {
        long reached = source.donor().readSome(log, next, to, out);
        parts.add(new Stretch.Part(file, next, reached));
        next = reached;
      }
    }
    return new Stretch(from, to, parts);
  }

  private static long firstOf(Copy copy) {
    return Math.max(copy.start(), copy.first());
  }
}
