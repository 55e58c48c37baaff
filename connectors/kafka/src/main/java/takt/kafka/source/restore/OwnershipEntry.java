package takt.kafka.source.restore;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import takt.api.connector.InputLostException;
import takt.api.connector.RestorableCuts.OwnershipRecord;
import takt.kafka.source.cuts.CutEntry;
import takt.kafka.source.fetch.TopicRecord;

/**
 * A {@link OwnershipRecord} as a record of a topic of cuts. It is no {@link CutEntry}, and decides
 * no cut.
 */
public final class OwnershipEntry {
  /** "own", and then the version. */
  private static final int MAGIC = 0x6f776e00;

  private static final int VERSION = 1;
  private static final int HEAD_BYTES = Integer.BYTES + 3 * Long.BYTES;

  private OwnershipEntry() {}

  static byte[] toBytes(OwnershipRecord ownershipRecord) {
    ByteBuffer out =
        ByteBuffer.allocate(HEAD_BYTES + Long.BYTES * ownershipRecord.originalJobs().size());
    out.putInt(MAGIC + VERSION)
        .putLong(ownershipRecord.job())
        .putLong(ownershipRecord.serial())
        .putLong(ownershipRecord.terms());
    ownershipRecord.originalJobs().forEach(out::putLong);
    return out.array();
  }

  /** Passes over all other records. */
  static List<OwnershipRecord> readAll(List<TopicRecord> records) throws InputLostException {
    List<OwnershipRecord> ownershipRecords = new ArrayList<>();
    for (TopicRecord record : records) {
      ByteBuffer in = ByteBuffer.wrap(record.bytes(), record.start(), record.length());
      int version = record.length() < HEAD_BYTES ? 0 : in.getInt() - MAGIC;
      if (version > VERSION && version < ' ') {
        throw new InputLostException(
            "the topic of cuts has an ownership record of version %d, and this Takt reads version %d: upgrade Takt"
                .formatted(version, VERSION));
      }
      if (version == VERSION && in.remaining() % Long.BYTES == 0) {
        ownershipRecords.add(readBody(in));
      }
    }
    return ownershipRecords;
  }

  /**
   * Ends a job whose restored job's ownership record is among these records, before it takes any of
   * them.
   */
  public static void refuseOriginalJob(long job, List<TopicRecord> records)
      throws InputLostException {
    if (readAll(records).stream()
        .anyMatch(ownershipRecord -> ownershipRecord.originalJobs().contains(job))) {
      throw new InputLostException(
          "another job has taken over from this job's archive, and goes on in its place; delete"
              + " this one");
    }
  }

  private static OwnershipRecord readBody(ByteBuffer in) {
    long job = in.getLong();
    long serial = in.getLong();
    long terms = in.getLong();
    List<Long> originalJobs = new ArrayList<>();
    while (in.hasRemaining()) {
      originalJobs.add(in.getLong());
    }
    return new OwnershipRecord(job, serial, terms, originalJobs);
  }
}
