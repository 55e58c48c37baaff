package takt.engine.meta;

import takt.base.ClusterId;
import takt.base.Metastore;
import takt.base.Roster;
import takt.base.StoredFormat;

/** Where things are in the metastore. */
public final class MetastorePaths {
  /**
   * A {@link Leader}. Its version is the epoch less one, and every coordinator's write checks it.
   */
  public static final String LEADER = "/leader";

  /** A {@link LeaseRecord}. */
  public static final String LEASE = "/lease";

  /** Its only child is named as the cluster is. */
  public static final String CLUSTER = "/cluster";

  /** Its children are the tombstones of jobs. */
  public static final String DELETED = "/deleted";

  public static final String COORDINATORS = "/coordinators";
  public static final String TOKENS = "/tokens";
  public static final String ROSTER = "/roster";
  public static final String JOBS = "/jobs";
  public static final String LOGS = "/logs";
  public static final String PUBLISHED = "/published";

  public static final StoredFormat<Roster> ROSTER_FORMAT =
      new StoredFormat<>("roster", 4, 5, Roster.class);

  private MetastorePaths() {}

  public static String cluster(ClusterId id) {
    return CLUSTER + "/" + id;
  }

  /**
   * The condition that a job has not been deleted. The version of its record is not enough, since a
   * later job of the same name passes through the same versions.
   */
  public static Metastore.Change stillExists(long job) {
    return new Metastore.Exists(head(job));
  }

  public static String job(String name) {
    return JOBS + "/" + name;
  }

  public static String head(long job) {
    return LOGS + "/" + job;
  }

  public static String tail(long job, long firstBatch) {
    return head(job) + "/" + firstBatch;
  }

  /**
   * Where the first sink's progress is stored. It lies beside the tail, so that it is deleted with
   * the log.
   */
  public static String appended(long job) {
    return head(job) + "/sink";
  }

  /** Where a job with an archive has its {@code Archived}, which is deleted with the log. */
  public static String archived(long job) {
    return head(job) + "/archive";
  }

  /** Where a restored job has its {@code Precedents}, until it has passed them. */
  public static String precedents(long job) {
    return head(job) + "/precedents";
  }

  /**
   * Where 0.3.0 noted the claims of a line of exports. It is only ever deleted, with a job of that
   * line.
   */
  public static String sinkUsers(long firstJob) {
    return PUBLISHED + "/line-" + firstJob;
  }

  public static String published(long job) {
    return PUBLISHED + "/" + job;
  }
}
