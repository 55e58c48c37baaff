package takt.store.repair;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import takt.base.EventLoop;
import takt.store.BlockRef;
import takt.store.StoreMessages.Block;
import takt.store.StoreMessages.Copies;
import takt.store.StoreMessages.Offer;
import takt.store.StoreMessages.Reply;
import takt.store.StoreMessages.Status;
import takt.store.TrimMarks;
import takt.store.disk.LocalBlocks;

/**
 * The receiving side of repair. It asks only one peer at a time for each block, and sets the pace,
 * because all its neighbours refill an empty disk at once.
 */
public final class RepairReceiver {
  private static final long REPLY_BYTES = 2 << 20;
  private static final long WINDOW_BYTES = 16 << 20;
  private static final long PROMISE_MS = 2000;

  /** How far it may run ahead of its pace. */
  private static final long BURST_MS = 100;

  private final EventLoop loop;
  private final String workerId;
  private final LocalBlocks storage;
  private final RepairPace pace;

  /** Blocks that a peer was asked for and that are not stored yet, and when to ask another. */
  private final Map<BlockRef, Long> expected = new LinkedHashMap<>();

  private long pacedUntilMs = Long.MIN_VALUE;

  public RepairReceiver(EventLoop loop, String workerId, LocalBlocks storage, RepairPace pace) {
    this.pace = pace;
    this.loop = loop;
    this.workerId = workerId;
    this.storage = storage;
  }

  public Reply answer(Offer offer, long rosterVersion) {
    long nowMs = loop.millis();
    expected.values().removeIf(untilMs -> nowMs >= untilMs);
    long expectedBytes = expected.keySet().stream().mapToLong(BlockRef::sizeBytes).sum();
    boolean hasRoom = expectedBytes < WINDOW_BYTES && pacedUntilMs < nowMs + BURST_MS;
    long replyBytes = (long) (REPLY_BYTES * Math.min(1, 2 * pace.share()));
    long askedBytes = 0;
    List<Status> statuses = new ArrayList<>();
    Set<Long> trimmedJobs = new TreeSet<>();
    for (BlockRef ref : offer.refs()) {
      Status status = storage.status(ref, true);
      if (status == Status.TRIMMED) {
        trimmedJobs.add(ref.id().job());
      } else if (status == Status.ABSENT) {
        // A block beyond the reply's share travels alone, so that no message gets too large.
        boolean fits = askedBytes == 0 || askedBytes + ref.sizeBytes() <= replyBytes;
        if (hasRoom && fits && !expected.containsKey(ref)) {
          askedBytes += ref.sizeBytes();
          expected.put(ref, nowMs + PROMISE_MS + pace.msFor(4L * ref.sizeBytes()));
        } else {
          status = Status.REFUSED;
        }
      }
      statuses.add(status);
    }
    pacedUntilMs = Math.max(pacedUntilMs, nowMs) + pace.msFor(askedBytes);
    List<TrimMarks> trimMarks = trimmedJobs.stream().map(storage.wanted::trimMarks).toList();
    return new Reply(
        workerId, offer.ticket(), storage.generation(), rosterVersion, statuses, trimMarks);
  }

  public void take(Copies copies) {
    for (Block block : copies.blocks()) {
      BlockRef ref = block.ref();
      storage.write(block, true, outcome -> expected.remove(ref));
    }
  }
}
