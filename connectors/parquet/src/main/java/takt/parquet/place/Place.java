package takt.parquet.place;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.Optional;
import java.util.SortedMap;
import takt.api.connector.InputLostException;
import takt.connectors.LocalPaths;
import takt.s3.S3Address;

/**
 * Files by their names, which may have slashes. What a call has written is durable on return. Calls
 * block, and are thread-safe. Its {@code toString} is its address, which holds no password.
 */
public interface Place {
  /** Opens a place by its address, without waiting for the network. */
  interface Opener {
    Place open(String address) throws IOException;
  }

  static Place open(String address) throws IOException {
    return S3Address.isMeant(address)
        ? new BucketPlace(S3Address.parse(address).open())
        : new FolderPlace(LocalPaths.of(address).toAbsolutePath());
  }

  /**
   * The sizes of all files at any depth.
   *
   * @param folder empty for all, or ends with a slash
   */
  SortedMap<String, Long> list(String folder) throws IOException;

  /** A text that changes if the file's content does. It may have to read all of that. */
  String versionOf(String name) throws IOException;

  /**
   * Reads a part of a file that has it.
   *
   * @throws InputLostException if the file is gone, or has another version
   */
  byte[] read(String name, String version, long offset, int length) throws IOException;

  /** Reads a small file, if it is there. */
  Optional<byte[]> readAll(String name) throws IOException;

  /** Makes a whole file unless there is one of that name, and says whether it did. */
  boolean create(String name, byte[] bytes) throws IOException;

  /** Writes a file that may show in part until the call returns. */
  void write(String name, FileChannel content) throws IOException;

  /** Makes a file show whole under another name. Does nothing if it is not there. */
  void move(String from, String to) throws IOException;

  /** Does nothing if the file is not there. */
  void delete(String name) throws IOException;

  default InputLostException changed(String name) {
    return new InputLostException(
        "%s/%s has changed or gone since the job was submitted; put it back, and resume the job"
            .formatted(this, name));
  }
}
