package takt.engine.identity;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore.Found;
import takt.engine.meta.LeaseRecord;
import takt.engine.policy.Intervals;

/**
 * How far a node has seen the metastore come, by the lease, which is written several times a
 * second. A metastore whose lease does not follow that write was put back from a copy. Its leader
 * would commit batches a second time, and have the blocks of the first deleted.
 */
public final class LeaseNote {
  public static final String PREFIX = "lease-";

  private static final Pattern NAME = Pattern.compile(PREFIX + "([0-9a-f]{1,8})-([0-9a-f]{1,16})");

  private final FolderMark folder;
  private final List<String> files = new ArrayList<>();
  private LeaseRecord.@Nullable Mark latest;
  private @Nullable Found lastRead;
  private long dueAtMs = Long.MIN_VALUE;

  LeaseNote(FolderMark folder) {
    this.folder = folder;
  }

  void load(List<String> names) {
    for (String name : names) {
      Matcher parts = NAME.matcher(name);
      if (parts.matches()) {
        files.add(name);
        int version = Integer.parseUnsignedInt(parts.group(1), 16);
        if (latest == null || version - latest.version() > 0) {
          latest = new LeaseRecord.Mark(version, Long.parseUnsignedLong(parts.group(2), 16));
        }
      }
    }
  }

  /** Whether a lease, as it was read, comes after a write of it. */
  static boolean follows(@Nullable Found lease, LeaseRecord.@Nullable Mark seen) {
    return seen == null
        || (lease != null
            && LeaseRecord.FORMAT.decode(lease.data()).follows(seen, lease.version()));
  }

  /** See {@link LeaseRecord#hasForgotten}. */
  static boolean isForgotten(@Nullable Found lease, LeaseRecord.@Nullable Mark seen) {
    return seen != null
        && lease != null
        && LeaseRecord.FORMAT.decode(lease.data()).hasForgotten(seen);
  }

  /** Raises the note, or gives false if the lease does not follow it. */
  boolean raise(Found lease) {
    if (!follows(lease, latest)) {
      return false;
    }
    latest = LeaseRecord.FORMAT.decode(lease.data()).markAt(lease.version());
    lastRead = lease;
    return true;
  }

  public LeaseRecord.@Nullable Mark latest() {
    return latest;
  }

  /** Whether this node has read a lease that follows another node's note. */
  boolean hasPassed(LeaseRecord.@Nullable Mark other) {
    return follows(lastRead, other);
  }

  boolean isEmpty() {
    return latest == null;
  }

  /** Stores it now and then, as the name of an empty file. */
  void maybeStore(long nowMs) {
    LeaseRecord.Mark mark = Objects.requireNonNull(latest);
    String name =
        PREFIX + Integer.toHexString(mark.version()) + "-" + Long.toHexString(mark.token());
    if (nowMs >= dueAtMs && !files.contains(name)) {
      dueAtMs = Long.MAX_VALUE;
      folder.replace(
          List.copyOf(files),
          name,
          stored -> {
            if (stored) {
              files.clear();
              files.add(name);
            }
            dueAtMs = nowMs + Intervals.NOTE_LEASE_MS;
          });
    }
  }
}
