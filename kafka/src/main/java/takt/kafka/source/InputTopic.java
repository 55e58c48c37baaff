package takt.kafka.source;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.kafka.Topics;

/**
 * One process's connections to a job's topic. They outlast the readers, so that a recovery does not
 * wait for new ones. Thread-safe.
 */
final class InputTopic implements Closeable {
  /**
   * A consumer, and whether it may have moved on to another topic of the same name. It fetches by
   * the topic's id, and can learn a new one only with new metadata.
   */
  static final class Link extends ByteArrayDeserializer implements ClusterResourceListener {
    final Consumer<byte[], byte[]> consumer;
    volatile boolean unverified;

    private Link(PinnedTopic pinned) throws IOException {
      consumer = pinned.connection().consumer(this);
    }

    @Override
    public void onUpdate(ClusterResource cluster) {
      unverified = true;
    }

    void discard() {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  final PinnedTopic pinned;
  private final Deque<Link> idle = new ArrayDeque<>();
  private @Nullable Topics topics;
  private boolean closed;

  InputTopic(PinnedTopic pinned) {
    this.pinned = pinned;
  }

  synchronized Topics topics() throws IOException {
    if (closed) {
      throw new IOException("the source " + pinned + " is closed");
    }
    if (topics == null) {
      topics = new Topics(pinned.connection());
    }
    return topics;
  }

  Link borrow() throws IOException {
    synchronized (this) {
      if (!idle.isEmpty()) {
        return idle.pop();
      }
    }
    return new Link(pinned);
  }

  void giveBack(Link link) {
    link.consumer.unsubscribe();
    synchronized (this) {
      if (!closed) {
        idle.push(link);
        return;
      }
    }
    link.discard();
  }

  /** Makes sure that the topic is still the one that was pinned, and counts its partitions. */
  int verify() throws IOException {
    TopicDescription found = topics().describe(pinned.topic()).orElse(null);
    if (found == null) {
      new SecondOpinion(topics()).confirmMissing(pinned.topic());
      throw new InputLostException("the job's input, " + pinned + ", has been deleted");
    }
    if (!found.topicId().toString().equals(pinned.topicId())) {
      throw new InputLostException(
          ("the job's input, %s, has been deleted and made anew (its id was %s, and is now %s);"
                  + " submit a new job to read the new topic")
              .formatted(pinned, pinned.topicId(), found.topicId()));
    }
    return found.partitions().size();
  }

  /** Makes sure that all which a link has fetched so far came from the pinned topic. */
  void verify(Link link) throws IOException {
    if (link.unverified) {
      verify();
      link.unverified = false;
    }
  }

  /** Finds out which records are gone. Throws an ordinary error if it may be that none are. */
  InputLostException explain(OffsetOutOfRangeException gone) throws IOException {
    int partitions = verify();
    var wanted = gone.offsetOutOfRangePartitions().entrySet().iterator().next();
    int partition = wanted.getKey().partition();
    long first =
        topics().offsets(pinned.topic(), partitions, OffsetSpec.earliest()).get(partition).offset();
    // A truncation is shown by leader epochs, which a stale leader would not know.
    if (wanted.getValue() >= first && !(gone instanceof LogTruncationException)) {
      new SecondOpinion(topics()).confirmEndsBefore(wanted.getKey(), wanted.getValue());
    }
    String place = "partition " + partition + " of " + pinned;
    return new InputLostException(
        wanted.getValue() < first
            ? "offsets %d to %d of %s were trimmed while the job still needed them"
                .formatted(wanted.getValue(), first - 1, place)
            : "the job has read %s up to offset %d, but the brokers have since lost records of it"
                .formatted(place, wanted.getValue()));
  }

  @Override
  public synchronized void close() {
    closed = true;
    idle.forEach(Link::discard);
    idle.clear();
    if (topics != null) {
      topics.close();
    }
  }
}
