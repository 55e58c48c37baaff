package takt.store.disk;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.store.BlockId;
import takt.store.StoreMessages.Block;
import takt.store.StoreMessages.Status;
import takt.store.disk.IndexRun.Place;
import takt.store.repair.RepairPace;

/**
 * Frees the room of {@link LosingOutput}. Soon after a segment has ended, its other blocks are
 * written again, at the pace of repair, and it is deleted once they are fsynced. After any failure
 * it stays.
 */
final class Compaction {
  /** By then the commits of a segment's last batches have been heard of. */
  private static final long SETTLED_MS = 3000;

  /** A segment is written again if at least 1 / this of it is losing output. */
  private static final int LEAST_LOST = 8;

  private static final long PIECE_BYTES = 1 << 20;
  private static final int PIECE_BLOCKS = 512;

  /** Past this many that wait, the oldest stays as it is. */
  private static final int MOST_WAITING = 64;

  private record Ended(BlockSegment segment, long atMs) {}

  private final EventLoop loop;
  private final LocalBlocks storage;
  private final RepairPace pace;
  private final Deque<Ended> waiting = new ArrayDeque<>();
  private boolean isBusy;

  Compaction(EventLoop loop, LocalBlocks storage, RepairPace pace) {
    this.loop = loop;
    this.storage = storage;
    this.pace = pace;
  }

  void ended(BlockSegment segment) {
    if (segment.runs.stream().anyMatch(run -> run.key.kind() == BlockId.Kind.OUTPUT)) {
      waiting.add(new Ended(segment, loop.millis()));
    }
    if (waiting.size() > MOST_WAITING) {
      waiting.remove();
    }
  }

  /** Called about once a second. */
  void tick() {
    while (!isBusy
        && !waiting.isEmpty()
        && waiting.element().atMs() + SETTLED_MS <= loop.millis()) {
      maybeBegin(waiting.remove().segment());
    }
  }

  private void maybeBegin(BlockSegment segment) {
    if (segment.runs.stream().noneMatch(run -> storage.losers.knows(run.key.job()))) {
      return;
    }
    Deque<Place> kept = new ArrayDeque<>();
    long lostBytes = 0;
    for (IndexRun run : segment.runs) {
      for (int row = 0; row < run.count(); row++) {
        Place place = new Place(run, row);
        if (storage.losers.has(place.ref().id())) {
          lostBytes += SegmentFormat.HEADER_BYTES + place.ref().sizeBytes();
        } else {
          kept.add(place);
        }
      }
    }
    boolean hasRoom = kept.isEmpty() || storage.space().freeBytes() > 2 * segment.sizeBytes;
    if (hasRoom && LEAST_LOST * lostBytes >= segment.sizeBytes) {
      isBusy = true;
      moveNext(segment, kept);
    }
  }

  private void moveNext(BlockSegment segment, Deque<Place> left) {
    List<Place> piece = new ArrayList<>();
    long sizeBytes = 0;
    while (!left.isEmpty() && sizeBytes < PIECE_BYTES && piece.size() < PIECE_BLOCKS) {
      Place place = left.remove();
      // A run that has been removed meanwhile is not needed here.
      if (segment.runs.contains(place.run())) {
        piece.add(place);
        sizeBytes += place.ref().sizeBytes();
      }
    }
    if (piece.isEmpty()) {
      storage.drop(segment);
      isBusy = false;
      return;
    }
    long pauseMs = pace.msFor(sizeBytes);
    storage.read(
        piece,
        true,
        found -> write(piece, found, () -> loop.schedule(pauseMs, () -> moveNext(segment, left))));
  }

  private void write(List<Place> piece, List<@Nullable ByteBuf> found, Runnable then) {
    List<Status> outcomes = new ArrayList<>();
    for (int i = 0; i < piece.size(); i++) {
      ByteBuf bytes = found.get(i);
      if (bytes == null) {
        settle(outcomes, Status.REFUSED, piece.size(), then);
      } else {
        storage.writeAgain(
            new Block(piece.get(i).ref(), bytes),
            outcome -> settle(outcomes, outcome, piece.size(), then));
      }
    }
  }

  private void settle(List<Status> outcomes, Status latest, int count, Runnable then) {
    outcomes.add(latest);
    if (outcomes.size() == count && outcomes.contains(Status.REFUSED)) {
      isBusy = false;
    } else if (outcomes.size() == count) {
      then.run();
    }
  }
}
