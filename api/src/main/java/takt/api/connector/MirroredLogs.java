package takt.api.connector;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A provider whose jobs can go on in a <em>mirror</em>: a copy of their input, with its records at
 * other offsets. Only Takt's own connectors can be such.
 */
public interface MirroredLogs extends SourceProvider {
  /** The one name in {@link Source#identity} under which a mirror has another value. */
  String nameOfCopy();

  /**
   * Reads the input for what tells these positions in any copy. The result is written to an export,
   * so it must carry a format version. It is empty for a source that cannot move.
   */
  String landmarks(String pinned, List<Position> positions) throws IOException;

  /**
   * Throws {@link IllegalArgumentException} if the source is this copy, and no longer has the
   * records from these positions on. Without any, the job needs them from its start.
   *
   * @param copy the exported job's value under {@link #nameOfCopy}
   */
  void requireInput(String pinned, String copy, List<Position> positions) throws IOException;

  /** Whether a mirror's address accepts that the job's skips, which name offsets, are dropped. */
  boolean acceptsLostSkips(String address);

  /**
   * Finds the positions again in the source that an address was just pinned as.
   *
   * @return empty if that is the input itself
   * @throws IllegalArgumentException with a message for the user, if one cannot be found
   */
  Optional<List<Position>> find(
      String address,
      String pinned,
      List<Position> positions,
      String landmarks,
      Consumer<String> notices)
      throws IOException;
}
