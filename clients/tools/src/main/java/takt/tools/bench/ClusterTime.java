package takt.tools.bench;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import takt.base.Messenger;
import takt.client.TaktClient;
import takt.engine.meta.Leader;
import takt.engine.protocol.ClusterClock.ClocksAre;
import takt.engine.protocol.ClusterClock.ClocksAsked;
import takt.platform.RealWorld;

/** The leading coordinator's clock, by which batches close, as this process can best tell it. */
final class ClusterTime {
  private static final int SAMPLES = 24;
  private static final long PATIENCE_MS = 5000;

  private final long startNanos = System.nanoTime();
  private long startMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  private long offsetMicros;
  private long doubtMicros = Long.MAX_VALUE;

  /** Keeps this machine's time, unless the quickest of some answers proves that wrong. */
  ClusterTime(TaktClient client) {
    // This waits for a leader. It takes tens of milliseconds among hundreds of workers.
    long askedMicros = micros();
    note(askedMicros, client.overview().path("now_ms").asLong());
    client.catalog().leader().ifPresent(leader -> refine(client, leader));
    startMicros += Math.abs(offsetMicros) > doubtMicros ? offsetMicros : 0;
  }

  private void refine(TaktClient client, Leader leader) {
    BlockingQueue<ClocksAre> answers = new ArrayBlockingQueue<>(SAMPLES);
    try (RealWorld world = RealWorld.client(client.access(), failure -> {})) {
      Messenger messenger = world.call(() -> new Messenger(world));
      world.loop().execute(() -> messenger.on(ClocksAre.class, (from, m) -> answers.add(m)));
      for (int i = 0; i < SAMPLES; i++) {
        long askedMicros = micros();
        ClocksAsked question = new ClocksAsked(i, askedMicros / 1000);
        world.loop().execute(() -> messenger.send(leader.coordinator().address(), question));
        ClocksAre answer = answers.poll(PATIENCE_MS, TimeUnit.MILLISECONDS);
        if (answer == null) {
          return;
        } else if (answer.isSet()) {
          note(askedMicros, answer.clusterMs());
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void note(long askedMicros, long theirMs) {
    long halfTrip = (micros() - askedMicros) / 2;
    if (halfTrip + 500 < doubtMicros) {
      doubtMicros = halfTrip + 500;
      offsetMicros = theirMs * 1000 + 500 - (askedMicros + halfTrip);
    }
  }

  long micros() {
    return startMicros + (System.nanoTime() - startNanos) / 1000;
  }

  /** How far off it may be. */
  long doubtMicros() {
    return doubtMicros;
  }
}
