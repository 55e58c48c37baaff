package takt.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import takt.runtime.RowReader;

/**
 * Writes all that a reader gives as text. Nothing is held back while the reader waits for the next
 * batch, or when it fails.
 */
public final class Export {
  private Export() {}

  /** A line of CSV for each batch. */
  public static void batches(JobReader reader, OutputStream to) throws IOException {
    OutputStream out = new BufferedOutputStream(to);
    try {
      out.write((Batch.CSV_HEADER + "\n").getBytes(US_ASCII));
      out.flush();
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        out.write(batch.toCsv().getBytes(US_ASCII));
        out.write('\n');
        if (reader.isCaughtUp()) {
          out.flush();
        }
      }
    } finally {
      out.flush();
    }
  }

  /** The rows of a cursor's output, flushed after each batch. */
  public static void rows(JobReader reader, RowReader row, RowWriter out) throws IOException {
    try {
      out.flush();
      while (reader.next() != null) {
        reader.forEachRow(row, out::write);
        out.flush();
      }
    } finally {
      out.flush();
    }
  }
}
