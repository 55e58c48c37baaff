package takt.broker;

import com.yammer.metrics.core.Histogram;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives Kafka's histograms of requests only a sample, since each fetch would update twenty of them
 * on its network thread. Their percentiles stay right, and the rates of requests exact. See {@link
 * FlowPatches}.
 */
public final class RequestSamples {
  private static final int ONE_IN = 64;

  private RequestSamples() {}

  /** Replaces {@link Histogram#update(long)}. */
  public static void update(Histogram histogram, long value) {
    if (ThreadLocalRandom.current().nextInt(ONE_IN) == 0) {
      histogram.update(value);
    }
  }

  /** Replaces {@link Histogram#update(int)}. */
  public static void update(Histogram histogram, int value) {
    update(histogram, (long) value);
  }
}
