package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import takt.kafka.KafkaConnection;
import takt.kafka.ingest.ClaimedPieces.Load;

/**
 * Appends a request's records once for each key, however often it comes and to whichever process.
 *
 * <p>One thread takes the calls that have come, in rounds, and looks their names up in the {@link
 * ClaimLog}. Those with free names share one of the {@link ClaimedPieces}, so a round costs the
 * brokers two appends however many calls it has. Those whose claim is unsettled wait for its writer
 * for a moment, and then finish it themselves. A call comes back here until it is answered.
 *
 * <p>Thread-safe. Its callers bound the number of calls.
 */
final class KeyedAppends implements Closeable {
  /**
   * Rounds begin at least this far apart, and twice as far while one is under way. Each append is
   * an fsync on every copy, so more rounds make all of them slower; see
   * journal/decisions/decide.md.
   */
  private static final long ROUND_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** While so many rounds are under way, calls wait and share a larger one. */
  private static final int MAX_ROUNDS = 8;

  /** Each has connections of its own. Further pieces wait for one. */
  private static final int THREADS = 64;

  /** The calls that wait for one claim. */
  private record Waiters(
      Claim claim, NavigableMap<Integer, KeyedCall> byPart, List<KeyedCall> all) {}

  private final ClaimLog log;
  private final PieceSender sender;
  private final ClaimedPieces pieces;
  private final int maxPieceBytes;
  private final BlockingQueue<KeyedCall> queue = new LinkedBlockingQueue<>();
  private final Semaphore rounds = new Semaphore(MAX_ROUNDS);

  /** For each claim that is being finished, the calls that have come for it since. */
  private final Map<Piece.Slot, List<KeyedCall>> finishing = new HashMap<>();

  private final ThreadPoolExecutor threads;
  private final Thread sorter;
  private int calls;
  private boolean closed;

  /** It closes the log and the sender when it is done with them. */
  KeyedAppends(ClaimLog log, PieceSender sender, int maxPieceBytes) {
    this.log = log;
    this.sender = sender;
    this.maxPieceBytes = maxPieceBytes;
    pieces = new ClaimedPieces(log, sender);
    threads =
        new ThreadPoolExecutor(
            0,
            THREADS,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            task -> KafkaConnection.daemon("appends", task),
            new ThreadPoolExecutor.CallerRunsPolicy());
    sorter = KafkaConnection.daemon("append-rounds", this::sortCalls);
    sorter.start();
  }

  /** Whether a request with this key has been begun. */
  boolean knows(String key) throws IOException {
    return log.findLatest(KeyedCall.nameOf(key), Deadline.after(KeyedCall.PATIENCE)) != null;
  }

  boolean doubtsKeys() {
    return log.seemsGone();
  }

  boolean hasRead(String key) throws IOException {
    return log.has(KeyedCall.nameOf(key));
  }

  boolean hasSeen(String key) {
    try {
      return hasRead(key);
    } catch (IOException e) {
      return false; // A miss is allowed, and the append looks again.
    }
  }

  /** A request that was begun before stays in the partition that it had. */
  AppendedRecords append(KeyedRequest request, int partition) throws IOException {
    try {
      return await(submit(request, partition, false));
    } catch (KeyReusedException reused) {
      KeyedRequest former = request.asClaimed(reused.digest).orElseThrow(() -> reused);
      return await(submit(former, partition, false));
    }
  }

  /** For a call, whose former contents are quick to make, and which may go to any partition. */
  CompletableFuture<AppendedRecords> submit(KeyedRequest request, int partition) {
    return submit(request, partition, true)
        .exceptionallyCompose(
            failure ->
                failure instanceof KeyReusedException reused
                    ? request
                        .asClaimed(reused.digest)
                        .map(former -> submit(former, partition, true))
                        .orElseGet(() -> CompletableFuture.failedFuture(failure))
                    : CompletableFuture.failedFuture(failure));
  }

  /** Does not wait. The answer comes on a thread that must not be held up. */
  CompletableFuture<AppendedRecords> submit(KeyedRequest request, int partition, boolean mayMove) {
    KeyedCall call = new KeyedCall(request, partition, mayMove);
    count(1);
    var unused = call.answer.whenComplete((stored, failure) -> count(-1));
    queue.add(call);
    return call.answer;
  }

  /** Lets the calls under way finish. */
  @Override
  public synchronized void close() {
    closed = true;
    count(0);
  }

  private synchronized void count(int change) {
    calls += change;
    if (closed && calls == 0) {
      sorter.interrupt();
    }
  }

  private static AppendedRecords await(CompletableFuture<AppendedRecords> answer)
      throws IOException {
    try {
      return answer.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for an append");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e.getCause() instanceof RuntimeException refusal
          ? refusal
          : new IllegalStateException(e);
    }
  }

  private void sortCalls() {
    try {
      while (true) {
        rounds.acquire();
        List<KeyedCall> taken = new ArrayList<>(List.of(queue.take()));
        long nextNanos = System.nanoTime() + ROUND_GAP_NANOS;
        try {
          log.awaitRead(0, taken.get(0).deadline);
          queue.drainTo(taken);
          beginRound(taken);
        } catch (IOException e) {
          queue.drainTo(taken);
          taken.forEach(call -> call.fail(e));
          rounds.release();
        }
        LockSupport.parkNanos(nextNanos - System.nanoTime());
        if (rounds.availablePermits() < MAX_ROUNDS) {
          LockSupport.parkNanos(ROUND_GAP_NANOS);
        }
      }
    } catch (InterruptedException allAnswered) {
      end();
    }
  }

  private void end() {
    threads.shutdown();
    try (log;
        sender) {
      boolean unused = threads.awaitTermination(KeyedCall.PATIENCE.toSeconds(), TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void beginRound(List<KeyedCall> taken) throws IOException {
    Map<Integer, List<KeyedCall>> free = new LinkedHashMap<>();
    Map<Piece.Slot, Waiters> tied = new LinkedHashMap<>();
    Optional<String> refusal = log.whyNoNewKey();
    for (KeyedCall call : taken) {
      Share share = passStoredParts(call);
      if (call.answer.isDone()) {
        continue;
      }
      if (call.deadline.hasPassed()) {
        call.fail(
            new IOException(
                "the records were not stored within " + KeyedCall.PATIENCE.toSeconds() + " s"));
      } else if (share != null) {
        Waiters its =
            tied.computeIfAbsent(
                share.claim().piece().slot(),
                slot -> new Waiters(share.claim(), new TreeMap<>(), new ArrayList<>()));
        its.byPart.putIfAbsent(share.part(), call);
        its.all.add(call);
      } else if (refusal.isEmpty() || call.isBegun()) {
        int partition = (call.mayMove ? taken.get(0) : call).partition;
        free.computeIfAbsent(partition, unused -> new ArrayList<>()).add(call);
      } else {
        call.fail(new NotStoredException(refusal.get()));
      }
    }
    List<CompletableFuture<Void>> begun = new ArrayList<>();
    free.forEach(
        (partition, its) -> pack(its).forEach(loads -> begun.add(begin(partition, loads))));
    var unused =
        CompletableFuture.allOf(begun.toArray(CompletableFuture<?>[]::new))
            .thenRun(rounds::release);
    tied.forEach(this::finish);
  }

  /** Gives the unsettled claim at which a call comes to stand, if there is one. */
  private @Nullable Share passStoredParts(KeyedCall call) throws IOException {
    while (!call.answer.isDone()) {
      Share share = log.find(call.name);
      if (share != null && share.digest() != call.digest) {
        call.fail(new KeyReusedException(share.digest()));
      } else if (share != null && share.stored() != null) {
        call.pass(share, share.stored());
      } else {
        return share;
      }
    }
    return null;
  }

  /** Packs the calls' next parts into as few pieces as they fit in. */
  private List<List<Load>> pack(List<KeyedCall> some) {
    List<List<Load>> packed = new ArrayList<>();
    long roomBytes = 0;
    for (KeyedCall call : some) {
      try {
        List<byte[]> rest = call.rest();
        List<byte[]> part = rest.subList(0, sender.fitting(rest, maxPieceBytes));
        long sizeBytes = 0;
        for (byte[] record : part) {
          sizeBytes += record.length + Piece.RECORD_OVERHEAD_BYTES;
        }
        if (sizeBytes > roomBytes || packed.get(packed.size() - 1).size() == Claim.MAX_PARTS) {
          packed.add(new ArrayList<>());
          roomBytes = sender.fittingBytes(maxPieceBytes);
        }
        packed.get(packed.size() - 1).add(new Load(call, part));
        roomBytes -= sizeBytes;
      } catch (RuntimeException refusal) {
        call.fail(refusal);
      }
    }
    return packed;
  }

  private CompletableFuture<Void> begin(int partition, List<Load> loads) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    threads.execute(
        () -> {
          pieces.begin(partition, loads);
          over.complete(null);
          comeBack(loads.stream().map(Load::call).toList());
          log.flushSoon();
        });
    return over;
  }

  private void finish(Piece.Slot slot, Waiters waiters) {
    synchronized (finishing) {
      List<KeyedCall> later = finishing.putIfAbsent(slot, waiters.all);
      if (later != null) {
        later.addAll(waiters.all);
        return;
      }
    }
    threads.execute(
        () -> {
          pieces.finish(waiters.claim, waiters.byPart);
          synchronized (finishing) {
            finishing.remove(slot);
          }
          comeBack(waiters.all);
        });
  }

  private void comeBack(List<KeyedCall> some) {
    some.stream().filter(call -> !call.answer.isDone()).forEach(queue::add);
  }
}
