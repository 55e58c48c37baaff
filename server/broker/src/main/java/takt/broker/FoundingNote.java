package takt.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file, outside the brokers' own folders, with the id under which they have served. Without it,
 * disks that are all emptied or not mounted look like a new cluster's.
 */
final class FoundingNote {
  private static final Logger LOG = LoggerFactory.getLogger(FoundingNote.class);

  private final Optional<Path> file;
  private final String clusterId;

  /** The first broker's address tells apart the Kafka clusters that share a folder. */
  FoundingNote(BrokerOptions options) {
    clusterId = options.ensemble().clusterId();
    String first = options.ensemble().members().get(0).clientAddress();
    file =
        options.clusterFolder().map(it -> it.resolve("served-" + first.replaceAll("[^\\w.]", "-")));
  }

  /** Whether a broker may serve, as far as the note goes. */
  boolean isInPlace() {
    return file.isEmpty() || find().isPresent();
  }

  /** Throws if a broker would start Kafka, and then have to turn its clients away. */
  void requireWritable() throws IOException {
    if (!isInPlace() && !canWriteBeside(file.orElseThrow())) {
      throw cannotWrite();
    }
  }

  private IOException cannotWrite() {
    return new IOException(
        ("%s is missing and cannot be written, so a loss of all disks would pass for a new cluster."
                + " Let this broker write there, or make that file for it")
            .formatted(file.orElseThrow()));
  }

  Optional<Path> find() {
    return file.filter(Files::exists);
  }

  /** Empty also if the file has none, as when an operator has made it. */
  Optional<String> clusterId() throws IOException {
    String text =
        file.isPresent() && Files.isReadable(file.get()) ? SmallFiles.text(file.get()) : "";
    return Optional.of(text.strip()).filter(Ensemble.CLUSTER_ID.asMatchPredicate());
  }

  /**
   * Why empty disks may be a loss. A missing note shows a new cluster only where one could have
   * been written.
   */
  Optional<String> doubtAboutFounding() {
    if (find().isPresent()) {
      return find()
          .map(
              "lacks all records of all topics, though %s shows that these brokers have served"
                  ::formatted);
    }
    return file.filter(it -> !canWriteBeside(it))
        .map(
            ("may lack all records of all topics: %s would show whether these brokers have served, but cannot be written."
                    + " If the cluster is new, let them write there")
                ::formatted);
  }

  /** Permissions do not tell of a full disk. */
  private boolean canWriteBeside(Path note) {
    try {
      Path trial = Files.createTempFile(note.toAbsolutePath().resolveSibling(""), ".trial", "");
      try {
        Files.writeString(trial, clusterId);
      } finally {
        Files.delete(trial);
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Must come after the founding, or a crash in between would look like a loss. */
  void write() throws IOException {
    try {
      if (file.isPresent() && !clusterId().equals(Optional.of(clusterId))) {
        SmallFiles.sync(Files.writeString(file.get(), clusterId + "\n"));
        SmallFiles.sync(file.get().toAbsolutePath().resolveSibling(""));
      }
    } catch (IOException e) {
      if (find().isEmpty()) {
        LOG.debug("Could not write {}", file, e);
        throw cannotWrite();
      }
    }
  }
}
