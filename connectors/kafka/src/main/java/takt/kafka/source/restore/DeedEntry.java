package takt.kafka.source.restore;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import takt.api.connector.HeritableCuts.Deed;
import takt.api.connector.InputLostException;
import takt.kafka.source.cuts.CutEntry;
import takt.kafka.source.fetch.TopicRecord;

/** A {@link Deed} as a record of a topic of cuts. It is no {@link CutEntry}, and decides no cut. */
public final class DeedEntry {
  /** "own", and then the version. */
  private static final int MAGIC = 0x6f776e00;

  private static final int VERSION = 1;
  private static final int HEAD_BYTES = Integer.BYTES + 3 * Long.BYTES;

  private DeedEntry() {}

  static byte[] toBytes(Deed deed) {
    ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + Long.BYTES * deed.forebears().size());
    out.putInt(MAGIC + VERSION).putLong(deed.job()).putLong(deed.serial()).putLong(deed.terms());
    deed.forebears().forEach(out::putLong);
    return out.array();
  }

  /** Passes over all other records. */
  static List<Deed> readAll(List<TopicRecord> records) throws InputLostException {
    List<Deed> deeds = new ArrayList<>();
    for (TopicRecord record : records) {
      ByteBuffer in = ByteBuffer.wrap(record.bytes(), record.start(), record.length());
      int version = record.length() < HEAD_BYTES ? 0 : in.getInt() - MAGIC;
      if (version > VERSION && version < ' ') {
        throw new InputLostException(
            "the topic of cuts has a deed of version %d, and this Takt reads version %d: upgrade Takt"
                .formatted(version, VERSION));
      }
      if (version == VERSION && in.remaining() % Long.BYTES == 0) {
        deeds.add(readBody(in));
      }
    }
    return deeds;
  }

  /** Ends a job whose heir's deed is among these records, before it takes any of them. */
  public static void refuseForebear(long job, List<TopicRecord> records) throws InputLostException {
    if (readAll(records).stream().anyMatch(deed -> deed.forebears().contains(job))) {
      throw new InputLostException(
          "another job has taken over from this job's archive, and goes on in its place; delete this one");
    }
  }

  private static Deed readBody(ByteBuffer in) {
    long job = in.getLong();
    long serial = in.getLong();
    long terms = in.getLong();
    List<Long> forebears = new ArrayList<>();
    while (in.hasRemaining()) {
      forebears.add(in.getLong());
    }
    return new Deed(job, serial, terms, forebears);
  }
}
