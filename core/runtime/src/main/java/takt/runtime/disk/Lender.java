package takt.runtime.disk;

import java.io.IOException;
import java.util.List;

/**
 * Gives a lane the chunks of a checkpoint that it has <em>borrowed</em>: it uses them where they
 * are stored, until it has a copy. Calls block, and fail once no copy is in reach.
 */
public interface Lender {
  /** Does all these reads, whose files are chunks. The bytes may be damaged. */
  void read(List<StateDisk.Read> reads) throws IOException;

  /** A whole chunk, from a sound copy. */
  byte[] fetch(long chunk) throws IOException;
}
