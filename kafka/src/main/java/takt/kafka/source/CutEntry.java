package takt.kafka.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import takt.api.connector.InputLostException;
import takt.kafka.Wire;

/**
 * A record of a topic of cuts. Each repeats the origin, so that it lasts as long as any cut does.
 */
record CutEntry(Seal seal, Origin origin) {
  /** "cut", and then the version. */
  private static final int MAGIC = 0x63757400;

  private static final int VERSION = 1;
  private static final int SIZE_BYTES = 36;

  /** What a submit writes. It decides no cut, since every reader is past it. */
  static CutEntry offering(Origin origin) {
    return new CutEntry(new Seal(-1, -1), origin);
  }

  boolean isOffer() {
    return seal.offset() < 0;
  }

  /** Passes over records that something else wrote. */
  static List<CutEntry> readAll(List<Message> messages) throws IOException {
    List<CutEntry> entries = new ArrayList<>(messages.size());
    for (Message message : messages) {
      ByteBuffer in = ByteBuffer.wrap(message.bytes(), message.start(), message.length());
      int version = message.length() < SIZE_BYTES ? -1 : in.getInt() - MAGIC;
      if (version == VERSION) {
        Seal seal = new Seal(in.getLong(), in.getLong());
        entries.add(new CutEntry(seal, new Origin(in.getLong(), in.getLong())));
      } else if (version > VERSION && version < ' ') {
        throw new InputLostException(
            "the input's cuts are stored in version %d, and this Takt reads version %d: upgrade Takt"
                .formatted(version, VERSION));
      }
    }
    return entries;
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(SIZE_BYTES)
        .putInt(MAGIC + VERSION)
        .putLong(seal.offset())
        .putLong(seal.timeMs())
        .putLong(origin.openMs())
        .putLong(origin.firstSubmitMs())
        .array();
  }

  /**
   * A request that appends an entry to each of some partitions. An entry that is written twice does
   * no harm, so it needs no producer id. Its timestamp is never below its seal's time, which is
   * what lets a reader find its first seal by timestamp.
   */
  static ProduceRequest.Builder append(Wire wire, Map<Integer, CutEntry> entries, long nowMs) {
    Uuid id = wire.topicId();
    var topic = new ProduceRequestData.TopicProduceData().setName(wire.topic()).setTopicId(id);
    entries.forEach(
        (partition, entry) -> {
          long stampMs = Math.max(nowMs, entry.seal().timeMs());
          var record = new SimpleRecord(stampMs, entry.toBytes());
          topic
              .partitionData()
              .add(
                  new ProduceRequestData.PartitionProduceData()
                      .setIndex(partition)
                      .setRecords(MemoryRecords.withRecords(Compression.NONE, record)));
        });
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(wire.timeoutMs());
    request.topicData().add(topic);
    return ProduceRequest.builder(request);
  }
}
