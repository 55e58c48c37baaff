package takt.broker;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import kafka.server.BrokerServer;
import kafka.server.KafkaApis;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.network.Request;

/**
 * Tells a consumer where a partition ends only once this broker has acted on all metadata that was
 * committed when the question came. Kafka's leaders have no lease. One that is slow to hear of its
 * successor would name an end that lacks acknowledged rows, and a broker that {@linkplain
 * SittingOut sits out} is just that. See journal/bugs/R6-former-leader-names-an-old-end.md.
 *
 * <p>Questions that come together share one round to the quorum. Thread-safe.
 */
public final class CurrentEnds implements AutoCloseable {
  /** After this the consumer is told to look for the leader, and to ask again. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final long LOOK_EVERY_MS = 100;

  /** There are several where tests run brokers in one process. */
  private static final Map<KafkaApis, CurrentEnds> ALL = new ConcurrentHashMap<>();

  private final BrokerServer broker;
  private final KafkaApis requests;
  private final CommittedMetadata committed;
  private final Thread thread = Daemons.of("current-ends", this::run);

  /** Has at most one for each connection, since Kafka reads no further until it has answered. */
  private final BlockingQueue<Request> waiting = new LinkedBlockingQueue<>();

  private volatile boolean closed;

  CurrentEnds(BrokerServer broker, Ensemble ensemble) {
    this.broker = broker;
    requests = broker.dataPlaneRequestProcessor();
    committed = new CommittedMetadata(broker, ensemble);
  }

  /** Called with each ListOffsets. False if Kafka is to answer it now. */
  public static boolean putOff(KafkaApis broker, Request request) {
    CurrentEnds ends = ALL.get(broker);
    return ends != null
        && !Thread.currentThread().equals(ends.thread)
        && isConsumersQuestion(request)
        && ends.waiting.add(request);
  }

  void start() {
    ALL.put(requests, this);
    thread.start();
  }

  /** No interrupt, since the thread runs Kafka's code, whose files that would close. */
  @Override
  public void close() {
    ALL.remove(requests);
    closed = true;
  }

  /** A job has proofs of its own, and must not wait for the controller in each batch. */
  private static boolean isConsumersQuestion(Request request) {
    var asked = request.body(ListOffsetsRequest.class);
    return asked.replicaId() == ListOffsetsRequest.CONSUMER_REPLICA_ID
        && !TopicQuotas.TAKTS_CLIENT_ID.equals(request.header().clientId())
        && asked.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(each -> each.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP);
  }

  private void run() {
    try (committed) {
      while (!closed) {
        Request first = waiting.poll(LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
        if (first != null) {
          List<Request> round = new ArrayList<>(List.of(first));
          waiting.drainTo(round);
          boolean isCurrent = catchUp();
          round.forEach(request -> answer(request, isCurrent));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean catchUp() throws InterruptedException {
    long untilNanos = System.nanoTime() + PATIENCE.toNanos();
    long end =
        committed
            .end()
            .completeOnTimeout(CommittedMetadata.UNKNOWN, PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
            .join();
    while (end > 0 && System.nanoTime() - untilNanos < 0) {
      if (broker.sharedServer().loader().lastAppliedOffset() >= end - 1) {
        return true;
      }
      Thread.sleep(1);
    }
    return false;
  }

  private void answer(Request request, boolean isCurrent) {
    try {
      if (isCurrent) {
        requests.handleListOffsetRequest(request);
      } else {
        requests
            .requestHelper()
            .sendErrorResponseMaybeThrottle(request, Errors.LEADER_NOT_AVAILABLE.exception());
      }
    } catch (RuntimeException e) {
      requests.requestHelper().handleError(request, e);
    }
  }
}
