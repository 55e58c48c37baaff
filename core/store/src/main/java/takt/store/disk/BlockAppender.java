package takt.store.disk;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.EventLoop;
import takt.base.Strand;
import takt.base.World;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.StoreMessages.Block;
import takt.store.WorkerRoutes;
import takt.store.disk.BlockCatalog.Series;

/**
 * Queues blocks for one strand, which writes all that have gathered with one fsync a segment.
 *
 * <p>After a failed write or fsync nothing is known of the file's tail, and a second fsync could
 * succeed without saving it. So the segment ends there, its blocks are refused, and so is every
 * other until a probe shows that the disk works again.
 */
final class BlockAppender {
  private static final Logger LOG = LoggerFactory.getLogger(BlockAppender.class);
  private static final long SEGMENT_BYTES = 64 << 20;
  private static final long QUEUE_BYTES = 128 << 20;

  /** What a queued block costs beside its bytes. */
  private static final int OVERHEAD_BYTES = 1 << 10;

  /**
   * A segment stays open for 1 / this of the time that its series is kept. So trimming leaves
   * little behind, and a long retention needs few files.
   */
  private static final int SEGMENTS_PER_RETENTION = 8;

  private static final long SHORTEST_SEGMENT_MS = 3000;
  private static final int PROBE_BYTES = 64 << 10;
  private static final long HEALTHY = Long.MAX_VALUE;

  /** Told on the loop what became of segments and blocks. */
  interface Owner {
    /** The block is fsynced, with its bytes at this position. */
    void written(BlockSegment segment, BlockRef ref, int position);

    void refused(BlockRef ref);

    /** Nothing more is written to the segment, and its file is closed. */
    void ended(BlockSegment segment);

    /** When the oldest segment that the series still has was begun, or now if it has none. */
    long oldestMs(Series series);
  }

  private record Write(Block block, long queuedMs) {}

  private record Open(BlockSegment segment, SegmentWriter writer) {}

  private record Part(Open open, List<Block> blocks) {}

  private final World world;
  private final EventLoop loop;
  private final SegmentFiles files;
  private final Owner owner;
  private final Strand strand;
  private final int pieceBytes;
  private final long writeBytes;
  private final Deque<Write> queue = new ArrayDeque<>();
  private final Map<Series, Open> open = new LinkedHashMap<>();
  private long queuedBytes;
  private long writingSinceMs = HEALTHY;
  private long failingSinceMs = HEALTHY;

  /**
   * @param pieceBytes the most that one fsync has to write
   */
  BlockAppender(World world, SegmentFiles files, Owner owner, String name, int pieceBytes) {
    this.world = world;
    this.loop = world.loop();
    this.files = files;
    this.owner = owner;
    this.strand = world.strand(name);
    this.pieceBytes = pieceBytes;
    writeBytes = 2L * pieceBytes;
  }

  boolean accepts() {
    return failingSinceMs == HEALTHY && queuedBytes < QUEUE_BYTES;
  }

  /** Takes over the reference to the block's bytes. */
  void add(Block block) {
    queue.add(new Write(block, loop.millis()));
    queuedBytes += OVERHEAD_BYTES + block.ref().sizeBytes();
    advance();
  }

  long stalledMs() {
    long sinceMs = Math.min(writingSinceMs, failingSinceMs);
    return sinceMs == HEALTHY ? 0 : loop.millis() - sinceMs;
  }

  /**
   * Unless a write is under way, ends the segments that are due and writes the next queued blocks.
   */
  void advance() {
    if (writingSinceMs != HEALTHY) {
      return;
    }
    for (Series series : open.keySet().stream().filter(this::isDue).toList()) {
      end(series);
    }
    if (queue.isEmpty()) {
      return;
    }
    writingSinceMs = queue.element().queuedMs;
    Map<Series, Part> parts = new LinkedHashMap<>();
    for (long takenBytes = 0; !queue.isEmpty() && takenBytes < writeBytes; ) {
      Block block = queue.remove().block;
      Series series = new Series(block.ref().id().job(), block.ref().id().kind());
      parts
          .computeIfAbsent(
              series, s -> new Part(open.computeIfAbsent(s, this::begin), new ArrayList<>()))
          .blocks
          .add(block);
      takenBytes += OVERHEAD_BYTES + block.ref().sizeBytes();
    }
    strand.execute(() -> write(parts));
  }

  /** Runs on the strand, and wakes the loop once for each segment. */
  private void write(Map<Series, Part> parts) {
    for (var rest = parts.entrySet().iterator(); rest.hasNext(); ) {
      Map.Entry<Series, Part> part = rest.next();
      IOException failure = append(part.getValue());
      boolean isLast = !rest.hasNext();
      loop.execute(
          () -> {
            finish(part.getKey(), part.getValue(), failure);
            if (isLast) {
              writingSinceMs = HEALTHY;
              advance();
            }
          });
    }
  }

  private static @Nullable IOException append(Part part) {
    try {
      part.open.writer.append(part.blocks);
      return null;
    } catch (IOException e) {
      return e;
    }
  }

  private void finish(Series series, Part part, @Nullable IOException failure) {
    BlockSegment segment = part.open.segment;
    for (Block block : part.blocks) {
      release(block);
      if (failure == null) {
        int position = Math.toIntExact(segment.sizeBytes + SegmentFormat.HEADER_BYTES);
        segment.sizeBytes = (long) position + block.ref().sizeBytes();
        owner.written(segment, block.ref(), position);
      } else {
        owner.refused(block.ref());
      }
    }
    if (failure != null) {
      end(series);
      fail(failure);
    }
  }

  private void fail(IOException failure) {
    if (failingSinceMs == HEALTHY) {
      LOG.warn("Refusing blocks until the disk takes writes again: {}", failure.toString());
      failingSinceMs = writingSinceMs;
      probe(0);
    }
    while (!queue.isEmpty()) {
      Block block = queue.remove().block;
      release(block);
      owner.refused(block.ref());
    }
  }

  private void probe(int tries) {
    String name = SegmentFiles.name(0, BlockId.Kind.CODE, world.random().nextLong());
    Runnable task =
        () -> {
          try {
            files.probe(name, PROBE_BYTES);
            loop.execute(() -> failingSinceMs = HEALTHY);
          } catch (IOException e) {
            loop.execute(() -> probe(tries + 1));
          }
        };
    loop.schedule(WorkerRoutes.backoffMs(50, tries, 1000), () -> strand.execute(task));
  }

  private void release(Block block) {
    queuedBytes -= OVERHEAD_BYTES + block.ref().sizeBytes();
    block.bytes().release();
  }

  private Open begin(Series series) {
    // The name is random so that it never repeats, not even that of a deleted file which a crash
    // brings back.
    String name = SegmentFiles.name(series.job(), series.kind(), world.random().nextLong());
    return new Open(
        new BlockSegment(name, loop.millis()),
        new SegmentWriter(files, world.allocator(), name, pieceBytes));
  }

  private boolean isDue(Series series) {
    Open current = open.get(series);
    long keptMs = loop.millis() - owner.oldestMs(series);
    return current != null
        && (current.segment.sizeBytes >= SEGMENT_BYTES
            || loop.millis() - current.segment.bornMs
                >= Math.max(SHORTEST_SEGMENT_MS, keptMs / SEGMENTS_PER_RETENTION));
  }

  private void end(Series series) {
    Open ended = open.remove(series);
    if (ended != null) {
      strand.execute(
          () -> {
            ended.writer.close();
            loop.execute(() -> owner.ended(ended.segment));
          });
    }
  }
}
