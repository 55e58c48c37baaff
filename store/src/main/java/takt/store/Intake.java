package takt.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import takt.base.Loop;
import takt.store.Messages.Block;
import takt.store.Messages.Copies;
import takt.store.Messages.Offer;
import takt.store.Messages.Reply;
import takt.store.Messages.Status;

/**
 * The receiving side of repair. It asks only one peer at a time for each block, and sets the pace,
 * because all its neighbours refill an empty disk at once.
 */
final class Intake {
  private static final long REPLY_BYTES = 2 << 20;
  private static final long WINDOW_BYTES = 16 << 20;
  private static final long PROMISE_MS = 2000;

  /** How far it may run ahead of its pace. */
  private static final long BURST_MS = 100;

  private final Loop loop;
  private final String workerId;
  private final Storage storage;
  private final Pace pace;

  /** Blocks that a peer was asked for and that are not stored yet, and when to ask another. */
  private final Map<BlockRef, Long> expected = new LinkedHashMap<>();

  private long pacedUntilMs = Long.MIN_VALUE;

  Intake(Loop loop, String workerId, Storage storage, Pace pace) {
    this.pace = pace;
    this.loop = loop;
    this.workerId = workerId;
    this.storage = storage;
  }

  Reply answer(Offer offer, long rosterVersion) {
    long nowMs = loop.millis();
    expected.values().removeIf(untilMs -> nowMs >= untilMs);
    long expectedBytes = expected.keySet().stream().mapToLong(BlockRef::sizeBytes).sum();
    boolean hasRoom = expectedBytes < WINDOW_BYTES && pacedUntilMs < nowMs + BURST_MS;
    long askedBytes = 0;
    List<Status> statuses = new ArrayList<>();
    Set<Long> trimmedJobs = new TreeSet<>();
    for (BlockRef ref : offer.refs()) {
      Status status = storage.status(ref, true);
      if (status == Status.TRIMMED) {
        trimmedJobs.add(ref.id().job());
      } else if (status == Status.ABSENT) {
        // A block beyond the reply's share travels alone, so that no message gets too large.
        boolean fits = askedBytes == 0 || askedBytes + ref.sizeBytes() <= REPLY_BYTES;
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
    List<Floors> floors = trimmedJobs.stream().map(storage.wanted::floors).toList();
    return new Reply(
        workerId, offer.ticket(), storage.generation(), rosterVersion, statuses, floors);
  }

  void take(Copies copies) {
    for (Block block : copies.blocks()) {
      BlockRef ref = block.ref();
      storage.write(block, true, outcome -> expected.remove(ref));
    }
  }
}
