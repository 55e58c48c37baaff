package takt.runtime;

import java.io.IOException;

/**
 * Gives the bytes of file parameters. In a {@link Step}, such a parameter has a <em>reference</em>
 * in place of JSON.
 */
public interface ParameterFiles {
  /** Starts every reference, and no JSON. */
  String PREFIX = "file:";

  int MAX_BYTES = 64 << 20;

  /** Blocks for a while at most. An {@link IOException} means that a later try may do. */
  byte[] read(String reference) throws IOException;
}
