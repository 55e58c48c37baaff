package takt.kafka.ingest;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.errors.RetriableException;
import takt.kafka.KafkaFailure;

/**
 * Appends requests that have no key. A client cannot safely send those again, so a call that may
 * have stored records keeps trying through an outage until all are stored. Thread-safe.
 */
final class PlainAppends {
  /** Just under the hour after which the HTTP server hangs up. */
  private static final Duration PATIENCE = Duration.ofMinutes(55);

  /** After a try of this length, a call that has stored nothing gives up. */
  private static final Duration TRY = Duration.ofSeconds(5);

  private static final long PAUSE_MS = 200;

  private final PieceSender sender;
  private final int maxPieceBytes;
  private final ProducerIds ids = new ProducerIds();

  /** Why pieces have failed a try. No call is begun for their partitions. */
  private final Map<Piece, String> stalled = new ConcurrentHashMap<>();

  PlainAppends(PieceSender sender, int maxPieceBytes) {
    this.sender = sender;
    this.maxPieceBytes = maxPieceBytes;
  }

  AppendedRecords append(List<byte[]> records, int partition) throws IOException {
    for (Map.Entry<Piece, String> other : stalled.entrySet()) {
      if (other.getKey().partition() == partition) {
        throw new NotStoredException(other.getValue());
      }
    }
    Deadline patience = Deadline.after(PATIENCE);
    long end = sender.end(partition, Deadline.after(TRY));
    long firstOffset = -1;
    for (int done = 0; done < records.size(); ) {
      List<byte[]> rest = records.subList(done, records.size());
      Piece piece = ids.newPiece(partition, sender.fitting(rest, maxPieceBytes), end);
      Piece.Stored stored = store(piece, rest.subList(0, piece.records()), done > 0, patience);
      ids.goOnAfter(piece.first(stored.records()));
      firstOffset = done == 0 ? stored.offset() : firstOffset;
      end = stored.offset() + stored.records();
      done += stored.records();
    }
    return new AppendedRecords(records.size(), partition, firstOffset, end - 1);
  }

  private Piece.Stored store(Piece piece, List<byte[]> records, boolean begun, Deadline patience)
      throws IOException {
    boolean tried = false;
    try {
      while (true) {
        try {
          Deadline deadline = Deadline.after(TRY);
          Optional<Piece.Stored> found = tried ? sender.find(piece, deadline) : Optional.empty();
          return found.isPresent() ? found.get() : sender.store(piece, records, deadline);
        } catch (RefusedException e) {
          throw begun || tried ? new IOException(e.getMessage(), e) : e;
        } catch (NotStoredException e) {
          if (!begun && !tried) {
            throw e;
          }
          stalled.put(piece, String.valueOf(e.getMessage()));
        } catch (KafkaFailure e) {
          if (!e.is(RetriableException.class)) {
            throw e;
          }
          stalled.put(piece, String.valueOf(e.getMessage()));
        }
        if (patience.hasPassed() || Thread.currentThread().isInterrupted()) {
          throw new IOException(stalled.get(piece));
        }
        tried = true;
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MS));
      }
    } finally {
      stalled.remove(piece);
    }
  }
}
