package takt.engine.protocol;

/**
 * A point on a paced batch's way from its close to its commit. An array with an element for each
 * says after how many milliseconds the last worker passed it.
 */
public enum Milestone {
  /** The source has cut the batch, and a lane has been given it. */
  BEGUN,
  /** Its records have been decoded, and have been through the first stage. */
  READ,
  /** It has been through all stages. */
  COMPUTED,
  /** Its rows are durable. */
  STORED,
  /** Also, the source has confirmed its cuts. */
  CONFIRMED,
  /** The committer has all receipts. */
  REPORTED;

  public static final int COUNT = values().length;

  /** Notes a time at which it was passed. No later milestone was passed before that. */
  @SuppressWarnings("EnumOrdinal") // The arrays are sent in messages, which have no maps.
  public void note(int[] allMs, long afterCloseMs) {
    for (int index = ordinal(); index < allMs.length; index++) {
      allMs[index] = (int) Math.max(allMs[index], Math.min(afterCloseMs, Integer.MAX_VALUE));
    }
  }
}
