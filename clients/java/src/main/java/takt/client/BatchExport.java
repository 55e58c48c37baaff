package takt.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Writes a line of CSV for each batch. None is held back while the reader waits, or fails. */
public final class BatchExport {
  private BatchExport() {}

  public static void run(JobReader reader, OutputStream to) throws IOException {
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
}
