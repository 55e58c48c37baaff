package takt.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.connectors.format.Format;
import takt.jobs.AdCampaignJob.Event;
import takt.runtime.LocalRun;
import takt.runtime.Programs;

/**
 * Measures the CPU time of the ad-campaign job on one lane with no engine around it, at a million
 * events a second of event time. Argument: {@code json} to decode the benchmark's events, or {@code
 * objects} to leave the decoding out.
 */
public record AdCampaignBenchmark(boolean json) implements Source {
  private static final int PARTITIONS = 8;
  private static final int EVENTS = 12_500;
  private static final int REPORT_BATCHES = 100;
  private static final long START_MS = 1_700_000_000_000L;
  private static final List<String> TYPES = List.of("view", "click", "purchase");
  private static final String TEXT =
      """
      {"user_id": "%s", "page_id": "%s", "ad_id": "%s", "ad_type": "banner", "event_type": "%s", \
      "ip_address": "1.2.3.4", "event_time": %d}""";

  /** Each batch has the same events, with a new time. */
  private static final class Events {
    final Event[] objects = new Event[EVENTS];
    final byte[][] texts = new byte[EVENTS][];
    int current;

    Events() {
      SplittableRandom random = new SplittableRandom(1);
      for (int i = 0; i < EVENTS; i++) {
        Event event = new Event("ad-" + random.nextInt(1000), TYPES.get(random.nextInt(3)), 0);
        UUID id = new UUID(random.nextLong(), random.nextLong());
        objects[i] = event;
        texts[i] =
            TEXT.formatted(id, id, event.adId(), event.eventType(), START_MS).getBytes(UTF_8);
      }
    }

    void setTime(long timeMs) {
      byte[] digits = Long.toString(timeMs).getBytes(UTF_8);
      for (int i = 0; i < EVENTS; i++) {
        objects[i] = new Event(objects[i].adId(), objects[i].eventType(), timeMs);
        System.arraycopy(digits, 0, texts[i], texts[i].length - 1 - digits.length, digits.length);
      }
    }
  }

  private static final Events INPUT = new Events();

  public static void main(String[] args) throws IOException {
    var source = new AdCampaignBenchmark(args[0].equals("json"));
    var run = new LocalRun(Programs.compile(new AdCampaignJob(), Map.of()), source, 100, 256, 1);
    var threads = ManagementFactory.getThreadMXBean();
    long nanos = 0;
    long rejects = 0;
    for (int batch = 1; batch <= 5 * REPORT_BATCHES; batch++) {
      INPUT.setTime(START_MS + 100L * batch);
      long firstOffset = (long) batch * EVENTS;
      nanos -= threads.getCurrentThreadCpuTime();
      rejects +=
          run.run(
                  (partition, into) -> {
                    for (int i = 0; i < EVENTS; i++) {
                      INPUT.current = i;
                      into.accept(
                          firstOffset + i,
                          INPUT.texts[i],
                          0,
                          source.json ? INPUT.texts[i].length : 0);
                    }
                  },
                  false)
              .rejects();
      nanos += threads.getCurrentThreadCpuTime();
      if (batch % REPORT_BATCHES == 0) {
        System.out.printf(
            "an event: %d ns; %d rejects%n", nanos / REPORT_BATCHES / PARTITIONS / EVENTS, rejects);
        nanos = 0;
      }
    }
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) {
    return json
        ? Format.named("json").decoder(type, Set.of())
        : (bytes, start, length) -> type.cast(INPUT.objects[INPUT.current]);
  }

  @Override
  public int partitions() {
    return PARTITIONS;
  }

  @Override
  public boolean paced() {
    return false;
  }

  @Override
  public boolean bounded() {
    return false;
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext context) {
    throw new UnsupportedOperationException("A local run needs no reader");
  }
}
