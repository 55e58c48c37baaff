package takt.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the id of a broker's cluster, which stays what it was at the founding.
 *
 * <p>The options give the id that a cluster would get if it were founded now. It differs from the
 * folder's after a change of the secret, and once brokers have been added to one or two. It also
 * differs if the folder is another cluster's. So the folder's id then counts only if the other
 * brokers have it too. An empty folder takes theirs, and a cluster is founded only if every broker
 * has said that it has none.
 */
final class ClusterIdChoice {
  /** An operator's word that a folder is this broker's, though it seems to be another's. */
  static final String ADOPT = "adopt";

  private final BrokerOptions options;
  private final LogFolder folder;
  private final FolderIdentity identity;
  private final FolderIdentity.Found found;
  private final Path adopt;

  /** Throws if the folder alone shows that it is not this broker's. */
  ClusterIdChoice(BrokerOptions options, LogFolder folder) throws IOException {
    this.options = options;
    this.folder = folder;
    identity = new FolderIdentity(options, folder);
    found = identity.read();
    adopt = folder.root().resolveSibling(ADOPT);
    int listed = options.ensemble().members().size();
    if (!found.clusterId().isEmpty() && Ensemble.votersOf(found.clusterId()) > listed) {
      throw new IOException(
          ("%s belongs to the Kafka cluster %s, which has at least %d brokers, but --brokers"
                  + " lists %d. List them all")
              .formatted(folder, found.clusterId(), Ensemble.votersOf(found.clusterId()), listed));
    }
  }

  /** What the others are told until the choice is made. */
  BrokerStatus standing() {
    return new BrokerStatus(options.index(), found.clusterId(), false);
  }

  /**
   * Returns the options with the cluster's id, which the folder then has too.
   *
   * @throws IOException with the reason if it is not known yet
   * @throws IllegalArgumentException if the folder is another cluster's
   */
  BrokerOptions attempt() throws IOException {
    String chosen = options.derivedId().isEmpty() ? options.ensemble().clusterId() : choose();
    BrokerOptions settled = options.withClusterId(chosen);
    new FolderIdentity(settled, folder).establish();
    Files.deleteIfExists(adopt);
    return settled;
  }

  private String choose() throws IOException {
    String own = found.clusterId();
    if (found.confirmed()) {
      return own;
    }
    List<PeerBroker> silent = new ArrayList<>();
    Map<Integer, String> held = new TreeMap<>(Map.of(options.index(), own));
    Set<String> settled = new TreeSet<>();
    for (PeerBroker peer : PeerBroker.of(options)) {
      Optional<BrokerStatus> answer = peer.standing();
      answer.ifPresentOrElse(it -> held.put(it.index(), it.clusterId()), () -> silent.add(peer));
      answer.filter(BrokerStatus::settled).ifPresent(it -> settled.add(it.clusterId()));
    }
    if (own.isEmpty() ? settled.size() == 1 : settled.contains(own)) {
      return own.isEmpty() ? settled.iterator().next() : own;
    }
    if (!own.isEmpty()) {
      if (!settled.isEmpty()) {
        throw new IllegalArgumentException(identity.isForeign(own, String.join(" or ", settled)));
      }
      if (Files.notExists(adopt)) {
        requireNoOtherHasServed();
        requireSameSecretOrAddress();
      }
    }
    options.requireOrGoWithout(silent, "which may know this cluster's id");
    held.values().removeIf(String::isEmpty);
    if (!held.values().stream().allMatch(own::equals)) {
      throw new IOException(
          ("the brokers have yet to agree on their Kafka cluster. By index, their folders belong to"
                  + " %s. If these differ, check each one's --dir")
              .formatted(held));
    }
    return own.isEmpty() ? options.ensemble().clusterId() : own;
  }

  /** After a change of the secret, the cluster's folder names no id, or still the same. */
  private void requireNoOtherHasServed() throws IOException {
    String served = new FoundingNote(options).clusterId().orElse(found.clusterId());
    if (!served.equals(found.clusterId())) {
      throw new IllegalArgumentException(
          "%s. If it is the right folder after all: touch %s"
              .formatted(identity.isForeign(found.clusterId(), served), adopt));
    }
  }

  /** A change of the secret leaves the broker where it was. */
  private void requireSameSecretOrAddress() throws IOException {
    String derived = options.ensemble().clusterId();
    if (Ensemble.haveOneOrigin(found.clusterId(), derived)) {
      return;
    }
    String now = options.self().clientAddress();
    String last = folder.metadata().partitions().address(options.index()).orElse(now);
    if (!last.equals(now)) {
      throw new IllegalArgumentException(
          ("%s belongs to the Kafka cluster %s, which had another secret, and this broker at %s."
                  + " Check --dir and --cluster. If the secret and the address have both been"
                  + " changed, keep the folder and say so: touch %s")
              .formatted(folder, found.clusterId(), last, adopt));
    }
  }
}
