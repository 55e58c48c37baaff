package takt.engine.protocol;

/**
 * A point on a committed batch's way through one publisher. These follow the {@link Milestone}s.
 */
public enum SinkMilestone {
  /** The publisher has read the commit. */
  LEARNT,
  /** It has all its sections, and has encoded them. */
  ENCODED,
  /** The batches before it are whole, so its rows may be written. */
  RELEASED,
  /** The sink has all its rows. */
  PUBLISHED;

  public static final int COUNT = values().length;
}
