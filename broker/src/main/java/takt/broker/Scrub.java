package takt.broker;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.Segment.Batch;

/**
 * Cuts a log where Kafka's own recovery would: at the first bad checksum from its recovery point
 * on. Left to Kafka, the cut would come after {@link CatchUp} had found the log complete, and if
 * this broker then led, the others would cut their good copies to match. Older segments are left to
 * the {@link Mender}.
 */
final class Scrub {
  private static final Logger LOG = LoggerFactory.getLogger(Scrub.class);

  private final Path root;
  private final Map<String, Long> recoveryPoints;

  Scrub(Path root) throws IOException {
    this.root = root;
    recoveryPoints = Checkpoints.read(root.resolve(Checkpoints.RECOVERY_POINTS));
  }

  void cutAtDamage(String log) throws IOException {
    List<Path> segments = Segment.list(root.resolve(log));
    long endOffset = Long.MAX_VALUE;
    for (int index = segments.size() - 1; index >= 0; index--) {
      Path path = segments.get(index);
      long soundBytes = soundBytes(path, endOffset);
      if (soundBytes < Files.size(path)) {
        LOG.warn("{} is torn or damaged at byte {}; the log now ends there", path, soundBytes);
        cut(path, soundBytes, segments.subList(index + 1, segments.size()));
      }
      endOffset = Segment.baseOffset(path);
      if (endOffset <= recoveryPoints.getOrDefault(log, 0L)) {
        return;
      }
    }
  }

  private static long soundBytes(Path path, long endOffset) throws IOException {
    try (Segment segment = new Segment(path)) {
      Batch last = segment.lastSound(segment.start(), next -> next.nextOffset() <= endOffset);
      if (endOffset < Long.MAX_VALUE || last.end() == 0) {
        return last.end();
      }
      // No later batch vouches for the offset and epoch of the last, which decide whose copy wins.
      // A gap before it is honest only in a copy that was still catching up.
      Batch before = segment.start();
      for (Batch next = segment.at(0);
          next != null && next.position() < last.position();
          next = segment.at(next.end())) {
        before = next;
      }
      boolean doubted =
          last.offset() != before.nextOffset()
              || (last.epoch() != before.epoch()
                  && new Epochs(path.resolveSibling("")).endBefore(last.epoch()));
      return doubted ? before.end() : last.end();
    }
  }

  /** The damage goes last, so that after a crash here it is found again. */
  private void cut(Path segment, long sizeBytes, List<Path> later) throws IOException {
    Files.deleteIfExists(root.resolve(LogFolder.CLEAN_SHUTDOWN));
    for (int index = later.size() - 1; index >= 0; index--) {
      Files.deleteIfExists(later.get(index));
    }
    try (FileChannel file = FileChannel.open(segment, WRITE)) {
      file.truncate(sizeBytes).force(true);
    }
  }
}
