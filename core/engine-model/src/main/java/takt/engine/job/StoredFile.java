package takt.engine.job;

import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import takt.base.DamagedException;
import takt.base.StoredFormat;
import takt.runtime.JobFailedException;
import takt.runtime.ParameterFiles;
import takt.store.BlockRef;

/**
 * The blocks of a file parameter's value. Its reference stands in the place of the parameter's
 * JSON.
 */
public record StoredFile(List<BlockRef> blocks) {
  public static final StoredFormat<StoredFile> FORMAT =
      new StoredFormat<>("parameter file", 1, StoredFile.class);

  /** The reference of an empty file. It names no block, and so holds in any job. */
  public static final String EMPTY = new StoredFile(List.of()).reference();

  public static boolean isReference(String value) {
    return value.startsWith(ParameterFiles.PREFIX);
  }

  public static StoredFile of(String reference) {
    try {
      return FORMAT.decode(
          Base64.getDecoder().decode(reference.substring(ParameterFiles.PREFIX.length())));
    } catch (IllegalArgumentException | DamagedException e) {
      throw new JobFailedException(
          "The job lacks a parameter's file; give it with 'takt set --file', and resume", e);
    }
  }

  /** None unless the value is a file that has been given. */
  public static Stream<BlockRef> blocksOf(Parameter value) {
    try {
      return isReference(value.json()) ? of(value.json()).blocks().stream() : Stream.empty();
    } catch (JobFailedException standIn) {
      return Stream.empty();
    }
  }

  public String reference() {
    return ParameterFiles.PREFIX + Base64.getEncoder().encodeToString(FORMAT.encode(this));
  }
}
