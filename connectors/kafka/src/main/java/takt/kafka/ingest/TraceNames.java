package takt.kafka.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import takt.kafka.KafkaConnection;

/**
 * The topic that has a record with the name of each {@link KeysTrace} of an input. A list of topics
 * leaves out what the login may not see, and a trace's name cannot be worked out once the keys are
 * gone. This topic's name can, so a denial of either shows. Calls block.
 */
final class TraceNames implements Closeable {
  private static final int FETCH_WAIT_MS = 500;

  private final String name;
  private final PieceSender sender;

  TraceNames(KafkaConnection connection, String inputTopicId) {
    name = nameFor(inputTopicId);
    sender = new PieceSender(connection, name, Uuid.ZERO_UUID.toString());
  }

  /** It lacks the last dash of a trace's prefix, so no release takes it for one. */
  static String nameFor(String inputTopicId) {
    return "takt-keys-" + inputTopicId;
  }

  Set<String> read(Deadline deadline) throws IOException {
    Set<String> names = new TreeSet<>();
    long end = sender.end(0, deadline);
    for (long next = sender.start(0, deadline); next < end; ) {
      long from = next;
      try {
        for (var record : sender.fetch(0, from, FETCH_WAIT_MS, false, deadline).records()) {
          next = Math.max(next, record.offset() + 1);
          if (record.hasValue()) {
            names.add(UTF_8.decode(record.value()).toString());
          }
        }
      } catch (KafkaException e) {
        throw new IOException("cannot read topic '%s': %s".formatted(name, e.getMessage()), e);
      }
      if (next == from) {
        throw new IOException(
            "the brokers hold back offset %d of topic '%s'".formatted(from, name));
      }
    }
    return names;
  }

  /** Returns once it is durable. */
  void add(String trace, Deadline deadline) throws IOException {
    long unused = sender.write(0, List.of(trace.getBytes(UTF_8)), deadline);
  }

  @Override
  public void close() {
    sender.close();
  }
}
