package takt.broker;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Utils;
import takt.broker.Rebuild.Source;
import takt.broker.SameContent.Verdict;

/**
 * Compares a compacted log with the other brokers' copies, before Kafka starts. Such a log can pass
 * every check of its own and still be wrong, in two ways.
 *
 * <p>An earlier release may have compacted damage into it, or let it miss a tombstone. So it is
 * compared until one copy has agreed with it, and replaced if two others agree against it.
 *
 * <p>Or it comes from an old image, and the others have since dropped tombstones and markers that
 * it never got. So it is compared whenever compaction has taken records beyond its end.
 *
 * <p>Once a marker is gone, an aborted record cannot be told from a replaced one. A copy that may
 * have such a record is replaced by one that agrees with it and has not. So is one that may have
 * missed the marker of a transaction which the other has trimmed: Kafka would keep that open for
 * good, and hide all later records.
 *
 * <p>A copy that needs the comparison is not served without a result, or an operator's {@link
 * Rulings}.
 */
final class CopyComparison {
  /** An empty file in the folder of a log that was found right. A rebuild drops it. */
  static final String MARK = "compared";

  /**
   * @param agrees whether it has the content of this broker's copy, so that it needs no comparison
   */
  record Better(Source source, boolean agrees) {}

  private final LogFolder folder;
  private final String log;
  private final LogRange ours;
  private final Path fetched;

  private CopyComparison(LogFolder folder, String log, Copy own) throws IOException {
    this.folder = folder;
    this.log = log;
    ours = LogRange.of(folder.path(log), firstOf(own), own.end());
    fetched = folder.stage();
  }

  /**
   * The copy to take in place of this broker's, if that is wrong.
   *
   * @param followedTo from where on a rebuild has put the log together, or else its end
   * @param others whole copies on the best one's branch
   * @throws StartupRetry.Costly if that cannot be told yet
   */
  static Optional<Better> findBetter(
      LogFolder folder, String log, Copy own, long followedTo, List<Source> others)
      throws IOException {
    return findBetter(folder, log, own, followedTo, others, () -> DiskReserve.of(folder.root()));
  }

  static Optional<Better> findBetter(
      LogFolder folder,
      String log,
      Copy own,
      long followedTo,
      List<Source> others,
      Supplier<DiskReserve> room)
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
      if (room.get() != DiskReserve.NONE) {
        throw e;
      }
      throw new StartupRetry.Costly(
          ("the disk of %s has no room to compare %s with its other copies, so it may have deleted"
                  + " or aborted records. Add room, or empty %s. If the other brokers serve, this one"
                  + " can also be started on an empty folder")
              .formatted(folder, log, folder.doubted()));
    } finally {
      Utils.delete(comparison.fetched.toFile());
    }
  }

  /** Marks a log that was taken from a better copy, so that it is not replaced at every start. */
  static void noteTaken(Path log, Copy made, Better from) throws IOException {
    if (from.agrees && LogRange.of(log, from.source.copy().end(), made.end()).isDense()) {
      Files.createFile(log.resolve(MARK));
    }
  }

  private Optional<Better> findBetter(long followedTo, List<Source> others) throws IOException {
    Path mark = folder.path(log).resolve(MARK);
    // It is away meanwhile, so that the next start makes up for a comparison that fails.
    boolean wasRight = Files.deleteIfExists(mark) || ours.isDense();
    long ownTo = wasRight ? ours.to() : 0;
    Optional<Better> ahead = Optional.empty();
    Optional<Better> confirmed = Optional.empty();
    Optional<Better> surer = Optional.empty();
    boolean anyAgrees = false;
    List<LogRange> differing = new ArrayList<>();
    for (Source other : others) {
      if (differing.isEmpty()) {
        // Drops the last copy. A disk with room for just one would otherwise go unchecked.
        folder.stage();
      }
      long end = other.copy().end();
      // It may have missed what compaction has taken after its end, and so proves nothing.
      if (!ours.startingAt(end).isDense()) {
        continue;
      }
      long common = Math.max(firstOf(other.copy()), Math.min(end, followedTo));
      LogRange tail = fetch(other, common, end);
      boolean mayHaveMissed = !tail.isDense();
      if (!mayHaveMissed && wasRight) {
        continue;
      }
      LogRange theirs = fetch(other, firstOf(other.copy()), common).continuedBy(tail);
      // A broker that serves may have compacted by records that came after it told its end.
      theirs = theirs.continuedBy(fetch(other, end, other.donor().copy(log, true).end()));
      Verdict verdict = SameContent.of(ours, ownTo, theirs);
      Optional<Better> better = Optional.of(new Better(other, verdict != Verdict.DIFFERENT));
      if (verdict != Verdict.DIFFERENT) {
        anyAgrees = true;
        wasRight |= verdict == Verdict.SAME;
        confirmed = end > common ? better : confirmed;
        boolean mayLackMarker =
            verdict == Verdict.SAME_UNLESS_ABORTED || (mayHaveMissed && firstOf(other.copy()) > 0);
        // A shorter copy may have missed a marker itself.
        surer = mayLackMarker && end >= ours.to() ? better : surer;
      } else if (mayHaveMissed) {
        ahead = better;
      } else {
        for (LogRange earlier : differing) {
          if (SameContent.of(earlier, earlier.to(), theirs) != Verdict.DIFFERENT) {
            return better;
          }
        }
        differing.add(theirs);
      }
    }
    if (ahead.isPresent()) {
      // The copy that differs may be the damaged one. One that agrees is right in either case.
      return confirmed.isPresent() ? confirmed : ahead;
    }
    if (surer.isPresent()) {
      return surer;
    }
    if (wasRight) {
      Files.createFile(mark);
    } else if (!differing.isEmpty() && !anyAgrees) {
      throw new StartupRetry.Costly(
          ("%s differs from its copy on %s, and no third one agrees with either. Start any other"
                  + " broker that has it. Otherwise tell each broker that waits whose copy is right:"
                  + " %s")
              .formatted(
                  log,
                  others.stream().map(Source::donor).toList(),
                  new Rulings(folder).howToGive(log)));
    }
    return Optional.empty();
  }

  private LogRange fetch(Source source, long from, long to) throws IOException {
    List<LogRange.Part> parts = new ArrayList<>();
    for (long next = from; next < to; ) {
      Path file = Files.createTempFile(fetched, "", KafkaSegment.SUFFIX);
      try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16)) {
        long reached = source.donor().readSome(log, next, to, out);
        parts.add(new LogRange.Part(file, next, reached));
        next = reached;
      }
    }
    return new LogRange(from, to, parts);
  }

  private static long firstOf(Copy copy) {
    return Math.max(copy.start(), copy.first());
  }
}
