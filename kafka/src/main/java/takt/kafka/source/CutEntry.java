package takt.kafka.source;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.kafka.Wire;

/**
 * A record of a topic of cuts: the seals that one process proposes for the partitions of one log.
 *
 * @param origin repeated in each entry, so that it lasts as long as any cut does
 * @param logs how many partitions the topic of cuts has
 * @param partitions how many of the input's partitions the writer's job reads
 * @param seals by the input's partition
 * @param latestMs the highest time of those seals
 */
record CutEntry(Origin origin, int logs, int partitions, Map<Integer, Seal> seals, long latestMs) {
  /** "cut", and then the version. */
  private static final int MAGIC = 0x63757400;

  private static final int VERSION = 1;
  private static final int MAX_HEAD_BYTES = 30;
  private static final int MAX_SEAL_BYTES = 25;

  /** A shorter entry gains nothing from compression. */
  private static final int COMPRESS_FROM_BYTES = 100;

  CutEntry(Origin origin, int logs, int partitions, Map<Integer, Seal> seals) {
    this(
        origin,
        logs,
        partitions,
        seals,
        seals.values().stream().mapToLong(Seal::timeMs).max().orElse(-1));
  }

  /** What a submit writes. It decides no cut. */
  static CutEntry offering(Origin origin) {
    return new CutEntry(origin, 0, 0, Map.of());
  }

  boolean isOffer() {
    return seals.isEmpty();
  }

  /**
   * What this says of a partition of its log. The writer's job cuts its batches without the
   * partitions that it does not know yet, so those are sealed where they stand.
   */
  @Nullable Seal sealOf(int partition) {
    Seal seal = seals.get(partition);
    return (seal == null && partition >= partitions && !isOffer()) ? new Seal(0, latestMs) : seal;
  }

  /** Passes over records that something else wrote. */
  static List<CutEntry> readAll(List<Message> messages) throws IOException {
    List<CutEntry> entries = new ArrayList<>(messages.size());
    for (Message message : messages) {
      CutEntry entry = read(ByteBuffer.wrap(message.bytes(), message.start(), message.length()));
      if (entry != null) {
        entries.add(entry);
      }
    }
    return entries;
  }

  private static @Nullable CutEntry read(ByteBuffer in) throws InputLostException {
    try {
      int version = in.getInt() - MAGIC;
      if (version > VERSION && version < ' ') {
        throw new InputLostException(
            "the input's cuts are stored in version %d, and this Takt reads version %d: upgrade Takt"
                .formatted(version, VERSION));
      }
      return version == VERSION ? readBody(in) : null;
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      return null;
    }
  }

  private static CutEntry readBody(ByteBuffer in) {
    Origin origin = new Origin(in.getLong(), in.getLong());
    int logs = ByteUtils.readVarint(in);
    int partitions = ByteUtils.readVarint(in);
    Map<Integer, Seal> seals = new HashMap<>();
    int partition = 0;
    long timeMs = 0;
    while (in.hasRemaining()) {
      partition += ByteUtils.readVarint(in);
      long offset = ByteUtils.readVarlong(in);
      timeMs += ByteUtils.readVarlong(in);
      seals.put(partition, new Seal(offset, timeMs));
    }
    return new CutEntry(origin, logs, partitions, seals);
  }

  byte[] toBytes() {
    ByteBuffer out = ByteBuffer.allocate(MAX_HEAD_BYTES + MAX_SEAL_BYTES * seals.size());
    out.putInt(MAGIC + VERSION).putLong(origin.openMs()).putLong(origin.firstSubmitMs());
    ByteUtils.writeVarint(logs, out);
    ByteUtils.writeVarint(partitions, out);
    int partition = 0;
    long timeMs = 0;
    for (var each : new TreeMap<>(seals).entrySet()) {
      ByteUtils.writeVarint(each.getKey() - partition, out);
      ByteUtils.writeVarlong(each.getValue().offset(), out);
      ByteUtils.writeVarlong(each.getValue().timeMs() - timeMs, out);
      partition = each.getKey();
      timeMs = each.getValue().timeMs();
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  /**
   * A request that appends an entry to each of some logs. An entry that is written twice does no
   * harm, so it needs no producer id. Its timestamp is never below its seals' times, which is what
   * lets a reader find its first seal by timestamp.
   */
  static ProduceRequest.Builder append(Wire wire, Map<Integer, CutEntry> entries, long nowMs) {
    Uuid id = wire.topicId();
    var topic = new ProduceRequestData.TopicProduceData().setName(wire.topic()).setTopicId(id);
    entries.forEach(
        (log, entry) -> {
          byte[] bytes = entry.toBytes();
          var record = new SimpleRecord(Math.max(nowMs, entry.latestMs()), bytes);
          Compression compression =
              bytes.length < COMPRESS_FROM_BYTES ? Compression.NONE : Compression.gzip().build();
          topic
              .partitionData()
              .add(
                  new ProduceRequestData.PartitionProduceData()
                      .setIndex(log)
                      .setRecords(MemoryRecords.withRecords(compression, record)));
        });
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(wire.timeoutMs());
    request.topicData().add(topic);
    return ProduceRequest.builder(request);
  }
}
