package takt.kafka.source.restore;

import java.io.IOException;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import takt.kafka.KafkaFailure;
import takt.kafka.Topics;
import takt.kafka.source.InputTopic;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.TopicRecord;

/** What a range of one partition shows of transactions. A mirror's records show none of it. */
final class TransactionSigns implements Cursor.BatchWatcher {
  private boolean hasAny;
  private @Nullable TopicRecord aborted;

  /** Whether the brokers remember a producer that has used transactions on a topic. Blocks. */
  static boolean areOnBrokers(InputTopic topic, int partitions) throws IOException {
    var all = Topics.partitions(topic.pinned.topic(), partitions);
    try {
      return topic
          .topics()
          .tryingOnce()
          .askAnyBroker("list the producers", any -> any.describeProducers(all).all())
          .values()
          .stream()
          .flatMap(partition -> partition.activeProducers().stream())
          .anyMatch(
              its ->
                  its.coordinatorEpoch().isPresent()
                      || its.currentTransactionStartOffset().isPresent());
    } catch (KafkaFailure notEveryBrokerTells) {
      return false;
    }
  }

  @Override
  public void saw(RecordBatch batch, boolean isCommittedData) {
    hasAny |= batch.isTransactional();
    if (!isCommittedData && !batch.isControlBatch()) {
      try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
        aborted = records.hasNext() ? copyOf(records.next()) : aborted;
      }
    }
  }

  boolean hasAny() {
    return hasAny;
  }

  /** One record that a transaction has aborted, if there is any. */
  @Nullable TopicRecord aborted() {
    return aborted;
  }

  private static TopicRecord copyOf(Record record) {
    byte[] value = record.hasValue() ? Utils.toArray(record.value()) : new byte[0];
    return new TopicRecord(record.offset(), record.timestamp(), value, 0, value.length);
  }
}
