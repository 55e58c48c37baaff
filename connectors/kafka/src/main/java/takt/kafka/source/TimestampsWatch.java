package takt.kafka.source;

import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import takt.kafka.BrokerRequests;
import takt.kafka.source.ends.BrokerPauses;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;

/**
 * Who stamps the input's next records, as one process has last heard. Its records cannot tell: a
 * partition may have none, and the setting can change while a job runs. Thread-safe.
 */
public final class TimestampsWatch {
  /** Less than brokers take to replace a leader, so a change counts by the next such wait. */
  private static final Duration ANSWER_STANDS = Duration.ofSeconds(2);

  /** After this long without an answer, the next broker that is free is asked. */
  private static final Duration ASK_AGAIN = Duration.ofMillis(250);

  private volatile Timestamps timestamps = Timestamps.PRODUCERS;
  private volatile long dueAtNanos = System.nanoTime();

  /** False until a broker has said so, since a needless wait costs only time. */
  public boolean areBrokers() {
    return timestamps == Timestamps.BROKERS;
  }

  /** Asks one of the brokers that serve these cursors, if that is due. Returns whether it has. */
  public boolean ask(
      BrokerRequests wire, List<Cursor> cursors, BrokerPauses pauses, LongSupplier clockMs) {
    for (int i = 0; i < cursors.size() && System.nanoTime() - dueAtNanos >= 0; i++) {
      Node broker = Fetches.usualBroker(wire, cursors.get(i));
      if (broker != null && wire.isReady(broker)) {
        dueAtNanos = System.nanoTime() + ASK_AGAIN.toNanos();
        long askedAtMs = clockMs.getAsLong();
        wire.send(
            broker,
            question(wire.topic()),
            0,
            DescribeConfigsResponse.class,
            answer -> {
              if (answer != null) {
                pauses.answered(broker, askedAtMs, 0, clockMs.getAsLong());
                take(answer);
              }
            });
        return true;
      }
    }
    return false;
  }

  private static DescribeConfigsRequest.Builder question(String topic) {
    var resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic)
            .setConfigurationKeys(List.of(Timestamps.SETTING));
    return new DescribeConfigsRequest.Builder(
        new DescribeConfigsRequestData().setResources(List.of(resource)));
  }

  private void take(DescribeConfigsResponse answer) {
    answer.data().results().stream()
        .flatMap(result -> result.configs().stream())
        .filter(setting -> setting.name().equals(Timestamps.SETTING))
        .forEach(setting -> timestamps = Timestamps.ofSetting(setting.value()));
    dueAtNanos = System.nanoTime() + ANSWER_STANDS.toNanos();
  }
}
