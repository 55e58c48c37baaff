package takt.base;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The small, strongly consistent store that holds a cluster's decisions: a tree of versioned
 * entries. Used on the loop. Every call is answered exactly once, later, on the loop, and within a
 * few seconds.
 */
public interface Metastore {
  /** The most that one {@link #write} may carry. */
  int MAX_WRITE_BYTES = 900_000;

  /** A version that no entry ever has. Versions pass through all other values of an int. */
  int NO_VERSION = -1;

  /**
   * The version that an {@link Update} leaves. It is not always higher, so test only for equality.
   */
  static int versionAfter(int version) {
    return version + 1 == NO_VERSION ? 0 : version + 1;
  }

  /**
   * Reads an entry. The answer may be stale, but is never older than an earlier answer to this
   * node.
   */
  void read(String path, Consumer<Read> answer);

  /** Reads an entry as it stood at some moment after the call. */
  void readLatest(String path, Consumer<Read> answer);

  /**
   * Lists the names under a path as they stood at some moment after the call, sorted; empty if the
   * metastore is out of reach. A missing path has no names.
   */
  void list(String path, Consumer<Optional<List<String>>> answer);

  /** Applies all of the changes or none. */
  void write(List<Change> changes, Consumer<Outcome> answer);

  /**
   * Calls back after the entry is made, changed or deleted, and whenever a change may have been
   * missed.
   */
  Watch watch(String path, Runnable changed);

  /** Whether an entry, as last read, lacks the protection that writing it again would give it. */
  default boolean needsRewrite(String path) {
    return false;
  }

  /** A standing {@link #watch}. */
  interface Watch {
    void cancel();
  }

  /** The answer to a read. */
  sealed interface Read {}

  /**
   * An entry. Its version is 0 when it is made, and each {@link Update} gives it the {@link
   * #versionAfter}.
   */
  record Found(byte[] data, int version) implements Read {}

  record Missing() implements Read {}

  record Unreachable() implements Read {}

  /** One part of a write. */
  sealed interface Change {}

  /** Refused if the entry exists or its parent does not. The root, {@code /}, always exists. */
  record Create(String path, byte[] data) implements Change {}

  /** Refused unless the entry has this version. */
  record Update(String path, int version, byte[] data) implements Change {}

  /** Refused unless the entry has this version. */
  record Check(String path, int version) implements Change {}

  /** Refused if the entry is missing. */
  record Exists(String path) implements Change {}

  /** Refused if the entry is missing or has children. */
  record Delete(String path) implements Change {}

  /** What became of a write. */
  enum Outcome {
    /** Applied, and durable. */
    DONE,
    /** Not applied, because a condition failed. */
    REFUSED,
    /** It may have been applied, and may still be. */
    UNKNOWN
  }
}
