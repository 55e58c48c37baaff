package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import takt.connectors.Pins;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/**
 * Where a page of {@link EarlierJob}s lies that a job's record has no room for. It is in a topic of
 * the sink's own, and names the page before it. Kafka may lose it with the rows that it guards, but
 * that shows, since this is in the record. Its methods block.
 *
 * @param offsets of the records that have its bytes
 * @param checksum the CRC-32C of those bytes
 * @param topics the identity of each topic that this page or an earlier one is about
 */
record EarlierPage(List<Long> offsets, long checksum, Map<String, Long> topics) {
  private static final int VERSION = 1;

  /** A record this small passes a low quota too. */
  private static final int RECORD_BYTES = 64 << 10;

  /** A page's bytes. Its jobs are the newest first. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Content(List<EarlierJob> jobs, @Nullable EarlierPage before) {}

  static EarlierPage write(Topics topics, String topic, Content content) throws IOException {
    SinkClaims.prepare(topics, topic);
    byte[] bytes = Pins.write(VERSION, content).getBytes(UTF_8);
    int step = Math.min(RECORD_BYTES, Topics.maxRecordBytes(topics.maxBatchBytes(topic)));
    KafkaConnection connection = topics.connection();
    List<Long> offsets = new ArrayList<>();
    try (TopicLink link = new TopicLink(connection, topic, 1)) {
      SinkPartition pages = new SinkPartition(link, topic, 0);
      for (int at = 0; at < bytes.length; at += step) {
        byte[] part = Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + step));
        offsets.add(connection.await("write " + pages, Tries.of(() -> pages.append(null, part))));
      }
    }
    Map<String, Long> identities = new TreeMap<>();
    for (EarlierJob job : content.jobs()) {
      job.topics().forEach((name, tips) -> identities.putIfAbsent(name, tips.identity()));
    }
    if (content.before() != null) {
      content.before().topics().forEach(identities::putIfAbsent);
    }
    return new EarlierPage(offsets, checksumOf(bytes), identities);
  }

  /** A topic that was made anew has none of these jobs' rows. */
  boolean isAbout(String topic, long identity) {
    return Long.valueOf(identity).equals(topics.get(topic))
        || topics.containsKey(EarlierJob.keyOf(topic, identity));
  }

  /** Empty if the page is lost. */
  Optional<Content> read(KafkaConnection connection, String topic) throws IOException {
    try (Topics known = new Topics(connection)) {
      if (known.describe(topic).isEmpty()) {
        return Optional.empty();
      }
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TopicLink link = new TopicLink(connection, topic, 1)) {
      SinkPartition pages = new SinkPartition(link, topic, 0);
      for (long offset : offsets) {
        bytes.writeBytes(connection.await("read " + pages, Tries.of(() -> valueAt(pages, offset))));
      }
    }
    return checksumOf(bytes.toByteArray()) == checksum
        ? Optional.of(Pins.read(bytes.toString(UTF_8), VERSION, Content.class))
        : Optional.empty();
  }

  /** Has no bytes if there is no such record. */
  private static CompletableFuture<byte[]> valueAt(SinkPartition pages, long offset) {
    AtomicReference<byte[]> value = new AtomicReference<>(new byte[0]);
    return pages
        .extent()
        .thenCompose(
            extent ->
                pages.scan(
                    extent,
                    Math.max(offset, extent.start()),
                    Math.min(offset + 1, extent.end()),
                    batch ->
                        batch.forEach(
                            record -> {
                              if (record.offset() == offset && record.hasValue()) {
                                value.set(Utils.toArray(record.value()));
                              }
                            })))
        .thenApply(done -> value.get());
  }

  private static long checksumOf(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return crc.getValue();
  }
}
