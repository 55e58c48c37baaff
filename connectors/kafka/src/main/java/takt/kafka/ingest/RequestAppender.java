package takt.kafka.ingest;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import takt.kafka.KafkaConnection;
import takt.kafka.TopicRisks;
import takt.kafka.Topics;

/**
 * Appends requests to a topic, each to one partition and in order. A call returns once its records
 * are durable. After a {@link NotStoredException} or a {@link KeyReusedException} it has stored
 * none, and after any other exception it may have stored some. Thread-safe.
 */
public final class RequestAppender implements Closeable {
  private interface Call<T> {
    T make() throws IOException;
  }

  private final KafkaConnection connection;
  private final String topic;
  private final String topicId;
  private final PieceSender sender;
  private final Object opening = new Object();
  private volatile int maxBatchBytes;
  private volatile int refusalsAtReading;
  private volatile @Nullable PlainAppends plain;
  private volatile @Nullable KeyedAppends keyed;
  private volatile @Nullable Uuid claimTopicId;
  private volatile boolean isPrepared;
  private int calls;
  private boolean closed;

  /** Does not wait for the network. */
  public RequestAppender(KafkaConnection connection, String topic, String topicId) {
    this.connection = connection;
    this.topic = topic;
    this.topicId = topicId;
    sender = new PieceSender(connection, topic, topicId);
  }

  /** Those of the topic that has an input's idempotency keys, if it exists. */
  public static Optional<TopicRisks> risksOfKeys(Topics topics, String topicId) throws IOException {
    TopicDescription keys = topics.describeAtOnce(ClaimTopic.nameFor(topicId)).orElse(null);
    return keys == null
        ? Optional.empty()
        : Optional.of(new TopicRisks(topics, keys).asKeys(ClaimAges.KEPT));
  }

  /** The largest record that the topic takes. It is read anew if the wanted size seems too much. */
  public int maxRecordBytes(int wantedBytes) throws IOException {
    return Topics.maxRecordBytes(maxBatchBytes(wantedBytes));
  }

  /** Waits out an outage, unless it has stored nothing yet. */
  public AppendedRecords append(List<byte[]> records, int partition) throws IOException {
    return whileOpen(() -> plain().append(records, partition));
  }

  /** Stores what earlier calls with this key, in any process, have not stored. */
  public AppendedRecords append(KeyedRequest request, int partition) throws IOException {
    return whileOpen(() -> keyed().append(request, partition));
  }

  /** Does what {@link #submit} would have to wait for, and brings {@link #hasSeen} up to date. */
  public void prepare() throws IOException {
    boolean unused = knows("");
    isPrepared = true;
  }

  /**
   * Whether the topic of keys seems deleted, so that it must be {@linkplain #prepare prepared}
   * again.
   */
  public boolean doubtsKeys() {
    KeyedAppends open = keyed;
    return open != null && open.doubtsKeys();
  }

  /** Whether a record of this size can be {@linkplain #submit submitted}, as far as is known. */
  public boolean isPreparedFor(int recordBytes) {
    return isPrepared && recordBytes <= Topics.maxRecordBytes(maxBatchBytes);
  }

  /**
   * Like {@link #append(KeyedRequest, int)}, but it does not wait once it is {@linkplain #prepare
   * prepared}. The request may go to another partition, so as to share an append with others.
   */
  public CompletableFuture<AppendedRecords> submit(KeyedRequest request, int partition) {
    KeyedAppends open = keyed;
    try {
      int unused = maxRecordBytes(0);
      return whileOpen(() -> (open != null ? open : keyed()).submit(request, partition));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Like {@link #knows}, but it does not wait, and so may miss a call. */
  public boolean hasSeen(String key) {
    KeyedAppends open = keyed;
    return open != null && open.hasSeen(key);
  }

  /** Like {@link #hasSeen}, but it fails rather than miss a call from before {@link #prepare}. */
  public boolean hasRead(String key) throws IOException {
    KeyedAppends open = keyed;
    if (open == null) {
      throw new NotStoredException("the idempotency keys are yet to be read");
    }
    return open.hasRead(key);
  }

  /** Whether a call with this key has been begun, in any process. */
  public boolean knows(String key) throws IOException {
    return whileOpen(() -> keyed().knows(key));
  }

  /** Lets the calls under way finish, since their callers could not tell what was stored. */
  @Override
  public synchronized void close() {
    closed = true;
    if (calls > 0) {
      return;
    }
    if (keyed != null) {
      keyed.close();
    } else {
      sender.close();
    }
  }

  private <T> T whileOpen(Call<T> call) throws IOException {
    synchronized (this) {
      if (closed) {
        throw new NotStoredException("this coordinator no longer takes input for the job");
      }
      calls++;
    }
    try {
      return call.make();
    } finally {
      synchronized (this) {
        calls--;
        if (closed) {
          close();
        }
      }
    }
  }

  private int maxBatchBytes(int wantedBytes) throws IOException {
    int refusals = sender.refusals();
    if (maxBatchBytes == 0
        || refusals != refusalsAtReading
        || wantedBytes > Topics.maxRecordBytes(maxBatchBytes)) {
      try (Topics topics = new Topics(connection)) {
        maxBatchBytes = topics.maxBatchBytes(topic);
        refusalsAtReading = refusals;
      } catch (IOException e) {
        throw new NotStoredException(String.valueOf(e.getMessage()));
      }
    }
    return maxBatchBytes;
  }

  private PlainAppends plain() throws IOException {
    int limitBytes = maxRecordBytes(0);
    synchronized (opening) {
      if (plain == null) {
        plain = new PlainAppends(sender, limitBytes);
      }
      return plain;
    }
  }

  private KeyedAppends keyed() throws IOException {
    int limitBytes = maxRecordBytes(0);
    KeyedAppends open = keyed;
    if (open != null && !open.doubtsKeys()) {
      return open;
    }
    Uuid found;
    try (Topics topics = new Topics(connection)) {
      found = KeysTrace.provide(topics, topicId);
    }
    synchronized (opening) {
      KeyedAppends old = keyed;
      Uuid before = claimTopicId;
      claimTopicId = found;
      if (old != null && found.equals(before)) {
        return old;
      } else if (old != null) {
        old.close();
      }
      ClaimLog log = new ClaimLog(connection, topicId, found);
      keyed = new KeyedAppends(log, sender, limitBytes);
      return keyed;
    }
  }
}
