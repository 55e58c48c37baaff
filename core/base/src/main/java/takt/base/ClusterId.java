package takt.base;

import java.util.HexFormat;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Tells a cluster from all others. It is drawn when the cluster is founded, and does not follow
 * from the secret, which may change or be shared.
 */
public record ClusterId(long bits) {
  /** Of a client, and of a node that has not joined a cluster yet. */
  public static final ClusterId NONE = new ClusterId(0);

  public static ClusterId draw(RandomGenerator random) {
    return new ClusterId(random.nextLong(1, Long.MAX_VALUE));
  }

  /** Reads what {@link #toString} gives. */
  public static Optional<ClusterId> parse(String text) {
    return text.matches("[0-9a-f]{16}")
        ? Optional.of(new ClusterId(HexFormat.fromHexDigitsToLong(text)))
        : Optional.empty();
  }

  public boolean isKnown() {
    return bits != 0;
  }

  /** Whether both are known, and differ. */
  public boolean conflictsWith(ClusterId other) {
    return isKnown() && other.isKnown() && !equals(other);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(bits);
  }
}
