package takt.kafka.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;

/**
 * Cuts a lane's partitions. A {@link Fetcher} fills their queues, and where a batch waits for a
 * quiet partition, a timer asks the brokers for its end. This object's lock guards the queues.
 */
final class KafkaReader implements SourceReader, Fetcher.Queues {
  /** How much all queues together fetch beyond the next batch. */
  private static final long PREFETCH_BYTES = 16 << 20;

  private static final int ASK_TIMEOUT_MS = 1_000;
  private static final long ASK_AGAIN_MS = 20;

  private final InputTopic topic;
  private final ReaderContext context;
  private final ScheduledExecutorService timer;
  private final Map<TopicPartition, PartitionQueue> queues = new LinkedHashMap<>();
  private final long shareBytes;
  private final Replayer replayer;
  private @Nullable Fetcher fetcher;

  /** The batch that is cut next, and whether the engine waits to hear that it is ready. */
  private long next;

  private boolean awaited;
  private boolean asking;
  private @Nullable Future<?> nextAsk;
  private @Nullable IOException failure;
  private boolean closed;

  private KafkaReader(
      InputTopic topic,
      CutRules rules,
      List<Position> from,
      ReaderContext context,
      ScheduledExecutorService timer) {
    this.topic = topic;
    this.context = context;
    this.timer = timer;
    for (Position at : from) {
      queues.put(partition(at), new PartitionQueue(at, rules));
    }
    shareBytes = PREFETCH_BYTES / Math.max(1, from.size());
    replayer = new Replayer(topic);
  }

  static KafkaReader open(
      InputTopic topic,
      CutRules rules,
      List<Position> from,
      ReaderContext context,
      ScheduledExecutorService timer) {
    KafkaReader reader = new KafkaReader(topic, rules, from, context, timer);
    if (!from.isEmpty()) {
      reader.fetcher = Fetcher.start(topic, from, reader);
    }
    return reader;
  }

  @Override
  public synchronized boolean ready(long batch) {
    moveOnTo(batch);
    awaited = !isReady();
    askForEndsIfDue(0);
    return !awaited;
  }

  @Override
  public Cut read(long batch, Position from, RecordSink into) throws IOException {
    replayer.close();
    PartitionQueue.Taken taken;
    synchronized (this) {
      if (failure != null) {
        throw failure;
      }
      PartitionQueue queue = queues.get(partition(from));
      if (queue == null) {
        throw new IllegalStateException("this reader does not have partition " + from.partition());
      }
      taken = queue.cut(batch, from);
      moveOnTo(batch + 1);
    }
    taken.slices().forEach(slice -> slice.handTo(into));
    return taken.cut();
  }

  @Override
  public void reread(Position from, Position to, RecordSink into) throws IOException {
    replayer.read(partition(from), from.offset(), to.offset(), into);
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    replayer.close();
    if (fetcher != null) {
      fetcher.stop();
    }
  }

  @Override
  public synchronized List<TopicPartition> awaitRoom() throws InterruptedException {
    List<TopicPartition> open = new ArrayList<>();
    while (!closed) {
      queues.forEach(
          (partition, queue) -> {
            if (!queue.isFull(next, shareBytes)) {
              open.add(partition);
            }
          });
      if (!open.isEmpty()) {
        break;
      }
      wait();
    }
    return open;
  }

  @Override
  public void add(ConsumerRecords<byte[], byte[]> records) {
    long nowMs = context.clockMs().getAsLong();
    change(
        () ->
            queues.forEach(
                (partition, queue) -> {
                  var end = records.nextOffsets().get(partition);
                  if (end != null) {
                    queue.add(records.records(partition), end.offset(), nowMs);
                  }
                }));
  }

  @Override
  public void fail(IOException cause) {
    change(() -> failure = cause);
  }

  private void moveOnTo(long batch) {
    next = Math.max(next, batch);
    notifyAll();
  }

  private boolean isReady() {
    return failure != null || queues.values().stream().allMatch(queue -> queue.canCut(next));
  }

  /** Changes the queues, and wakes the engine outside the lock if that has ended its wait. */
  private void change(Runnable update) {
    boolean wake;
    synchronized (this) {
      update.run();
      wake = awaited && isReady();
      awaited &= !wake;
      if (wake && nextAsk != null && nextAsk.cancel(false)) {
        nextAsk = null;
      }
      askForEndsIfDue(0);
    }
    if (wake) {
      context.wake().run();
    }
  }

  /** Sets the timer for when the last partition that the batch waits for may count as quiet. */
  private void askForEndsIfDue(long leastDelayMs) {
    if (!awaited || closed || asking || nextAsk != null) {
      return;
    }
    long dueMs = Long.MIN_VALUE;
    for (PartitionQueue queue : queues.values()) {
      if (needsEnd(queue)) {
        dueMs = Math.max(dueMs, queue.quietFromMs(next));
      }
    }
    if (dueMs != Long.MIN_VALUE) {
      long delayMs = Math.max(leastDelayMs, dueMs - context.clockMs().getAsLong());
      try {
        nextAsk = timer.schedule(this::askForEnds, delayMs, TimeUnit.MILLISECONDS);
      } catch (RejectedExecutionException sourceClosed) {
        closed = true;
      }
    }
  }

  private boolean needsEnd(PartitionQueue queue) {
    return !queue.canCut(next) && !queue.isBehindEnd();
  }

  private void askForEnds() {
    Map<TopicPartition, OffsetSpec> wanted = new HashMap<>();
    synchronized (this) {
      nextAsk = null;
      queues.forEach(
          (partition, queue) -> {
            if (needsEnd(queue)) {
              wanted.put(partition, OffsetSpec.latest());
            }
          });
      if (asking || wanted.isEmpty()) {
        return;
      }
      asking = true;
    }
    long askedAtMs = context.clockMs().getAsLong();
    var options = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED).timeoutMs(ASK_TIMEOUT_MS);
    try {
      var unused =
          topic
              .topics()
              .admin()
              .listOffsets(wanted, options)
              .all()
              .whenComplete((ends, error) -> change(() -> heard(ends, askedAtMs)));
    } catch (IOException e) {
      fail(e);
    }
  }

  /** A partition out of reach holds the batch back, since closing it would make records late. */
  private void heard(@Nullable Map<TopicPartition, ListOffsetsResultInfo> ends, long askedAtMs) {
    asking = false;
    if (ends == null) {
      askForEndsIfDue(ASK_AGAIN_MS);
      return;
    }
    queues.forEach(
        (partition, queue) -> {
          ListOffsetsResultInfo end = ends.get(partition);
          if (end != null) {
            queue.endedAt(end.offset(), askedAtMs);
          }
        });
  }

  private TopicPartition partition(Position at) {
    return new TopicPartition(topic.pinned.topic(), at.partition());
  }
}
