package takt.broker;

import java.nio.file.Path;
import java.util.Optional;

/**
 * What one broker is started with.
 *
 * @param dir holds all that the broker stores
 * @param tls needed unless every member is on loopback
 * @param withoutMissing whether to start although members that may hold newer data do not answer;
 *     for an operator who knows that they are gone for good
 */
public record BrokerOptions(
    Path dir, int index, Ensemble ensemble, Optional<BrokerTls> tls, boolean withoutMissing) {
  public BrokerOptions {
    if (index < 0 || index >= ensemble.members().size()) {
      throw new IllegalArgumentException(
          "the broker's index is %d, but must be 0 to %d"
              .formatted(index, ensemble.members().size() - 1));
    }
  }

  Ensemble.Member self() {
    return ensemble.members().get(index);
  }
}
