package takt.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * Tells a repeat of a request from another request. It is stored in the job's record by the write
 * that makes the change, so any leader can tell whether that has happened.
 *
 * @param hash of the text that the client chose, or 0 if it gave none
 */
public record ChangeToken(long hash) {
  public static final ChangeToken NONE = new ChangeToken(0);

  /** The HTTP header that carries the text. */
  public static final String HEADER = "Takt-Token";

  /** A record keeps this many. A request that is repeated after more changes is made again. */
  private static final int KEPT = 256;

  public static ChangeToken of(String text) {
    UUID digest = UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    return text.isEmpty()
        ? NONE
        : new ChangeToken(digest.getMostSignificantBits() ^ digest.getLeastSignificantBits());
  }

  /** The {@link JobRecord.Change#result}, if the change has been made. */
  public OptionalLong resultIn(JobRecord job) {
    return job.changes().stream()
        .filter(change -> change.token() == hash)
        .mapToLong(JobRecord.Change::result)
        .findFirst();
  }

  public boolean isIn(JobRecord job) {
    return resultIn(job).isPresent();
  }

  public JobRecord removedFrom(JobRecord job) {
    return job.withChanges(job.changes().stream().filter(one -> one.token() != hash).toList());
  }

  public JobRecord addedTo(JobRecord job, long result) {
    if (equals(NONE)) {
      return job;
    }
    List<JobRecord.Change> all = new ArrayList<>(job.changes());
    all.add(new JobRecord.Change(hash, result));
    return job.withChanges(List.copyOf(all.subList(Math.max(0, all.size() - KEPT), all.size())));
  }
}
