package takt.kafka.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import takt.kafka.KafkaFailure;
import takt.kafka.ingest.ClaimEntry.Settlement;

/**
 * Stores the next parts of some calls as one piece. Two rules make that happen once for each part.
 *
 * <ul>
 *   <li>A part is sent only in the slot of the claim that its name is tied to.
 *   <li>A partition takes only one piece in each slot.
 * </ul>
 *
 * <p>So anybody who has some of a claim's parts may send those, and say which are omitted. The
 * piece that gets into the slot settles the claim, and frees the names of the parts that it lacks.
 *
 * <p>Its methods block, and pass each call on or fail it. A call that is left as it was must look
 * its name up again. Thread-safe.
 */
final class ClaimedPieces {
  /** A search begins at a partition's end, as it was this long before the claim at most. */
  private static final long END_GOOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** To finish a claim makes its writer's other calls begin anew, so the writer gets this long. */
  private static final Duration WRITERS_GRACE = Duration.ofMillis(200);

  /** A call, and the records of its next part. */
  record Load(KeyedCall call, List<byte[]> records) {}

  private record End(long offset, long seenAtNanos) {}

  private final ClaimLog log;
  private final PieceSender sender;
  private final ProducerIds ids = new ProducerIds();
  private final Map<Integer, End> ends = new ConcurrentHashMap<>();

  ClaimedPieces(ClaimLog log, PieceSender sender) {
    this.log = log;
    this.sender = sender;
  }

  /** Claims a piece for parts whose names seem free, and stores those whose names it gets. */
  void begin(int partition, List<Load> loads) {
    Deadline deadline = Deadline.after(KeyedCall.PATIENCE);
    List<Claim.Part> parts =
        loads.stream()
            .map(load -> new Claim.Part(load.call.name, load.call.digest, load.records.size()))
            .toList();
    try {
      int records = parts.stream().mapToInt(Claim.Part::records).sum();
      Piece piece = ids.newPiece(partition, records, recentEnd(partition, deadline));
      Claim claim = Claim.of(piece, System.currentTimeMillis(), parts);
      BitSet lost;
      try {
        lost = log.claim(claim, deadline);
      } catch (KafkaFailure e) {
        if (e.is(RetriableException.class)) {
          return; // If the claim is in the log after all, the calls will find it there.
        }
        throw e;
      }
      NavigableMap<Integer, Load> won = new TreeMap<>();
      IntStream.range(0, loads.size())
          .filter(part -> !lost.get(part))
          .forEach(part -> won.put(part, loads.get(part)));
      if (won.isEmpty()) {
        settleSoon(piece, new Piece.Stored(0, 0));
      } else if (!log.awaitSettled(piece.slot(), Duration.ZERO)) {
        Piece.Stored stored = send(claim, won, deadline);
        ends.put(partition, new End(stored.offset() + stored.records(), System.nanoTime()));
        settleSoon(piece, stored);
        won.forEach((part, load) -> pass(claim, part, load.call, stored));
      }
    } catch (TooLargeException e) {
      return; // The one call that is to blame has failed.
    } catch (IOException | RuntimeException e) {
      loads.forEach(load -> load.call.fail(e));
    }
  }

  /** Settles a claim unless its writer soon does. The calls are by their parts of it. */
  void finish(Claim claim, NavigableMap<Integer, KeyedCall> calls) {
    Deadline deadline = Deadline.after(KeyedCall.PATIENCE);
    try {
      if (log.awaitSettled(claim.piece().slot(), WRITERS_GRACE)) {
        return;
      }
      Piece.Stored stored;
      try {
        stored = sender.find(claim.piece(), deadline).orElse(null);
      } catch (TrimmedException e) {
        // A job that trims its input first notes what that held of the claim.
        Share latest = log.findLatest(calls.firstEntry().getValue().name, deadline);
        if (latest != null
            && latest.stored() == null
            && latest.claim().piece().equals(claim.piece())) {
          throw e;
        }
        return;
      }
      if (stored == null) {
        NavigableMap<Integer, Load> loads = loadsOf(claim, calls);
        if (loads.isEmpty()) {
          return;
        }
        stored = send(claim, loads, deadline);
      }
      for (Map.Entry<Integer, KeyedCall> each : calls.entrySet()) {
        pass(claim, each.getKey(), each.getValue(), stored);
      }
      log.add(new Settlement(claim.piece().slot(), stored), deadline);
    } catch (TooLargeException e) {
      return; // The one call that is to blame has failed.
    } catch (IOException | RuntimeException e) {
      calls.values().forEach(call -> call.fail(e));
    }
  }

  private static NavigableMap<Integer, Load> loadsOf(Claim claim, Map<Integer, KeyedCall> calls) {
    NavigableMap<Integer, Load> loads = new TreeMap<>();
    calls.forEach(
        (part, call) -> {
          try {
            loads.put(part, new Load(call, call.rest().subList(0, claim.counts()[part])));
          } catch (RuntimeException refusal) {
            call.fail(refusal);
          }
        });
    return loads;
  }

  /** Sends some of a claim's parts, and gives what its slot then holds. */
  private Piece.Stored send(Claim claim, NavigableMap<Integer, Load> loads, Deadline deadline)
      throws IOException {
    BitSet omitted = new BitSet();
    omitted.set(0, claim.parts());
    List<byte[]> records = new ArrayList<>();
    loads.forEach(
        (part, load) -> {
          omitted.clear(part);
          records.addAll(load.records);
        });
    Piece piece = claim.piece().without(omitted, records.size());
    Piece.Stored stored;
    try {
      stored = sender.store(piece, records, deadline);
    } catch (TooLargeException e) {
      loads.firstEntry().getValue().call.fail(e);
      throw e;
    }
    if (claim.parts() == 1 || stored.records() == claim.piece().records()) {
      return stored;
    }
    // A broker acknowledges any piece that is as long as the one in its slot.
    return sender.readBack(piece.notBefore(stored.offset()), deadline);
  }

  private static void pass(Claim claim, int part, KeyedCall call, Piece.Stored whole) {
    Piece.Stored place = claim.placeOf(part, whole);
    if (place.records() > 0) {
      call.pass(new Share(claim, part, place), place);
    }
  }

  private void settleSoon(Piece piece, Piece.Stored stored) {
    log.settleSoon(
        new Settlement(piece.slot(), stored), () -> ids.goOnAfter(piece.first(stored.records())));
  }

  private long recentEnd(int partition, Deadline deadline) throws IOException {
    End known = ends.get(partition);
    return known != null && System.nanoTime() - known.seenAtNanos < END_GOOD_NANOS
        ? known.offset
        : sender.end(partition, deadline);
  }
}
