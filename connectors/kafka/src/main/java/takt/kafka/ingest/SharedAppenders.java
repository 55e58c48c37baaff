package takt.kafka.ingest;

import java.io.Closeable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import takt.kafka.KafkaConnection;

/**
 * Gives all jobs and routes of a process one appender for each topic, since it holds all its keys.
 */
public final class SharedAppenders {
  private record Topic(KafkaConnection connection, String name, String id) {}

  private record Shared(RequestAppender appender, Set<Loan> loans) {}

  private static final Map<Topic, Shared> OPEN = new HashMap<>();

  /** The appender is closed with its last loan. */
  public static final class Loan implements Closeable {
    private final Topic topic;
    private final Shared shared;

    private Loan(Topic topic, Shared shared) {
      this.topic = topic;
      this.shared = shared;
    }

    public RequestAppender appender() {
      return shared.appender;
    }

    @Override
    public void close() {
      synchronized (OPEN) {
        if (shared.loans.remove(this) && shared.loans.isEmpty()) {
          OPEN.remove(topic);
          shared.appender.close();
        }
      }
    }
  }

  private SharedAppenders() {}

  /** Does not wait for the network. */
  public static Loan borrow(KafkaConnection connection, String name, String id) {
    Topic topic = new Topic(connection, name, id);
    synchronized (OPEN) {
      Shared shared =
          OPEN.computeIfAbsent(
              topic,
              first -> new Shared(new RequestAppender(connection, name, id), new HashSet<>()));
      Loan loan = new Loan(topic, shared);
      shared.loans.add(loan);
      return loan;
    }
  }
}
