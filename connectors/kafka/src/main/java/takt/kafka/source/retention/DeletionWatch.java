package takt.kafka.source.retention;

import java.io.IOException;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/** Notices that a topic was deleted, on a thread of its own, so that no batch waits for it. */
public final class DeletionWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DeletionWatch.class);
  private static final long PERIOD_MS = 3000;

  private final Thread thread;
  private volatile boolean closed;

  /**
   * @param then runs once, when no topic of this name has this id
   */
  public DeletionWatch(KafkaConnection connection, String topic, Uuid id, Runnable then) {
    thread = new Thread(() -> watch(connection, topic, id, then), "watch-" + topic);
    thread.setDaemon(true);
    thread.start();
  }

  private void watch(KafkaConnection connection, String topic, Uuid id, Runnable then) {
    while (pause()) {
      try (Topics topics = new Topics(connection)) {
        do {
          if (topics
              .describeAtOnce(topic)
              .filter(its -> id.equals(Uuid.ZERO_UUID) || id.equals(its.topicId()))
              .isEmpty()) {
            then.run();
            return;
          }
        } while (pause());
      } catch (IOException | RuntimeException e) {
        LOG.debug("Cannot tell whether the topic {} still exists: {}", topic, e.getMessage());
      }
    }
  }

  /** False once the watch is closed. */
  private boolean pause() {
    try {
      Thread.sleep(PERIOD_MS);
      return !closed;
    } catch (InterruptedException e) {
      return false;
    }
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }
}
