package takt.client;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * Fetches the blocks of a {@link LogFollower}'s items side by side, and passes the items on in
 * order. A batch is passed on whole if it fits, so that a reader that fails has not seen a part of
 * one. What is on its way, or passed on and not yet {@link #consumed}, stays within a bound. Used
 * on the loop.
 */
final class BlockPrefetcher {
  /** One item is always let through, so that a larger block can be read too. */
  static final long MAX_BYTES = 32 << 20;

  private static final int MAX_REQUESTS = 256;
  private static final long INQUIRY_MS = 1000;
  private static final long NOTICE_AFTER_MS = 5000;

  private static final class Slot {
    ReadItem item;
    Blocks.@Nullable Request request;

    Slot(ReadItem item) {
      this.item = item;
    }
  }

  private final Scope scope;
  private final Blocks blocks;
  private final JobRecord job;
  private final ReadBounds bounds;
  private final Consumer<String> notices;
  private final BiConsumer<BlockRef, byte[]> onFetched;
  private final Consumer<ReadItem> out;
  private final LogFollower follower;
  private final Deque<ReadItem> waiting = new ArrayDeque<>();
  private final Deque<Slot> admitted = new ArrayDeque<>();
  private final Set<String> noticed = new HashSet<>();
  private final List<ReadItem> fetched = new ArrayList<>();
  private ReadItem.@Nullable Start current;
  private int piecesLeft;
  private long heldBytes;
  private int requests;
  private long movedAtMs;
  private boolean inquiring;

  /**
   * @param onFetched hears of each block as it comes, in any order
   */
  BlockPrefetcher(
      Scope scope,
      Blocks blocks,
      JobRecord job,
      Reading reading,
      ReadBounds bounds,
      BiConsumer<BlockRef, byte[]> onFetched,
      Consumer<ReadItem> out) {
    this.onFetched = onFetched;
    this.scope = scope;
    this.blocks = blocks;
    this.job = job;
    this.bounds = bounds;
    this.out = out;
    notices = reading.notices();
    follower = new LogFollower(scope, blocks, job, reading, this::add);
    scope.every(INQUIRY_MS, this::inquire);
    follower.demand();
  }

  void consumed(long weightBytes) {
    heldBytes -= weightBytes;
    advance();
  }

  void close() {
    scope.close();
    follower.close();
    for (Slot slot : admitted) {
      if (slot.request != null) {
        slot.request.cancel();
      }
    }
    admitted.clear();
    waiting.clear();
  }

  private void add(List<ReadItem> items) {
    for (ReadItem item : items) {
      waiting.add(
          item instanceof ReadItem.Stored stored && stored.block().sizeBytes() > bounds.wholeBytes()
              ? new ReadItem.Large(stored.block())
              : item);
    }
    scope.execute(this::advance);
  }

  private void advance() {
    while (!waiting.isEmpty() && hasRoomFor(waiting.getFirst())) {
      admit(waiting.removeFirst());
    }
    while (!admitted.isEmpty() && admitted.getFirst().request == null) {
      pass(admitted.removeFirst().item);
      movedAtMs = scope.millis();
      noticed.clear();
    }
    if (waiting.isEmpty()) {
      follower.demand();
    }
  }

  private void pass(ReadItem item) {
    if (item instanceof ReadItem.Start start) {
      current = start;
      piecesLeft = start.pieces();
    } else if (item instanceof ReadItem.Rows || item instanceof ReadItem.Large) {
      piecesLeft--;
    }
    fetched.add(item);
    if (piecesLeft == 0 || passedInPart() != null) {
      fetched.forEach(out);
      fetched.clear();
    }
  }

  /** The batch under way, if it is too large to be held back until it is whole. */
  private @Nullable Batch passedInPart() {
    return current != null
            && piecesLeft > 0
            && current.weightBytes() + current.piecesBytes() > bounds.windowBytes()
        ? current.first()
        : null;
  }

  private boolean hasRoomFor(ReadItem item) {
    return heldBytes == 0
        || (requests < MAX_REQUESTS && heldBytes + item.weightBytes() <= bounds.windowBytes());
  }

  private void admit(ReadItem item) {
    if (admitted.isEmpty()) {
      movedAtMs = scope.millis();
    }
    Slot slot = new Slot(item);
    admitted.add(slot);
    heldBytes += item.weightBytes();
    if (item instanceof ReadItem.Stored stored) {
      requests++;
      slot.request =
          blocks.get(
              stored.block(),
              bytes -> {
                byte[] rows = ByteBufUtil.getBytes(bytes);
                bytes.release();
                onFetched.accept(stored.block(), rows);
                slot.item = new ReadItem.Rows(rows, stored.block());
                // Rows that were made again have another size than the block that they stand for.
                heldBytes += slot.item.weightBytes() - stored.weightBytes();
                slot.request = null;
                requests--;
                advance();
              });
    }
  }

  /** Says what the reader waits for, and finds out whether it waits in vain. */
  private void inquire() {
    long waitedMs = scope.millis() - movedAtMs;
    List<BlockId> missing = blocks.missing().stream().filter(id -> id.job() == job.id()).toList();
    if (!admitted.isEmpty() && admitted.getFirst().item instanceof ReadItem.Stored stored) {
      BlockId id = stored.block().id();
      Runnable tell =
          waitedMs >= NOTICE_AFTER_MS || missing.contains(id) ? () -> noticeMissing(id) : () -> {};
      if (inquiring) {
        tell.run();
      } else if (waitedMs >= INQUIRY_MS) {
        checkStillKept(stored, tell);
      }
    } else if (follower.stalledMs() >= INQUIRY_MS && !missing.isEmpty()) {
      noticeMissing(missing.get(0));
    } else if (follower.stalledMs() >= NOTICE_AFTER_MS) {
      notice(
          "waiting for the commit log, which is out of reach; 'takt status' shows which nodes are"
              + " down");
    }
  }

  private void checkStillKept(ReadItem.Stored stored, Runnable ifKept) {
    inquiring = true;
    new MetastoreCalls(scope)
        .recent(
            MetastorePaths.head(job.id()),
            found -> {
              inquiring = false;
              if (admitted.isEmpty() || !admitted.getFirst().item.equals(stored)) {
                return;
              }
              Head head = found == null ? null : Head.FORMAT.decode(found.data());
              if (head == null) {
                abort(NotFoundException.deleted(job.spec().name()));
              } else if (head.firstKept() > stored.batch()) {
                abort(follower.overtaken(head));
              } else {
                ifKept.run();
              }
            });
  }

  private void abort(TaktException cause) {
    close();
    Batch cut = passedInPart();
    out.accept(
        new ReadItem.End(
            cut == null
                ? cause
                : new NotFoundException(
                    "batch " + cut.number() + " was read only in part: " + cause.getMessage(),
                    cause instanceof NotFoundException gone && gone.hasExpired())));
  }

  private void noticeMissing(BlockId block) {
    String recomputing = blocks.recomputing(block);
    notice(
        "waiting for block "
            + block
            + ", of which no worker in reach has a copy"
            + (recomputing.isEmpty() ? "; start the workers that are down" : ". " + recomputing));
  }

  private void notice(String text) {
    if (noticed.add(text)) {
      notices.accept(text);
    }
  }
}
