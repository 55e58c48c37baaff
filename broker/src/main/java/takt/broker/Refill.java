package takt.broker;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Gaps.Gap;
import takt.broker.Segment.Batch;

/** Makes a log's missing segments anew from another copy. Kafka must not be running here. */
final class Refill {
  private static final Logger LOG = LoggerFactory.getLogger(Refill.class);

  private final List<? extends Mender.Donor> donors;
  private final Path scratch;

  Refill(List<? extends Mender.Donor> donors, Path scratch) {
    this.donors = donors;
    this.scratch = scratch;
  }

  /** Fills what it can of a log's {@link LogFolder#losses}, and returns the others. */
  List<Gap> fill(String log, Path folder, List<Gap> losses) throws IOException {
    List<Gap> left = new ArrayList<>();
    for (Gap gap : losses) {
      if (!fill(log, folder, gap)) {
        left.add(gap);
      }
    }
    return left;
  }

  private boolean fill(String log, Path folder, Gap gap) throws IOException {
    for (Mender.Donor donor : donors) {
      try (OutputStream out = Files.newOutputStream(scratch)) {
        donor.batches(log, LogFolder.topicIn(folder), gap.from(), gap.to(), out);
        if (takeIfWhole(folder, gap)) {
          LOG.warn("{} lacked {}; refilled from {}", log, gap, donor);
          return true;
        }
      } catch (IOException e) {
        LOG.debug("Could not refill {} from {}", log, donor, e);
      } finally {
        Files.deleteIfExists(scratch);
      }
    }
    return false;
  }

  /** An epoch has one writer, so a batch that has our epoch for its offset is the one we had. */
  private boolean takeIfWhole(Path folder, Gap gap) throws IOException {
    Epochs epochs = new Epochs(folder);
    try (Segment theirs = new Segment(scratch)) {
      List<Batch> firsts = new ArrayList<>();
      long next = gap.from();
      for (Batch batch = theirs.at(0); batch != null; batch = theirs.at(batch.end())) {
        // Trimming may have moved a log's start into the middle of a batch.
        boolean follows =
            (gap.leading() && firsts.isEmpty()) ? batch.offset() <= next : batch.offset() == next;
        if (!follows || !epochs.fit(batch) || !theirs.matchesChecksum(batch)) {
          return false;
        }
        if (firsts.isEmpty()
            || batch.end() - firsts.get(firsts.size() - 1).position()
                > BrokerSettings.SEGMENT_BYTES) {
          firsts.add(batch);
        }
        next = batch.nextOffset();
      }
      if (next != gap.to()) {
        return false;
      }
      for (int index = firsts.size() - 1; index >= 0; index--) {
        write(theirs, firsts.get(index).offset(), next, folder);
        next = firsts.get(index).offset();
      }
      return true;
    }
  }

  /** Kafka indexes a segment anew if it finds no index. A crash here leaves a smaller gap. */
  private void write(Segment theirs, long from, long to, Path folder) throws IOException {
    Path segment = folder.resolve("%020d%s".formatted(from, Segment.SUFFIX));
    Path unfinished = scratch.resolveSibling("refill");
    try (FileChannel file = FileChannel.open(unfinished, CREATE, WRITE, TRUNCATE_EXISTING)) {
      theirs.copy(from, to, file);
      file.force(true);
    }
    Indexes.delete(segment);
    Files.move(unfinished, segment, ATOMIC_MOVE);
    LogFolder.sync(folder);
  }
}
