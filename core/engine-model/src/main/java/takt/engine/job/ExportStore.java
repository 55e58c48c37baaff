package takt.engine.job;

import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The place that holds an export's objects: a folder, or a prefix in a bucket. Calls block, and are
 * thread-safe. Its {@code toString} is its address, which holds no password.
 */
public interface ExportStore {
  /** The object that holds the {@link Export}. It is written after all that it names. */
  String DESCRIPTION = "checkpoint";

  /** Empty if there is no such object. */
  OptionalLong sizeOf(String name) throws IOException;

  /** Gives fewer bytes than asked for if the object ends sooner, and none if it is missing. */
  byte[] read(String name, long offset, int length) throws IOException;

  /** The sizes of all objects whose names start so. */
  Map<String, Long> list(String prefix) throws IOException;

  void write(String name, byte[] bytes) throws IOException;

  /** Writes an object unless there is one of that name, and says whether it did. */
  boolean create(String name, byte[] bytes) throws IOException;

  /** Does nothing if the object is missing. */
  void delete(String name) throws IOException;
}
