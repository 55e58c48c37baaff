package takt.broker;

import java.io.IOException;
import java.io.OutputStream;

/** A broker's logs: this one's, or another's. */
interface Donor {
  MetadataCopy metadata() throws IOException;

  /**
   * Describes the copy of a log.
   *
   * @param thinned whether compaction may have left gaps between its segments
   */
  Copy copy(String log, boolean thinned) throws IOException;

  /**
   * Writes the batches from one offset on, as far as they are sound and lie in one segment.
   *
   * @return the offset that they reach, {@code to} at most; {@code from} if it has none
   */
  long read(String log, long from, long to, OutputStream into) throws IOException;

  /** As {@link #read}, but throws if it has none. */
  default long readSome(String log, long from, long to, OutputStream into) throws IOException {
    long reached = read(log, from, to, into);
    if (reached <= from) {
      throw new IOException(this + " no longer has offset " + from + " of " + log);
    }
    return reached;
  }
}
