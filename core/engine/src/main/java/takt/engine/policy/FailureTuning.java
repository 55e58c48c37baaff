package takt.engine.policy;

/** How soon a worker, a disk or a leader is taken for lost. */
public final class FailureTuning {
  /** After this wait for a frame, its sender must show that it lives. */
  public static final long NEEDS_ANSWER_MS = 150;

  /**
   * A peer that answers on no path for this long is reported. It is more than a usual pause of a
   * JVM.
   */
  public static final long PEER_SILENT_MS = 550;

  /** So many asks must go unanswered too, so that the asker's own pause blames nobody. */
  public static final int PEER_SILENT_ASKS = 4;

  /**
   * A worker that accuses a peer asks so many others. Two that accuse only each other leave it open
   * which is cut off.
   */
  public static final int WITNESSES = 2;

  /** The time between pings to a worker that is in doubt. */
  public static final long PING_ROUND_MS = 100;

  /**
   * So many unanswered pings make a worker lost. Rounds are counted, not time, so that the asker's
   * own pause evicts nobody.
   */
  public static final int SILENT_ROUNDS = 7;

  /**
   * So many unanswered pings make a worker lost if its peers have already found it silent on every
   * path.
   */
  public static final int ACCUSED_ROUNDS = 4;

  /**
   * The pings needed when most workers are silent, since the fault is then probably the
   * coordinator's own.
   */
  public static final int MOST_SILENT_ROUNDS = 30;

  /**
   * A member of a pair gets this many pings while its silence delays nothing. A verdict would have
   * its blocks repaired, and leave its place with one member through its probation.
   */
  public static final int COVERED_ROUNDS = (int) (4_000 / PING_ROUND_MS);

  /** Wrong evictions, and cold code on many workers, multiply the rounds by up to this. */
  public static final int MAX_PATIENCE = 8;

  /** The least patience with a worker that its jobs can wait for, or whose links are crowded. */
  public static final int BUSY_PATIENCE = 4;

  /** Signs of work excuse at most so many pings, which leaves half of the time to catch up. */
  public static final int MOST_BUSY_ROUNDS = 40;

  /** A worker that was found dead returns once it has answered every ping for this long. */
  public static final long PROBATION_MS = 1000;

  /** A worker that is back this soon was evicted wrongly, and patience rises. */
  public static final long WRONG_IF_BACK_MS = 1500;

  /** After this time without trouble, patience and a worker's quarantine fall again. */
  public static final long FORGIVE_MS = 30_000;

  /**
   * A worker that answers the coordinator is lost all the same once its peers have accused it this
   * long.
   */
  public static final long ACCUSED_MS = 1200;

  /** An accusation that is not repeated within this is dropped. */
  public static final long ACCUSATION_LAPSES_MS = 700;

  /**
   * The first time for which a worker that answers stays marked down. It doubles with each repeat.
   */
  public static final long QUARANTINE_MS = 4000;

  /** The least time between two checks of whether its peers can reach a worker. */
  public static final long PEER_CHECK_MS = 3000;

  /** A heartbeat may be this late before its worker seems silent. */
  public static final long HEARTBEAT_GRACE_MS = 300;

  /**
   * A heartbeat from a worker's former process is ignored if the new one was heard within this
   * time. Otherwise it counts, since a late heartbeat may have made the coordinator mistake which
   * process is newer.
   */
  public static final long REPLACED_MS = 600;

  /** By this time a heartbeat should show what its worker was told. */
  public static final long HEARD_WITHIN_MS = 500;

  /**
   * Changes of the roster within this time go out together, since each costs a message a worker.
   */
  public static final long ANNOUNCE_WITHIN_MS = 30;

  /** A disk whose write has waited this long is hung, if most others are well. */
  public static final long DISK_STALL_MS = 2500;

  /** For this long, a disk that has stalled does not count as well. */
  public static final long DISK_DOUBT_MS = 30_000;

  /** A past stall excuses no other disk whose own is over this many times as long. */
  public static final int DISK_STALL_TIMES = 5;

  /** Nor one whose own is longer than this, unless its jobs are overloaded anyway. */
  public static final long DISK_EXCUSED_MS = 6_000;

  /**
   * A disk whose writes wait less is well. The gap between the two keeps a worker from coming and
   * going.
   */
  public static final long DISK_WELL_MS = 1000;

  /**
   * A committer whose write has waited this long is replaced. By then it has tried other members.
   */
  public static final long METASTORE_STALL_MS = 2000;

  /** A write that has taken less is not named as what a job waits for. */
  public static final long METASTORE_SLOW_MS = 500;

  /** How often the leader renews its lease, and a standby looks at it. */
  public static final long LEASE_TICK_MS = 250;

  /**
   * A standby takes over after so many looks at an unchanged lease. Looks are counted, not time, so
   * that a pause or a metastore's outage is not held against the leader.
   */
  public static final int QUIET_LOOKS = 8;

  /** It waits one more look for every so many running jobs. */
  public static final int JOBS_A_QUIET_LOOK = 50;

  /**
   * A standby takes over after so many looks at a leader that renews its lease but cannot reach the
   * workers.
   */
  public static final int STRANDED_LOOKS = 4;

  /**
   * A job counts as cold until it is first on time, and at most this long. Compilers stall sound
   * workers meanwhile.
   */
  public static final long COLD_MS = 60_000;

  /** A job's code that a coordinator calls is taken for stuck after so many looks. */
  public static final int USER_CODE_LOOKS = 20;

  /**
   * In looks, how long a call of a job's code may hold up the next attempt, or the replay that a
   * stop needs.
   */
  public static final int HELD_UP_LOOKS = 30;

  /**
   * The pause before a held batch is first tried again. It doubles with each try. Most faults that
   * pass are over by then, and the batch is still on time.
   */
  public static final long HELD_FIRST_PAUSE_MS = 50;

  /** Each try costs a new attempt, and the job must still go on soon after a long outage. */
  public static final long HELD_LONGEST_PAUSE_MS = 3200;

  /** If no try has thrown for this long, the job waits for something else. */
  public static final long HELD_SHOWN_MS = 3 * HELD_LONGEST_PAUSE_MS;

  /** The time that a job gets to let go of its memory, before another is blamed. */
  public static final long FREEING_MS = 10_000;

  /**
   * A job fails at its second unforeseen exception on one node within this time. It is far longer
   * than the recovery that leads back to the same batch.
   */
  public static final long DEFECT_KEPT_MS = 3_600_000;

  /**
   * An attempt of a jar leaves trails in this many batches. It stands where the last one ended, so
   * what ended that comes soon.
   */
  public static final long TRAIL_BATCHES = 50;

  /**
   * A record that two looks find on a lane leaves no trail. An abort or a signal is far quicker.
   */
  public static final long TRAIL_LOOK_MS = 100;

  /**
   * A job fails once this many tries have ended on one record. Two kills may well come during a
   * slow one. As many losses in a row are logged.
   */
  public static final int TRAILS_TO_FAIL = 3;

  /** Losses are in a row if at most this many batches were committed between them. */
  public static final long IN_A_ROW_BATCHES = 5;

  /** A job that has two batches due for this long is catching up, and holds several at once. */
  public static final long CATCHING_UP_MS = 500;

  /** A job that fills heaps more often than this in {@link #SLOWDOWNS_MS} leaks, and is failed. */
  public static final int MOST_SLOWDOWNS = 3;

  public static final long SLOWDOWNS_MS = 3_600_000;

  /** A lack of memory within this time of the last is taken to have the same cause. */
  public static final long SAME_LACK_MS = 120_000;

  private FailureTuning() {}
}
