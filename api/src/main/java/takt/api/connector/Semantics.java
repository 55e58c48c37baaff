package takt.api.connector;

/**
 * The rules by which a revision of a job's code reads its input and computes. A release that
 * changes a result adds a constant, so that batches which an earlier release committed are still
 * replayed as they ran. New jobs and upgrades get {@link #LATEST}.
 */
public enum Semantics {
  V1,
  V2,
  /**
   * As {@link #V2}, but {@code -0.0} is a key of its own. A job keeps such keys for good if it had
   * floating-point keys under {@link #V1}, since two keys' states cannot be made one.
   */
  V2_SIGNED_ZERO,
  V3,
  /** As {@link #V3}, with the keys of {@link #V2_SIGNED_ZERO}. */
  V3_SIGNED_ZERO,
  V4,
  /** As {@link #V4}, with the keys of {@link #V2_SIGNED_ZERO}. */
  V4_SIGNED_ZERO,

  @Added(5)
  V5,

  /** As {@link #V5}, with the keys of {@link #V2_SIGNED_ZERO}. */
  @Added(5)
  V5_SIGNED_ZERO,

  /** As {@link #V5}, but not {@linkplain #isStrict strict}. No job gets it any more. */
  @Added(5)
  V5_TOLERANT,

  /** As {@link #V5_TOLERANT}, with the keys of {@link #V2_SIGNED_ZERO}. */
  @Added(5)
  V5_TOLERANT_SIGNED_ZERO,

  @Added(6)
  V6,

  /** As {@link #V6}, with the keys of {@link #V2_SIGNED_ZERO}. */
  @Added(6)
  V6_SIGNED_ZERO;

  public static final Semantics LATEST = V6;

  /** The latest for a job that keeps {@code -0.0} as a key of its own. */
  public static final Semantics LATEST_SIGNED_ZERO = V6_SIGNED_ZERO;

  public boolean hasSignedZeroKeys() {
    return switch (this) {
      case V1,
          V2_SIGNED_ZERO,
          V3_SIGNED_ZERO,
          V4_SIGNED_ZERO,
          V5_SIGNED_ZERO,
          V5_TOLERANT_SIGNED_ZERO,
          V6_SIGNED_ZERO ->
          true;
      case V2, V3, V4, V5, V5_TOLERANT, V6 -> false;
    };
  }

  public boolean atLeastV3() {
    return compareTo(V3) >= 0;
  }

  public boolean atLeastV4() {
    return compareTo(V4) >= 0;
  }

  public boolean atLeastV5() {
    return compareTo(V5) >= 0;
  }

  public boolean atLeastV6() {
    return compareTo(V6) >= 0;
  }

  /**
   * Whether the rules refuse what {@link #V4} took and a job may rely on: a number that is rounded,
   * a doubtful CSV row, a change of Debezium's unit, the key {@code x} for a component {@code _x},
   * and the use of a node's libraries. Only its user's upgrade takes a jar from other rules to
   * these.
   */
  public boolean isStrict() {
    return this == V5 || this == V5_SIGNED_ZERO || atLeastV6();
  }

  /** Whether an upgrade would leave a job's rules as they are. */
  public boolean isLatest() {
    return atLeastV6();
  }
}
