package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What one broker is started with.
 *
 * @param dir holds all that the broker stores
 * @param tls needed unless every member is on loopback
 * @param withoutMissing whether to start although members that may hold newer data do not answer;
 *     for an operator who knows that they are gone for good
 * @param derivedId if the ensemble's id is stored nowhere but with the brokers: the one that
 *     follows from the secret and the list. It gives way to theirs; see {@link ClusterIdChoice}
 * @param clusterFolder lies on another disk than {@code dir}, at best; see {@link FoundingNote}
 */
public record BrokerOptions(
    Path dir,
    int index,
    Ensemble ensemble,
    Optional<BrokerTls> tls,
    boolean withoutMissing,
    Optional<String> derivedId,
    Optional<Path> clusterFolder) {
  public BrokerOptions {
    if (index < 0 || index >= ensemble.members().size()) {
      throw new IllegalArgumentException(
          "the broker's index is %d, but must be 0 to %d"
              .formatted(index, ensemble.members().size() - 1));
    }
  }

  /** For an ensemble whose id is certain. */
  public BrokerOptions(
      Path dir, int index, Ensemble ensemble, Optional<BrokerTls> tls, boolean withoutMissing) {
    this(dir, index, ensemble, tls, withoutMissing, Optional.empty(), Optional.empty());
  }

  BrokerOptions withClusterId(String clusterId) {
    Ensemble same = new Ensemble(clusterId, ensemble.members());
    return new BrokerOptions(dir, index, same, tls, withoutMissing, derivedId, clusterFolder);
  }

  /** These options, with the ensemble's id taken as one that follows from the secret. */
  public BrokerOptions withDerivedId() {
    return new BrokerOptions(
        dir,
        index,
        ensemble,
        tls,
        withoutMissing,
        Optional.of(ensemble.clusterId()),
        clusterFolder);
  }

  public BrokerOptions withClusterFolder(Optional<Path> folder) {
    return new BrokerOptions(dir, index, ensemble, tls, withoutMissing, derivedId, folder);
  }

  /** The id that this broker was started with. */
  String givenId() {
    return derivedId.orElse(ensemble.clusterId());
  }

  /** Throws if any brokers are silent, unless the operator has said to go on without them. */
  void requireOrGoWithout(List<PeerBroker> silent, String why) throws IOException {
    if (!silent.isEmpty() && !withoutMissing) {
      throw new IOException(
          ("waiting for %s, %s. Start it, or, if it is gone for good, start this broker with"
                  + " --without-missing")
              .formatted(silent, why));
    }
  }

  /** Without TLS, nothing but its user tells a client from a stranger. */
  Optional<LoopbackPeers> ownersOnly() {
    return tls.isEmpty() && SocketLists.exist()
        ? Optional.of(new LoopbackPeers())
        : Optional.empty();
  }

  Ensemble.Member self() {
    return ensemble.members().get(index);
  }
}
