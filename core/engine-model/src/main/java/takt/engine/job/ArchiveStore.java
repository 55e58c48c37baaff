package takt.engine.job;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/**
 * A store in which an export can grow. An object appears whole or not at all, and a read sees every
 * write that has been answered. A write that throws may yet take effect.
 */
public interface ArchiveStore extends ExportStore {
  /** The version of an object that is missing. */
  String ABSENT = "";

  /** The description from before the latest change of a parameter, in case that is withdrawn. */
  String BEFORE_CHANGE = "before-change";

  /** An object as it stood at one moment. */
  record Versioned(byte[] bytes, String version) {}

  String versionOf(String name) throws IOException;

  /** Has no bytes if the object is {@link #ABSENT}. */
  Versioned readVersioned(String name) throws IOException;

  /** Writes an object if it has this version, and then gives its new one. */
  Optional<String> replace(String name, String version, byte[] bytes) throws IOException;

  /** The version of an object, if it has just these bytes. */
  default Optional<String> versionIfItHas(String name, byte[] bytes) throws IOException {
    Versioned found = readVersioned(name);
    return Optional.of(found.version())
        .filter(version -> !version.equals(ABSENT) && Arrays.equals(found.bytes(), bytes));
  }

  @Override
  default boolean create(String name, byte[] bytes) throws IOException {
    // An earlier call that threw may have taken effect.
    return replace(name, ABSENT, bytes).isPresent() || versionIfItHas(name, bytes).isPresent();
  }
}
