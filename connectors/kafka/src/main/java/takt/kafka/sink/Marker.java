package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import takt.api.connector.WholeBatch;
import takt.connectors.Pins;

/** A record of the topic that lists whole batches. */
record Marker(String job, long batch, long lastBatch, long records, String digest) {
  private static final int VERSION = 1;
  static final String JOB_ID = "job_id";

  /** Says which job a marker is of, since names are used again. */
  static Header header(long jobId) {
    return new RecordHeader(JOB_ID, Long.toString(jobId).getBytes(UTF_8));
  }

  static byte[] encode(String job, WholeBatch batch) {
    String digest = HexFormat.of().toHexDigits(batch.digest());
    try {
      return Pins.write(
              VERSION, new Marker(job, batch.batch(), batch.lastBatch(), batch.records(), digest))
          .getBytes(UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  WholeBatch whole() {
    return new WholeBatch(batch, lastBatch, records, HexFormat.fromHexDigitsToLong(digest));
  }

  static Marker decode(byte[] value) throws IOException {
    return Pins.read(new String(value, UTF_8), VERSION, Marker.class);
  }
}
