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

  /** Brokers that have data serve without it, since they would found no cluster there either. */
  void write() {
    try {
      if (file.isPresent() && !clusterId().equals(Optional.of(clusterId))) {
        SmallFiles.sync(Files.writeString(file.get(), clusterId + "\n"));
        SmallFiles.sync(file.get().toAbsolutePath().resolveSibling(""));
      }
    } catch (IOException e) {
      if (find().isEmpty()) {
        LOG.warn(
            "The brokers cannot note that they have served. Make this file for them: {}",
            e.toString());
      }
    }
  }
}
