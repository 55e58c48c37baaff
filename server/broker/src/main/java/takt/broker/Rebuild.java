package takt.broker;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Comparator.comparingLong;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.FolderSurvey.Sound;

/**
 * Makes a partition's folder equal to the best copy, while Kafka is stopped. A new folder is built
 * beside the old one, from its sound segments and from any copy that has the rest. It is checked,
 * and only then takes the old one's place.
 */
final class Rebuild {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuild.class);

  /** A copy, and who has it. */
  record Source(Donor donor, Copy copy) {}

  /** What a donor has of the best copy's records. */
  private record Offer(Donor donor, Span span) {}

  private final LogFolder folder;
  private final String log;
  private final Copy ours;
  private final Copy best;
  private final boolean whole;
  private final long agreed;
  private final List<Offer> offers;
  private final NavigableMap<Long, Sound> kept = new TreeMap<>();
  private final Path old;

  /** Where our segments start, as far as they are on the best copy's branch. */
  private final NavigableSet<Long> boundaries = new TreeSet<>();

  /** By the offset that names a fetched segment, the checksum of what the donors sent for it. */
  private final Map<Long, CRC32C> sent = new HashMap<>();

  private final long start;
  private long lastBase = -1;
  private @Nullable Donor firstDonor;

  /** Where the new log first goes on with another donor's records. */
  private long firstSeam = Long.MAX_VALUE;

  /** The first source is this broker's own copy. */
  Rebuild(LogFolder folder, String log, FolderSurvey survey, List<Source> sources, Copy best)
      throws IOException {
    this.folder = folder;
    this.log = log;
    this.best = best;
    ours = sources.get(0).copy;
    whole = survey.isWhole() && ours.equals(survey.copy());
    agreed = ours.agreement(best);
    offers = sources.stream().flatMap(this::offers).toList();
    start = start(sources.stream().mapToLong(source -> source.copy.start()).max().orElse(0));
    survey.sound().forEach(this::keepIfAgreed);
    old = folder.path(log);
    KafkaSegment.list(old).stream()
        .map(KafkaSegment::baseOffset)
        .filter(base -> base < agreed)
        .forEach(boundaries::add);
  }

  boolean isNeeded() {
    return !whole || ours.end() != best.end() || agreed < ours.end() || start < ours.first();
  }

  /** As {@link FolderSurvey#damageInKafkasWay}, for the folder that this would make. */
  Set<Path> damageInKafkasWay(FolderSurvey survey) throws IOException {
    return survey.damageInKafkasWay(kept, start);
  }

  /** Returns the new copy, which leaves out what no donor has. */
  Copy run(String topic) throws IOException {
    return run(topic, Long.MAX_VALUE);
  }

  /**
   * As {@link #run(String)}, for a log that may be compacted. One donor's records may have been
   * deleted or aborted by a later one that the next donor has dropped. So whatever compaction has
   * taken after the first seam must be where a {@link CopyComparison} can make up for it.
   *
   * @param comparableTo the furthest end of another broker's whole copy
   * @throws StartupRetry.Costly with nothing changed, if it is not
   */
  Copy run(String topic, long comparableTo) throws IOException {
    Path staged = folder.stage();
    Copy made = build(topic, staged);
    long sureTo = Math.max(firstSeam, comparableTo);
    if (sureTo < made.end() && !LogRange.of(staged, sureTo, made.end()).isDense()) {
      throw new StartupRetry.Costly(
          ("%s may have deleted or aborted records, and cannot be compared until a damaged copy on"
                  + " another broker is repaired. Restart that broker. If it waits too, give one"
                  + " broker its own index, so that it goes on with what the copies have: %s")
              .formatted(log, new Rulings(folder).howToGive(log)));
    }
    folder.replace(log, doubted());
    return made;
  }

  /**
   * As {@link #run(String)}, for a whole copy of a topic that is compacted. Only its {@link
   * Remainder} is kept, since an old image can have every partition replaced.
   */
  Copy runOverCompacted(String topic, Copy replaced) throws IOException {
    Path staged = folder.stage();
    Copy made = build(topic, staged);
    Path rest = staged.resolve("remainder");
    Set<Path> doubted = Set.of();
    try {
      var remainder =
          Remainder.of(
              LogRange.of(old, start, replaced.end()),
              replaced.agreement(best),
              LogRange.of(staged, start, made.end()));
      if (!remainder.isEmpty()) {
        remainder.write(rest);
        folder.keepRemainder(log, rest, start);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("All old files of {} are kept, since they cannot be sifted: {}", log, e.toString());
      Files.deleteIfExists(rest);
      doubted = doubted();
    }
    folder.replace(log, doubted);
    return made;
  }

  private Copy build(String topic, Path staged) throws IOException {
    long first = offered(start);
    LOG.info("Rebuilding {} up to offset {}; it ended at {}", log, best.end(), ours.end());
    if (first > start) {
      // Lost records stay a gap. A later start would look as if they had been trimmed.
      Files.createFile(KafkaSegment.path(staged, start));
    }
    for (long next = first; next < best.end(); ) {
      var segment = kept.floorEntry(next);
      if (segment != null && segment.getValue().seal().to() > next) {
        notePiece(folder, next);
        Indexes.linkWithSegment(segment.getValue().path(), staged);
        next = segment.getValue().seal().to();
      } else {
        next = offered(next) == next ? fetch(next, staged) : offered(next);
      }
    }
    Files.createFile(KafkaSegment.path(staged, best.end()));
    // Producers are remembered here after their records have been trimmed.
    for (Path producers : SmallFiles.list(old, "\\d{20}\\.snapshot")) {
      if (KafkaSegment.baseOffset(producers) <= agreed) {
        Files.createLink(staged.resolve(SmallFiles.name(producers)), producers);
      }
    }
    NavigableMap<Long, Seals.Seal> seals = new TreeMap<>();
    kept.forEach((base, segment) -> seals.put(base, segment.seal()));
    new Seals(seals).write(staged);
    Epochs.write(
        staged, start, offers.stream().map(Offer::span).sorted(comparingLong(Span::from)).toList());
    // Compaction and accepted losses leave gaps, and each fetch has said how far it reached.
    FolderSurvey made = new FolderSurvey(staged, true, Set.of(), start, RecordedLogEnd.NONE);
    requireBest(made);
    made.prepare(topic, start);
    requireAsSent(staged);
    return made.copy();
  }

  private void notePiece(Donor donor, long from) {
    if (firstDonor == null) {
      firstDonor = donor;
    } else if (!firstDonor.equals(donor)) {
      firstSeam = Math.min(firstSeam, from);
    }
  }

  private Stream<Offer> offers(Source source) {
    return source.copy.heldOf(best).stream().map(span -> new Offer(source.donor, span));
  }

  /**
   * What lies before the best copy's first segment is taken if it is there. Without a ledger, a
   * crash while trimming looks like its loss.
   */
  private long start(long trimmedTo) {
    long from = Math.max(trimmedTo, best.first());
    while (from > trimmedTo) {
      long before = from - 1;
      var offer = offers.stream().filter(each -> each.span.holds(before)).findFirst();
      if (offer.isEmpty()) {
        break;
      }
      from = Math.max(trimmedTo, offer.get().span.from());
    }
    return Math.min(from, best.end());
  }

  private void keepIfAgreed(long base, Sound segment) {
    long to = segment.seal().to();
    if (base < to && start < to && to <= agreed) {
      kept.put(base, segment);
    }
  }

  /** The first offset from one on that a donor has. */
  private long offered(long from) {
    return offers.stream()
        .filter(offer -> offer.span.to() > from)
        .mapToLong(offer -> Math.max(from, offer.span.from()))
        .min()
        .orElse(best.end());
  }

  /** Takes what one donor has in one segment, and returns where that ends. */
  private long fetch(long from, Path staged) throws IOException {
    Offer offer = offers.stream().filter(each -> each.span.holds(from)).findFirst().orElseThrow();
    notePiece(offer.donor, from);
    long to = offer.span.to();
    for (Offer more : offers) {
      to = (more.donor.equals(offer.donor) && more.span.holds(to)) ? more.span.to() : to;
    }
    Long boundary = boundaries.higher(from);
    Path file = fileFor(from, staged);
    CRC32C sum = sent.computeIfAbsent(KafkaSegment.baseOffset(file), base -> new CRC32C());
    long reached;
    try (OutputStream out = Files.newOutputStream(file, CREATE, APPEND)) {
      var buffered = new BufferedOutputStream(new CheckedOutputStream(out, sum), 1 << 16);
      reached =
          offer.donor.readSome(log, from, boundary == null ? to : Math.min(to, boundary), buffered);
      buffered.flush();
    }
    try (KafkaSegment segment = new KafkaSegment(file)) {
      // Trimming may have moved the log's start into the middle of a batch.
      KafkaSegment.Batch first = segment.at(0);
      if (first != null && first.offset() < KafkaSegment.baseOffset(file)) {
        Files.move(file, KafkaSegment.path(staged, first.offset()));
        sent.remove(KafkaSegment.baseOffset(file));
        sent.put(first.offset(), sum);
      }
    }
    return reached;
  }

  /** A damaged segment is put together as it was, though its pieces come from several donors. */
  private Path fileFor(long from, Path staged) {
    Long base = boundaries.floor(from);
    if (base != null && !kept.containsKey(base)) {
      long madeBytes = KafkaSegment.path(staged, base).toFile().length();
      if (madeBytes > 0
          && madeBytes < KafkaSegment.path(old, base).toFile().length()
          && base == lastBase) {
        return KafkaSegment.path(staged, base);
      }
    }
    lastBase = from;
    return KafkaSegment.path(staged, from);
  }

  /** A donor that runs may have cut its log back since it told what it holds. */
  private void requireBest(FolderSurvey made) throws IOException {
    Copy copy = made.copy();
    boolean same =
        Span.lastEpoch(copy.held()) == Span.NO_EPOCH
            || copy.agreement(best) >= Span.agreement(best.held(), best.held());
    if (!same || !made.isWhole() || copy.end() != best.end()) {
      throw new IOException("what was copied of " + log + " did not pass its check");
    }
  }

  /**
   * No checksum covers a batch's offset. One that this disk has moved into a gap would pass the
   * scan, and the {@link GapList} would then vouch for it.
   */
  private void requireAsSent(Path staged) throws IOException {
    for (var each : sent.entrySet()) {
      Path segment = KafkaSegment.path(staged, each.getKey());
      if (Files.exists(GapList.beside(segment))) {
        try (var in = new CheckedInputStream(Files.newInputStream(segment), new CRC32C())) {
          in.transferTo(OutputStream.nullOutputStream());
          if (in.getChecksum().getValue() != each.getValue().getValue()) {
            throw new IOException("what was copied of " + log + " has changed on this disk");
          }
        }
      }
    }
  }

  /** The old segments that hold damage, or records that the new folder has not. */
  private Set<Path> doubted() throws IOException {
    Set<Path> doubted = new HashSet<>(KafkaSegment.list(old));
    kept.values().forEach(segment -> doubted.remove(segment.path()));
    return whole && agreed >= ours.end() ? Set.of() : doubted;
  }
}
