package takt.server.publish;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * A shard's wait for the {@link ShardLead}. Its transaction is open meanwhile, and may hold locks
 * in the sink, so in the end it gives that up and is claimed anew.
 *
 * @param worthAWord longer than for a call to the sink, so that the status first names why shard 0
 *     stands still
 * @param waitsFor hears what it waits for, as a noun phrase
 */
record LeadWait(Duration worthAWord, Duration longest, Consumer<String> waitsFor) {
  private static final long LONGEST_PAUSE_MS = 50;

  interface Look {
    boolean isOver() throws IOException;
  }

  LeadWait(Consumer<String> waitsFor) {
    this(Duration.ofSeconds(5), Duration.ofSeconds(30), waitsFor);
  }

  void await(long nextBatch, Look look) throws IOException, InterruptedException {
    long sinceNanos = System.nanoTime();
    for (int tries = 0; !look.isOver(); tries++) {
      long waitedNanos = System.nanoTime() - sinceNanos;
      if (waitedNanos >= worthAWord.toNanos()) {
        waitsFor.accept("shard 0 of the sink to commit batch " + (nextBatch - 1));
      }
      if (waitedNanos >= longest.toNanos()) {
        throw new IOException("shard 0 has not committed batch " + (nextBatch - 1));
      }
      Thread.sleep(Math.min(tries, LONGEST_PAUSE_MS));
    }
  }
}
