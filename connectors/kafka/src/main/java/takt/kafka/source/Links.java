package takt.kafka.source;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import takt.kafka.BrokerRequests;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/**
 * One process's wires and admin client for a topic. They outlast the readers, so that a recovery
 * does not wait for new connections. Thread-safe.
 */
public final class Links implements Closeable {
  private final KafkaConnection connection;
  private final String topic;
  private final Deque<BrokerRequests> idle = new ArrayDeque<>();
  private @Nullable Topics topics;
  private boolean closed;

  public Links(KafkaConnection connection, String topic) {
    this.connection = connection;
    this.topic = topic;
  }

  /** Made on first use, since a worker that only reads needs none. */
  public synchronized Topics topics() throws IOException {
    if (closed) {
      throw new IOException("the source " + connection + "/" + topic + " is closed");
    }
    if (topics == null) {
      topics = new Topics(connection);
    }
    return topics;
  }

  public BrokerRequests borrow() throws IOException {
    synchronized (this) {
      if (!idle.isEmpty()) {
        return idle.pop();
      }
    }
    return new BrokerRequests(connection, topic);
  }

  public synchronized void giveBack(BrokerRequests wire) {
    if (closed) {
      wire.close();
    } else {
      idle.push(wire);
    }
  }

  public IOException failure(Throwable cause) {
    return connection.failure("read topic '" + topic + "'", cause);
  }

  @Override
  public synchronized void close() {
    closed = true;
    idle.forEach(BrokerRequests::close);
    idle.clear();
    if (topics != null) {
      topics.close();
    }
  }
}
