package takt.engine.policy;

/** How output is written to an outside sink. */
public final class PublishTuning {
  /**
   * The sections of one instalment. Blocks are split together while they have half as much.
   * Sections share their links with the shuffle, as pushed blocks of this size do.
   */
  public static final long MOST_SPLIT_BYTES = 8 << 20;

  /** An instalment costs a round trip, so it is not smaller than this. */
  public static final long LEAST_SPLIT_BYTES = 64 << 10;

  /**
   * A gatherer takes one more thread for each such part of an instalment. That is about 2 ms of
   * work, and less would make the sections small.
   */
  public static final int PARTS_OF_A_SPLIT = 64;

  /** A gatherer holds so many times that, and so does an owner, of sections before their turn. */
  public static final int SPLITS_HELD = 4;

  /** A gatherer keeps sections this long, for owners that are behind the others. */
  public static final long SPLIT_KEPT_MS = 3_000;

  /** A request that comes this soon after its sections were sent has crossed them. */
  public static final long CROSSING_MS = 50;

  /** An owner repeats a request for sections this often. */
  public static final long GATHERER_LOOK_MS = 100;

  /**
   * After so many looks it asks a stand-in, and the next after twice as many. That is late enough
   * for a fetch from a second holder.
   */
  public static final int GATHERER_LOOKS = 3;

  /**
   * After so many looks it reminds all whom it has asked. Three reminders fit {@link
   * #SPLIT_KEPT_MS}.
   */
  public static final int REMINDER_LOOKS = 8;

  /** A gatherer gets one more look for each so many bytes that it must fetch and split. */
  public static final long BYTES_A_LOOK = 1 << 20;

  /** A gatherer that has not answered is passed over for this long, or until it is heard from. */
  public static final long GATHERER_SHUNNED_MS = 2_000;

  /** After so many unanswered pleas, a quick look apart, a publisher stores its notice itself. */
  public static final int MOST_PLEAS = 6;

  /** Until the sink is opened, so many workers look for that at the quickest pace. */
  public static final int QUICK_LOOKERS = 16;

  /** The batches that a publisher looks ahead, which bounds its memory in a backlog. */
  public static final int MOST_STEPS = 256;

  /** With more batches than this to write, it does not encode any ahead of its commit. */
  public static final int MOST_STEPS_ON_TIME = 2;

  /** The fetches and encodings that it has under way, so that they overlap with its writes. */
  public static final int MOST_PASSES = 8;

  /**
   * The most encoded rows that passes may have under way. Holding more costs the garbage collector
   * more than starting early saves.
   */
  public static final long OPEN_BYTES = 64 << 20;

  /** The assumed size of a batch's encoded rows, as a multiple of its size in the store. */
  public static final int GROWTH = 32;

  /** The most pieces of a batch that are being fetched or encoded at once. */
  public static final int MOST_PIECES = 256;

  /** The most bytes in those pieces. */
  public static final long MOST_PIECE_BYTES = 16 << 20;

  /** A gatherer unpacks rows of this weight at a time, which stay in its core's cache. */
  public static final long DEALT_BYTES = 4 << 20;

  /**
   * A page of a large batch weighs this part of an owner's memory. A merge holds one of each sorted
   * run, and about 80 runs fit.
   */
  public static final int PAGES = 1_024;

  /** Below this weight, a page's header would take more than its rows. */
  public static final long LEAST_PAGE_BYTES = 8 << 10;

  /** A disk that takes longer over some pages of a large batch counts as hung. */
  public static final long DISK_PATIENCE_MS = 5_000;

  /** After the disk has failed, large batches take several passes instead for this long. */
  public static final long DISK_SHUNNED_MS = 600_000;

  /** From this many rows on, a batch gets a write of its own. */
  public static final int ROWS_A_WRITE = 20_000;

  /** A batch is spread until no log has more than about this many records. */
  public static final int RECORDS_A_LOG = 8_192;

  /** Batches within this time go to the same logs, so that short ones can share a write. */
  public static final long TURN_MS = 100;

  /** With this many whole batches not yet listed, publisher 0 stands still, and so the others. */
  public static final int MOST_UNLISTED = 512;

  /**
   * How often progress is stored. Each time is a write to the metastore, and a successor checks
   * what came after.
   */
  public static final long STORE_EVERY_MS = 500;

  /** How often a publisher stores which of its logs it has read for gaps, if there is news. */
  public static final long STORE_TERMS_MS = 2_000;

  /** The pause between the questions of a job's last check doubles up to this. */
  public static final long LONGEST_AUDIT_PAUSE_MS = 1_000;

  /** Publishers repeat their news this often, in case it was lost. */
  public static final long TELL_EVERY_MS = 5_000;

  /** After this wait for a partner or a block, a publisher checks whether that worker lives. */
  public static final long HELD_UP_MS = 500;

  /** A block that is missing this long is reported. */
  public static final long BLOCK_PATIENCE_MS = 4_000;

  /** How long news also takes the way by which it was last asked for. */
  public static final long DETOUR_MS = 5_000;

  /** In an outage, publishers ask each other this often whether they reach the sink. */
  public static final long REACH_ASK_MS = 500;

  /**
   * After another's yes, a publisher's own try may take this long, and twice what the other's took.
   */
  public static final long REACH_CONFIRM_MS = 1_000;

  /**
   * One whose try has succeeded is replaced all the same if its writes still fail after this long.
   * By then a call or a connection that began in the outage has ended.
   */
  public static final long REACH_WRITE_MS = 6_000;

  /** One that is out of reach of the sink tries it this often. */
  public static final long REACH_PROBE_MS = 2_000;

  /** Beside a try that has taken this long, another begins, since the first may never end. */
  public static final long REACH_HANG_MS = 10_000;

  /** A log is looked at this often, so that a lost end is found even if nothing is written. */
  public static final long LOOK_EVERY_MS = 60_000;

  /** A log that waits for an operator is looked at this often, in case its rows are back. */
  public static final long LOSS_LOOK_MS = 2_000;

  /** How long a publisher whose job has ended may take to store where its logs end. */
  public static final long LAST_LOOK_MS = 3_000;

  /** The pause after a failed write doubles from this, since most failures are brief. */
  public static final long FIRST_PAUSE_MS = 5;

  /** The longest pause after a failed write, so that publishing goes on soon after an outage. */
  public static final long LONGEST_PAUSE_MS = 200;

  /** The pause before a publisher that has failed starts again. */
  public static final long RESTART_MS = 500;

  /**
   * A sink counts as standing still once its stored progress has not moved for this long.
   * Publishers store it about twice a second.
   */
  public static final long SINK_STILL_MS = 4000;

  /** How often the calls of a user's sink are looked at. */
  public static final long CALL_LOOK_MS = 500;

  /** A call that lasts so many looks is named in the status. */
  public static final int SLOW_CALL_LOOKS = 4;

  /** After so many it is made again. That is long, since the work on a batch is then lost. */
  public static final int HUNG_CALL_LOOKS = 20;

  /** While slow writes keep a sink behind, it is asked this often why. */
  public static final long SLOW_WRITES_LOOK_MS = 10_000;

  /** Idle logs that need no order with the others go ahead once those have stood this long. */
  public static final long STALLED_MS = 1_000;

  /** So many sets of logs can be ahead, each with a publisher's memory. Further ones wait. */
  public static final int MOST_BYPASSES = 3;

  /** While a log may hold rows, its opening is repeated this often, for a new leader. */
  public static final long OPEN_AGAIN_MS = 500;

  /** How often the first publisher of an ended job asks whether rows are still held. */
  public static final long DRAIN_LOOK_MS = 200;

  /** By then the others have heard of the end, and their last held rows have arrived. */
  public static final long DRAIN_SETTLING_MS = 1_000;

  /** The others leave once they have not heard from it for this long. */
  public static final long DRAIN_SILENCE_MS = 3_000;

  /** It leaves rows held once the sink has stood still for this long. */
  public static final long DRAIN_PATIENCE_MS = 10_000;

  private PublishTuning() {}
}
