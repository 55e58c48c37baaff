package takt.broker;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.KafkaSegment.Piece;
import takt.broker.KafkaSegment.Scan;
import takt.broker.Seals.Seal;
import takt.broker.SegmentScrubber.Known;
import takt.broker.SegmentScrubber.Work;

/** What other brokers can do for one damaged segment, while Kafka runs on it. */
final class SegmentRepair {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentRepair.class);

  /** Keeps Kafka from cutting or dropping a segment while it is written to. */
  interface SegmentLock {
    /** Does the work and returns true, unless Kafka no longer knows the segment as it did. */
    boolean ifUnchanged(Path segment, Known known, Work work) throws IOException;
  }

  private final Path segment;
  private final Path log;
  private final Known known;
  private final List<PeerBroker> peers;
  private final boolean whole;
  private final List<Piece> sound;

  /** What lies before, between and after the sound pieces. */
  private final List<Piece> holes = new ArrayList<>();

  /** Reads the segment. The peers must serve, since one that starts may have any old folder. */
  SegmentRepair(Path segment, Known known, List<PeerBroker> peers) throws IOException {
    this.segment = segment;
    this.known = known;
    this.peers = peers;
    log = segment.resolveSibling("");
    Scan scan = Files.exists(segment) ? scan(segment) : new Scan(List.of(), false, false);
    whole = scan.whole() && Files.size(segment) >= known.sizeBytes();
    sound = scan.pieces();
    long next = KafkaSegment.baseOffset(segment);
    long position = 0;
    for (Piece piece : sound) {
      addHole(next, piece.span().from(), position, piece.position());
      next = piece.span().to();
      position = piece.end();
    }
    if (!whole) {
      long to = known.to() == KafkaSegment.OPEN ? next + 1 : known.to();
      addHole(next, to, position, known.sizeBytes());
    }
  }

  /** A restart that cannot mend the log would take the broker's other partitions away for good. */
  boolean othersHaveTheRest() throws IOException {
    for (Piece hole : holes) {
      if (!fetch(hole.span(), OutputStream.nullOutputStream())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Writes the others' batches over the damaged ones, if that gives the segment that was sealed.
   * Replicas store a batch byte for byte, and an epoch has one writer. So a sound file with the
   * seal's size, offsets and epochs is that segment, and Kafka's indexes fit it. Only compaction
   * makes replicas differ. A crash leaves no more damage than there was.
   *
   * @return false if only a restart can mend it
   */
  boolean mendInPlace(LogFolder folder, SegmentLock lock) throws IOException {
    Seal seal = Seals.read(log).bySegment().get(KafkaSegment.baseOffset(segment));
    if (whole
        || seal == null
        || !known.fits(seal)
        || known.compacted()
        || segment.toFile().length() != seal.sizeBytes()
        || seal.indexes() != Indexes.checksum(segment)) {
      return false;
    }
    Path draft = folder.stage().resolve(SmallFiles.name(segment));
    try (FileChannel file = FileChannel.open(segment, READ, WRITE);
        FileChannel made = FileChannel.open(draft, CREATE_NEW, READ, WRITE)) {
      if (!fetchHoles(made)) {
        return false;
      }
      copy(sound, file, made);
      if (!isAsSealed(draft, seal)
          || !lock.ifUnchanged(segment, known, () -> copy(holes, made, file))) {
        return false;
      }
      file.force(false);
      return isAsSealed(segment, seal);
    } catch (IOException e) {
      LOG.warn("{} could not be mended in place: {}", segment, e.toString());
      return false;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private void addHole(long from, long to, long position, long end) {
    if (from < to || position < end) {
      holes.add(new Piece(new Span(from, to, Span.NO_EPOCH), position, end));
    }
  }

  /** Returns whether the others have each hole's records, and those fill it exactly. */
  private boolean fetchHoles(FileChannel into) throws IOException {
    for (Piece hole : holes) {
      var out = new BufferedOutputStream(Channels.newOutputStream(into.position(hole.position())));
      boolean fetched = fetch(hole.span(), out);
      out.flush();
      if (!fetched || into.position() != hole.end()) {
        return false;
      }
    }
    return true;
  }

  private boolean fetch(Span span, OutputStream into) throws IOException {
    for (long next = span.from(); next < span.to(); ) {
      long before = next;
      for (PeerBroker peer : peers) {
        next = next < span.to() ? peer.read(SmallFiles.name(log), next, span.to(), into) : next;
      }
      if (next == before) {
        return false;
      }
    }
    return true;
  }

  private boolean isAsSealed(Path file, Seal seal) throws IOException {
    Scan scan = scan(file);
    return scan.whole()
        && scan.spans().equals(seal.spans())
        && Files.size(file) == seal.sizeBytes();
  }

  private Scan scan(Path file) throws IOException {
    return KafkaSegment.scan(file, known.to(), new Epochs(log));
  }

  /** Copies pieces to the same positions in another file. */
  private static void copy(List<Piece> pieces, FileChannel from, FileChannel to)
      throws IOException {
    for (Piece piece : pieces) {
      for (long next = piece.position(); next < piece.end(); ) {
        long copied = from.transferTo(next, piece.end() - next, to.position(next));
        if (copied == 0) {
          throw new IOException("it was cut short");
        }
        next += copied;
      }
    }
  }
}
