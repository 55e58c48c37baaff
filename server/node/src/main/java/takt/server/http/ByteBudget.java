package takt.server.http;

import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import takt.client.NoRoomException;
import takt.client.Room;

/**
 * The memory that all of a server's requests may take together. No kind of request gets all of it,
 * and the last of it is only for small requests. Thread-safe.
 */
final class ByteBudget {
  /** A lease of up to this size never queues behind larger ones. */
  static final long SMALL_BYTES = 2 << 20;

  private final long capacityBytes;
  private final AtomicLong leases = new AtomicLong();
  private long usedBytes;

  private long refusedAtNanos = System.nanoTime();

  private int waiting;

  ByteBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Idempotency keys may take a third, and the rest is for the node's own work and for garbage. */
  static ByteBudget ofHeap() {
    return new ByteBudget(Runtime.getRuntime().maxMemory() / 5 * 2);
  }

  /** For a kind of request, which waits this long for bytes that others have. */
  Share share(Duration patience) {
    return new Share(patience, 0);
  }

  /**
   * For connections, which never wait. They get an eighth on top when requests have all the rest,
   * since a request can be refused only over its connection.
   */
  Share shareOfConnections() {
    return new Share(Duration.ZERO, capacityBytes / 8);
  }

  synchronized long usedBytes() {
    return usedBytes;
  }

  /** What one kind of request has of the budget. */
  final class Share {
    private final Duration patience;
    private final long assuredBytes;

    /** Oldest first. The oldest is served first, and the youngest gives way, so some always end. */
    private final NavigableSet<Lease> queue =
        new TreeSet<>(Comparator.comparingLong(lease -> lease.number));

    private long sharedBytes;

    /** What those in the queue hold. */
    private long queuedBytes;

    private Share(Duration patience, long assuredBytes) {
      this.assuredBytes = assuredBytes;
      this.patience = patience;
    }

    Lease lease() {
      return new Lease();
    }

    /** What one request has. Once it is closed it holds nothing, whatever it is told. */
    final class Lease implements Room, AutoCloseable {
      private final long number = leases.incrementAndGet();
      private long heldBytes;
      private long wantedBytes;
      private boolean isClosed;

      @Override
      public void reserve(long bytes) {
        synchronized (ByteBudget.this) {
          if (isClosed) {
            return;
          }
          if (bytes > 0) {
            awaitRoom(bytes);
          } else if (bytes < 0) {
            ByteBudget.this.notifyAll();
          }
          heldBytes += bytes;
          sharedBytes += bytes;
          usedBytes += bytes;
        }
      }

      @Override
      public void close() {
        synchronized (ByteBudget.this) {
          reserve(-heldBytes);
          isClosed = true;
        }
      }

      /**
       * Whether it is large, and another request waits for bytes or has been refused since then.
       */
      boolean isInTheWay(long sinceNanos) {
        synchronized (ByteBudget.this) {
          return heldBytes > SMALL_BYTES && (waiting > 0 || refusedAtNanos - sinceNanos > 0);
        }
      }

      /** The most that it can ever hold. */
      long mostBytes() {
        return capacityBytes / 4 * 3;
      }

      private void awaitRoom(long bytes) {
        wantedBytes = bytes;
        if (heldBytes + bytes > mostBytes()) {
          throw new NoRoomException(
              "this request needs over %d MiB of memory, which is all that this coordinator's heap (-Xmx) leaves for one"
                  .formatted(mostBytes() >> 20),
              true);
        }
        if (fits()) {
          return;
        }
        if (patience.isZero() || !(isSmall() ? waitUntilItFits() : queueUntilItFits())) {
          refusedAtNanos = System.nanoTime();
          throw new NoRoomException(
              "other requests have this coordinator's memory just now", false);
        }
      }

      private boolean queueUntilItFits() {
        queue.add(this);
        queuedBytes += heldBytes;
        ByteBudget.this.notifyAll();
        try {
          return waitUntilItFits();
        } finally {
          queue.remove(this);
          queuedBytes -= heldBytes;
          ByteBudget.this.notifyAll();
        }
      }

      private boolean waitUntilItFits() {
        long endNanos = System.nanoTime() + patience.toNanos();
        waiting++;
        try {
          while (!fits()) {
            long leftNanos = endNanos - System.nanoTime();
            if (leftNanos <= 0 || mustGiveWay()) {
              return false;
            }
            TimeUnit.NANOSECONDS.timedWait(ByteBudget.this, leftNanos);
          }
          return true;
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
          return false;
        } finally {
          waiting--;
        }
      }

      private boolean isSmall() {
        return heldBytes + wantedBytes <= SMALL_BYTES;
      }

      private boolean fits() {
        if (sharedBytes + wantedBytes <= assuredBytes) {
          return true;
        } else if (isSmall()) {
          return sharedBytes + wantedBytes <= capacityBytes / 8 * 7
              && usedBytes + wantedBytes <= capacityBytes;
        }
        return sharedBytes + wantedBytes <= mostBytes()
            && usedBytes + wantedBytes <= capacityBytes / 16 * 15
            && queue.lower(this) == null;
      }

      /** Whether the oldest waits for bytes that only those behind it in the queue can give. */
      private boolean mustGiveWay() {
        return heldBytes > 0
            && !isSmall()
            && queuedBytes + queue.first().wantedBytes > mostBytes()
            && queue.tailSet(this, false).stream().allMatch(younger -> younger.heldBytes == 0);
      }
    }
  }
}
