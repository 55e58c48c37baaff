package takt.broker;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Segment.Batch;

/**
 * Finds damage in a segment, and writes another copy's bytes over it. Replicas hold the same
 * batches byte for byte, if in other files, so nothing moves and Kafka may be running meanwhile.
 * That fails only where compaction has gone further in one copy than in the others. For one thread.
 */
final class Mender {
  /** Another copy of this broker's logs. */
  interface Donor {
    /** Writes what it has of a log's batches from one offset up to another, unchecked. */
    void batches(String log, String topic, long from, long to, OutputStream into)
        throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Mender.class);

  private final List<? extends Donor> donors;
  private final Path scratch;

  Mender(List<? extends Donor> donors, Path scratch) {
    this.donors = donors;
    this.scratch = scratch;
  }

  /**
   * Makes sure of a log that Kafka is about to index anew. Kafka would cut each segment at its
   * damage and keep the later ones, and readers pass over such a gap without a word.
   */
  void mendLog(String log, Path folder, long endOffset) throws IOException {
    List<Path> segments = Segment.list(folder);
    for (int index = 0; index < segments.size(); index++) {
      boolean closed = index + 1 < segments.size();
      long end = closed ? Segment.baseOffset(segments.get(index + 1)) : endOffset;
      mend(log, segments.get(index), end, closed, unused -> {});
    }
  }

  /**
   * Returns once a segment is sound up to an offset, or throws.
   *
   * @param closed whether the file ends there; if not, more may follow, and its last write be torn
   */
  void mend(String log, Path path, long endOffset, boolean closed, IntConsumer onRead)
      throws IOException {
    try (Segment ours = new Segment(path, READ, WRITE)) {
      Epochs epochs = new Epochs(path.resolveSibling(""));
      Predicate<Batch> possible =
          batch -> {
            onRead.accept(batch.sizeBytes());
            return batch.nextOffset() <= endOffset && epochs.fit(batch);
          };
      Batch sound = ours.lastSound(ours.start(), possible);
      if (closed ? sound.end() == ours.sizeBytes : sound.nextOffset() >= endOffset) {
        return;
      }
      String topic = LogFolder.topicIn(path.resolveSibling(""));
      for (Donor donor : donors) {
        try (OutputStream out = Files.newOutputStream(scratch, CREATE, WRITE, TRUNCATE_EXISTING)) {
          donor.batches(log, topic, sound.nextOffset(), endOffset, out);
          if (patch(ours, sound, possible, endOffset, closed)) {
            LOG.warn("{} was damaged after byte {}; mended from {}", path, sound.end(), donor);
            return;
          }
        } catch (IOException e) {
          LOG.debug("Could not mend {} from {}", path, donor, e);
        } finally {
          Files.deleteIfExists(scratch);
        }
      }
      throw new IOException(
          "%s/%s is damaged after offset %d, and no broker that answers has the same bytes whole"
              .formatted(log, path.getFileName(), sound.nextOffset()));
    }
  }

  private boolean patch(
      Segment ours, Batch sound, Predicate<Batch> possible, long endOffset, boolean closed)
      throws IOException {
    try (Segment patch = new Segment(scratch)) {
      Batch start = new Batch(0, 0, sound.offset(), sound.nextOffset(), sound.epoch(), 0);
      Batch last = patch.lastSound(start, possible);
      long sizeBytes = sound.end() + last.end();
      boolean reachesEnd = last.nextOffset() == endOffset;
      boolean cutShort =
          reachesEnd && sizeBytes > ours.sizeBytes && ours.endsWithStartOf(sound.end(), patch);
      boolean whole = closed ? sizeBytes == ours.sizeBytes || cutShort : reachesEnd;
      if (!whole || last.end() != patch.sizeBytes || !agree(ours, sound.end(), patch)) {
        return false;
      }
      Channels.newInputStream(patch.file)
          .transferTo(Channels.newOutputStream(ours.file.position(sound.end())));
      ours.file.force(false);
      return true;
    }
  }

  /** A donor may hold records that were never committed, at offsets where ours were. */
  private static boolean agree(Segment ours, long from, Segment patch) throws IOException {
    for (Batch theirs = patch.at(0); theirs != null; theirs = patch.at(theirs.end())) {
      Batch own = ours.at(from + theirs.position());
      if (own != null && own.crc() != theirs.crc() && ours.matchesChecksum(own)) {
        return false;
      }
    }
    return true;
  }
}
