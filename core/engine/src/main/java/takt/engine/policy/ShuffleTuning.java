package takt.engine.policy;

/** How frames are routed, and when one is asked for again. */
public final class ShuffleTuning {
  /**
   * A longer row or column is crossed in two hops. Each hop forwards all bytes again, which pays
   * only where it saves many messages.
   */
  public static final int LONGEST_LINE = 8;

  /**
   * A hop costs a paired worker as much as this many frames, and one more for each lane. See
   * journal/decisions/calm-path.md.
   */
  public static final int HOP_FRAMES = 2;

  /**
   * Batches that are run again share a shuffle only up to this many bytes on one worker. That needs
   * little memory, and takes far longer than the shuffle's rounds of messages.
   */
  public static final long JOINED_BYTES_A_WORKER = 64 << 20;

  /**
   * A frame with more bytes in its shuffle buffers goes in pieces, of which this much is under way
   * at once. That keeps a fast link busy, and holds up other messages on a slow one for under a
   * second.
   */
  public static final int WHOLE_FRAME_BYTES = 16 << 20;

  /** Several, so that the link does not idle while the next piece is asked for. */
  public static final int PIECES_UNDER_WAY = 4;

  /**
   * The wait for a piece doubles each time it runs out, up to this factor, since pieces that are
   * sent twice would further slow a link that is merely crowded.
   */
  public static final int PIECE_PATIENCE_GROWTH = 8;

  /**
   * A frame is asked for once it lags by this, plus 1.25 x its sender's usual lag. Little of the
   * latency goal is lost by then.
   */
  public static final long QUICK_ASK_MS = 20;

  /**
   * With pairs, another copy of a frame is asked for once the frame lags by this, however slow its
   * sender usually is. If many frames lack, 1.25 x their usual lag is added. See
   * journal/decisions/calm-path.md.
   */
  public static final long HEDGE_MS = 10;

  /**
   * A relay, or a member that was asked in its partner's stead, goes on until the asker has enough.
   * Failing that it ends after this, by when a silent member has been dropped. A routine ask goes
   * to both members and blames neither, so it lasts only {@link #BOTH_WAYS_MS}.
   */
  public static final long HEDGE_LASTS_MS = 5000;

  /**
   * What has been under way for this long has waited in a member that stood still, while the job
   * went on. Such a frame is not relayed, and such an ask for committed batches is not answered.
   */
  public static final long STALE_MS = 1000;

  /** A partner that has not answered an ask for a relay by then is passed over until it does. */
  public static final long RELAY_ANSWER_MS = 20;

  /**
   * With pairs, a member keeps this much of the frames that it made for committed batches. The main
   * job on 256 workers fills it in 8 s, and a member that is later has long been replaced.
   */
  public static final long RING_BYTES = 64 << 20;

  /** The ring takes no more of the heap than one part in this many. */
  public static final long HEAP_TO_RING_BYTES = 32;

  /** It has this much in any case, since empty frames weigh too. */
  public static final long LEAST_RING_BYTES = 1 << 20;

  /** A member that has this many rings' worth of committed batches to run gives up, and joins. */
  public static final long RINGS_OF_A_LAGGARD = 2;

  /** So it does once this many routine asks have not brought a frame of a committed batch. */
  public static final int VAIN_ASKS = 10;

  /**
   * A worker has at most this many ranges of one hop beyond what has been delivered to itself. With
   * one, a late frame also delays the next batch. With many, a backlog would not fuse.
   */
  public static final int RANGES_UNDER_WAY = 3;

  /** Partners compare digests unless one is more than this many batch ranges ahead. */
  public static final int UNCOMPARED_REPORTS = 1024;

  /**
   * A member that has met another basis than its own ends the attempt if that batch is not
   * committed this much later. The wrong guesser would do so itself, but it may have died.
   */
  public static final long DOUBT_MS = 300;

  /** A member is in step while it is one batch behind the commits, or this much of the schedule. */
  public static final long IN_STEP_MS = 200;

  /** usual lag = max(this x usual lag, (usual lag + latest lag) / 2), at each frame. */
  public static final double LAG_DECAY = 0.95;

  /** A lag counts as no more than this, so that one long delay does not slow the next detour. */
  public static final long MOST_USUAL_LAG_MS = 120;

  /** How often a worker that waits looks for late frames: well within {@link #HEDGE_MS}. */
  public static final long TICK_MS = 3;

  /** After this a frame is likely not made yet, and is asked for only this often. */
  public static final long SLOW_ASK_MS = 200;

  /**
   * In a backlog a frame is not asked for until it has been awaited for half of its batch's lag, or
   * this long. Its sender must show meanwhile that it lives.
   */
  public static final long BACKLOG_ASK_MS = 1000;

  /** How often a checkpoint's frames are asked for. They hold up no batch. */
  public static final long CHECKPOINT_ASK_MS = 1000;

  /** One ask names only the oldest frames, since the later ones wait for those. */
  public static final int KEYS_AN_ASK = 16;

  /** A frame that takes this long has met a stalled link, and not just a busy machine. */
  public static final long STALL_MS = 100;

  /** A frame that is younger than this may have crossed the ask, and is not sent again. */
  public static final long WAY_MS = 10;

  /** A large frame also gets the time that it would take on a link this slow. */
  public static final long SLOW_LINK_BYTES_A_MS = 20_000;

  /**
   * After a missed frame the next ones also take the detour, at least this long. A link that has
   * stalled tends to stall again.
   */
  public static final long BOTH_WAYS_MS = 1000;

  /**
   * How long news also takes a detour. It is longer, since news is small and its loss is noticed
   * late.
   */
  public static final long NEWS_BOTH_WAYS_MS = 10_000;

  /** A larger frame is not sent twice unasked, since the copy would itself load the links. */
  public static final long BOTH_WAYS_BYTES = 256 << 10;

  /** Links are opened ahead of their use at this pace, so that handshakes delay no batch. */
  public static final long LINK_PAUSE_MS = 250;

  /** While workers arrive the grid keeps changing, and links would be opened in vain. */
  public static final long ROSTER_SETTLED_MS = 2000;

  /**
   * A key is hot once it would take this share of its lane's time. Receiving its records takes
   * nearly half as much again, and its owner's other keys about a fifth of a core.
   */
  public static final double HOT_SHARE_OF_A_LANE = 0.5;

  /**
   * A paired attempt keeps its threshold, so it takes none from code that has run less than this.
   */
  public static final long WARM_PACE_MS = 60_000;

  private ShuffleTuning() {}
}
