package takt.platform.metastore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.zookeeper.server.util.ZxidUtils;
import takt.base.Message;

/**
 * The last writes of a folder that cannot be read whole, for a member that lacks them. Nobody can
 * tell whether they were confirmed, so they are kept, as they would be from a whole folder.
 *
 * @param anchor the record of the other member's last write, which shows that both have one history
 * @param writes the records that follow it
 */
@Message(tag = 322)
record LogTail(byte[] anchor, List<byte[]> writes) {
  /** A tail ends once it is this long. The rest goes in the next. */
  private static final int ENOUGH_BYTES = 8 << 20;

  /** What a folder's logs have whole after a member's last write, within that member's epoch. */
  static Optional<LogTail> after(MemberProgress member, Path folder) throws IOException {
    long first = nextOf(member);
    NavigableMap<Long, byte[]> records = LogFile.recordsFrom(folder, member.zxid(), ENOUGH_BYTES);
    byte[] anchor = records.get(member.zxid());
    List<byte[]> writes = new ArrayList<>();
    for (long zxid = first; records.containsKey(zxid); zxid++) {
      writes.add(records.get(zxid));
    }
    boolean linked =
        first == member.zxid() + 1
            || LogFile.linkOf(folder, first).equals(OptionalLong.of(member.zxid()));
    return anchor == null || writes.isEmpty() || !linked
        ? Optional.empty()
        : Optional.of(new LogTail(anchor, writes));
  }

  /** Whether this goes on from the last write of a member, whose folder that is. */
  boolean follows(MemberProgress member, Path folder) throws IOException {
    return LogFile.zxidOf(writes.get(0)) == nextOf(member)
        && Arrays.equals(anchor, LogFile.recordsFrom(folder, member.zxid(), 0).get(member.zxid()));
  }

  /** Adds the writes to a folder that no server runs on, unless it has moved on. */
  boolean addTo(Path data) throws IOException {
    Path folder = data.resolve(DataFolder.FILES);
    long zxid = DataFolder.check(data);
    boolean follows =
        follows(new MemberProgress(new EpochFiles(folder).current(zxid), zxid), folder);
    if (follows) {
      LogFile.create(folder, zxid, writes);
    }
    return follows;
  }

  private static long nextOf(MemberProgress member) {
    return Math.max(member.zxid(), ZxidUtils.makeZxid(member.epoch(), 0)) + 1;
  }
}
