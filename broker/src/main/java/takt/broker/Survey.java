package takt.broker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Segment.Batch;

/**
 * Goes over a broker's folder before any other broker is told what it holds. Whatever Kafka would
 * drop on loading must be gone by then: {@link CatchUp} would find the copies equal, and the others
 * would later cut theirs to match. So a file that can be derived is derived anew, and a log that
 * cannot be shown to be whole counts as ending at the doubt, or as empty.
 */
final class Survey {
  private static final Logger LOG = LoggerFactory.getLogger(Survey.class);
  private static final Pattern TOPIC_ID = Pattern.compile("version: 0\ntopic_id: [\\w-]{22}");

  private final BrokerOptions options;
  private final LogFolder folder;
  private final Seals seals;

  Survey(BrokerOptions options, LogFolder folder, Seals seals) {
    this.options = options;
    this.folder = folder;
    this.seals = seals;
  }

  void run() throws IOException {
    Identity identity = new Identity(options, folder);
    identity.establish();
    Scrub scrub = new Scrub(folder.root());
    surveyMetadata(identity, scrub);
    KnownTopics topics = new KnownTopics(folder);
    for (String log : folder.partitions()) {
      if (!establishTopic(log, topics.ids(log))) {
        folder.setAside(log, "its topic is in doubt");
      } else if (hasOtherCopies() && topics.mayHaveThinned(log) && lostASegment(log)) {
        folder.setAside(log, "a compacted segment is missing or cut short");
      } else {
        scrub.cutAtDamage(log);
        Epochs.establish(folder.root().resolve(log));
      }
    }
  }

  private void surveyMetadata(Identity identity, Scrub scrub) throws IOException {
    String log = LogFolder.METADATA_LOG;
    Path path = Files.createDirectories(folder.root().resolve(log));
    folder.forgetUnreadableVote();
    scrub.cutAtDamage(log);
    Snapshots.dropDamaged(path);
    boolean whole = Snapshots.leadIntoLog(path);
    if (!hasOtherCopies() && !(whole && (holdsMetadata(path) || folder.partitions().isEmpty()))) {
      throw new IOException(
          path + " is damaged, and no other broker has a copy. Put its files back");
    }
    if (!whole) {
      folder.setAside(log, "a part of it is missing");
    }
    if (!holdsMetadata(path)) {
      identity.foundMetadata();
    }
    establishTopic(log, Set.of(Uuid.METADATA_TOPIC_ID));
    Epochs.establish(path);
  }

  private static boolean holdsMetadata(Path log) throws IOException {
    return Files.exists(log) && (LogEnd.of(log).offset() > 0 || Snapshots.newestOffset(log) > 0);
  }

  /**
   * Kafka drops a log whose id is not its topic's.
   *
   * @param ids those that topics of this name have had, as far as our metadata goes
   * @return whether other brokers may rely on the log's id
   */
  private boolean establishTopic(String log, Set<Uuid> ids) throws IOException {
    Path path = folder.root().resolve(log);
    String found = LogFolder.topicIn(path);
    List<String> known = ids.stream().map(id -> "version: 0\ntopic_id: " + id).toList();
    boolean readable = TOPIC_ID.matcher(found).matches();
    if (known.contains(found) || (readable && known.isEmpty())) {
      return true;
    }
    if (known.size() != 1 || (readable && !Identity.nearlyEqual(found, known.get(0)))) {
      return false;
    }
    if (LogEnd.of(path).offset() > 0) {
      LOG.warn("{} had lost its topic's id, which is restored", path);
    }
    LogFolder.write(path.resolve(LogFolder.TOPIC_ID), known.get(0).getBytes(ISO_8859_1));
    return true;
  }

  /** Where gaps prove nothing, a segment's indexes tell what it held. */
  private boolean lostASegment(String log) throws IOException {
    Path path = folder.root().resolve(log);
    List<Path> segments = Segment.list(path);
    for (Path segment : segments.subList(0, Math.max(0, segments.size() - 1))) {
      if (!seals.vouchFor(segment) && isCutShort(segment)) {
        return true;
      }
    }
    return Indexes.anyWithoutSegment(path);
  }

  private static boolean isCutShort(Path path) throws IOException {
    try (Segment segment = new Segment(path)) {
      Batch last = segment.lastSound(segment.start(), any -> true);
      return last.end() < segment.sizeBytes || last.nextOffset() <= Indexes.lastTimedOffset(path);
    }
  }

  private boolean hasOtherCopies() {
    return options.ensemble().copies() > 1;
  }
}
