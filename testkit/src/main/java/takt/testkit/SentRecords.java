package takt.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import takt.api.Message;
import takt.api.RejectedException;
import takt.api.connector.Decoder;
import takt.api.connector.Metadata;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.runtime.LocalRun;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Words;
import takt.runtime.input.PartitionSet;

/**
 * One source's input of the next batch. A record's bytes are its JSON, which is what {@code
 * rejects} shows. It is decoded from a copy that is kept beside them, since JSON cannot hold every
 * double.
 */
final class SentRecords implements Source, LocalRun.Input {
  private static final int MAX_PARTITIONS = PartitionSet.STRIDE;

  @SuppressWarnings("ArrayRecordComponent")
  private record Sent(Metadata metadata, byte[] json) {}

  private static final class Partition {
    final List<Sent> records = new ArrayList<>();
    long firstOffset;
  }

  private final Class<?> type;
  private final Codec codec;
  private final List<Partition> partitions = new ArrayList<>();
  private final IdentityHashMap<byte[], Words> copies = new IdentityHashMap<>();

  SentRecords(Class<?> type) {
    this.type = type;
    codec = new Codecs().of(type);
    partitions.add(new Partition());
  }

  Class<?> type() {
    return type;
  }

  /** Gives the source all partitions up to this one. */
  void include(int partition) {
    if (partition < 0 || partition >= MAX_PARTITIONS) {
      throw new IllegalArgumentException(
          "There is no partition " + partition + "; give 0 to " + (MAX_PARTITIONS - 1));
    }
    while (partitions.size() <= partition) {
      partitions.add(new Partition());
    }
  }

  /** Takes a record of the source's type, or a {@link Message} with one. */
  void add(int partition, Object sent) {
    Message<?> message = sent instanceof Message<?> given ? given : new Message<>(null, sent);
    Object record = message.value();
    if (record != null && !type.isInstance(record)) {
      throw new IllegalArgumentException(
          "The source reads %s, not %s".formatted(type.getName(), record));
    }
    include(partition);
    var metadata =
        new Metadata(message.key(), message.headers(), message.timestampMs(), record == null);
    partitions
        .get(partition)
        .records
        .add(new Sent(metadata, record == null ? new byte[0] : keep(record)));
  }

  private byte[] keep(Object record) {
    Words copy = new Words();
    codec.write(record, copy);
    byte[] json = Trees.toJson(Trees.read(codec.type, copy)).getBytes(UTF_8);
    copies.put(json, copy);
    return json;
  }

  /** Moves on to the next batch. */
  void clear() {
    for (Partition partition : partitions) {
      partition.firstOffset += partition.records.size();
      partition.records.clear();
    }
    copies.clear();
  }

  @Override
  public void read(int partition, RecordSink into) {
    long offset = partitions.get(partition).firstOffset;
    for (Sent sent : partitions.get(partition).records) {
      into.accept(offset++, sent.metadata, sent.json, 0, sent.json.length);
    }
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> as) {
    return (bytes, start, length) -> {
      Words copy = copies.get(bytes);
      if (copy == null) {
        throw new RejectedException("the record has no value");
      }
      return as.cast(codec.read(new Words(copy.array, 0, copy.size)));
    };
  }

  @Override
  public int partitions() {
    return partitions.size();
  }

  @Override
  public boolean paced() {
    return false;
  }

  @Override
  public boolean hasArrivalTimes() {
    return true;
  }

  @Override
  public boolean bounded() {
    return true;
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext context) {
    throw new UnsupportedOperationException("A local run needs no reader");
  }
}
