package takt.engine.policy;

/** The room that is kept on disks, and how soon expired output goes. */
public final class SpaceTuning {
  /** What a disk keeps free in any case: a tenth of it, and at most this. */
  public static final long WORKER_MARGIN_BYTES = 1L << 30;

  /** The same for a metastore member, which writes far less. */
  public static final long OTHER_MARGIN_BYTES = 256L << 20;

  /** Beside two heartbeats, the time from a disk's measurement until a pause stops all writes. */
  public static final long REACTION_MS = 3000;

  /** A paused cluster writes nothing, and must remember for a while how fast it did. */
  public static final double RATE_KEPT_A_SAMPLE = 0.97;

  /** Output outlasts its retention by at most this share of it. */
  public static final int LOOKS_PER_RETENTION = 16;

  private SpaceTuning() {}
}
