package takt.platform;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import takt.base.Disk;

/**
 * Keeps many reads in a disk's queue, which Java can do only with as many threads. The caller reads
 * alone while the page cache answers, since waking a thread costs more than such a read.
 */
final class ParallelReads {
  private static final int THREADS = 64;
  private static final int HELPERS_A_CALL = 24;
  private static final int READS_A_HELPER = 4;

  /** A read that takes this long has gone to the device. */
  private static final long SLOW_NANOS = 30_000;

  /** A helper that finds no place is left out, and the others do its reads. */
  private final ThreadPoolExecutor helpers =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(THREADS),
          Daemons.named("disk-reader"),
          new ThreadPoolExecutor.DiscardPolicy());

  ParallelReads() {
    helpers.allowCoreThreadTimeOut(true);
  }

  void run(List<Disk.Read> reads) throws IOException {
    Round round = new Round(reads);
    long beforeNanos = System.nanoTime();
    while (round.readNext() && System.nanoTime() - beforeNanos < SLOW_NANOS) {
      beforeNanos = System.nanoTime();
    }
    int left = reads.size() - round.next.get();
    try {
      for (int i = Math.min(HELPERS_A_CALL, left / READS_A_HELPER); i > 0; i--) {
        helpers.execute(round::readRest);
      }
    } finally {
      round.readRest();
      round.finished.acquireUninterruptibly(reads.size());
    }
    Throwable failure = round.failure;
    if (failure != null) {
      throw failure instanceof IOException known ? known : new IOException(failure);
    }
  }

  private static final class Round {
    final List<Disk.Read> reads;
    final AtomicInteger next = new AtomicInteger();
    final Semaphore finished = new Semaphore(0);
    volatile @Nullable Throwable failure;

    Round(List<Disk.Read> reads) {
      this.reads = reads;
    }

    void readRest() {
      while (readNext()) {}
    }

    boolean readNext() {
      int index = next.getAndIncrement();
      if (index >= reads.size()) {
        return false;
      }
      try {
        reads.get(index).run();
      } catch (IOException | RuntimeException | Error e) {
        failure = e;
      }
      finished.release();
      return true;
    }
  }
}
