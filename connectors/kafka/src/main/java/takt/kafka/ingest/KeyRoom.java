package takt.kafka.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;

/**
 * Keeps room for a topic's keys, in their {@link ClaimTopic} and on this node's disk, and says when
 * there is none for new ones. One thread provides, and any may ask.
 */
final class KeyRoom {
  private static final Logger LOG = LoggerFactory.getLogger(KeyRoom.class);
  private static final String KEPT_BYTES = "retention.bytes";
  private static final String KEPT_MS = "retention.ms";
  private static final String UNLIMITED = "-1";
  private static final ConfigEntry SEGMENTS = new ConfigEntry("segment.bytes", "" + (64 << 20));

  /** The topic keeps one or two of these beyond what is remembered: 7 minutes of keys at least. */
  static final long STEP_BYTES = 256_000_000;

  /** For the requests that are under way. */
  private static final long SPARE_BYTES = 16 << 20;

  /** The most that the index needs while it merges its files. */
  private static final long MERGE_BYTES = 512 << 20;

  private static final Duration LOOK_EVERY = Duration.ofSeconds(30);

  private final KafkaConnection connection;
  private final String topic;
  private final Path folder;
  private Deadline nextLook = Deadline.after(Duration.ZERO);
  private boolean hasWarned;
  private volatile long keptBytes = Long.MAX_VALUE;
  private volatile long freeBytes = Long.MAX_VALUE;

  KeyRoom(KafkaConnection connection, String topic, Path folder) {
    this.connection = connection;
    this.topic = topic;
    this.folder = folder;
  }

  /** Why no new key can be taken, if so many bytes of the log are remembered. */
  Optional<String> lack(long rememberedBytes) {
    if (rememberedBytes > keptBytes - SPARE_BYTES) {
      return Optional.of(
          "topic '%s' has no room for more idempotency keys; raise its %s from %d"
              .formatted(topic, KEPT_BYTES, keptBytes));
    }
    return freeBytes < SPARE_BYTES + Math.min(MERGE_BYTES, 2 * rememberedBytes)
        ? Optional.of("the disk of " + folder + " has no room for more idempotency keys")
        : Optional.empty();
  }

  /** Measures the room, and now and then asks the brokers for more. Blocks. */
  void provide(long rememberedBytes) throws IOException {
    freeBytes = Files.createDirectories(folder).toFile().getUsableSpace();
    if (nextLook.hasPassed()) {
      nextLook = Deadline.after(LOOK_EVERY);
      try (Topics topics = new Topics(connection)) {
        growTopic(topics, (rememberedBytes / STEP_BYTES + 2) * STEP_BYTES);
      }
      IndexFolders.deleteUnused();
    }
  }

  /**
   * A broker with a wrong clock would delete by age too soon, so only the topic's size counts. That
   * is never lowered, since this process may have been frozen while the keys grew.
   */
  private void growTopic(Topics topics, long wantedBytes) throws IOException {
    Map<String, String> now = topics.settings(topic);
    long limitBytes = Long.parseLong(now.getOrDefault(KEPT_BYTES, UNLIMITED));
    keptBytes = limitBytes < 0 ? Long.MAX_VALUE : limitBytes;
    // A new topic has no limit yet. One that an operator has lifted stays so.
    boolean isNew = limitBytes < 0 && !SEGMENTS.value().equals(now.get(SEGMENTS.name()));
    if (!isNew && keptBytes >= wantedBytes && UNLIMITED.equals(now.get(KEPT_MS))) {
      return;
    }
    long newBytes = Math.max(limitBytes, wantedBytes);
    try {
      ClaimTopic.set(
          topics,
          topic,
          List.of(
              SEGMENTS,
              new ConfigEntry(KEPT_MS, UNLIMITED),
              new ConfigEntry(KEPT_BYTES, "" + newBytes)));
      keptBytes = newBytes;
    } catch (IOException e) {
      if (!hasWarned) {
        LOG.warn(
            "Takt cannot bound {}, which keeps what its own settings say: {}",
            topic,
            e.getMessage());
      }
      hasWarned = true;
    }
  }
}
