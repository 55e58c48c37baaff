package takt.kafka.source.cuts;

/**
 * Ties a place in a partition to a time. No record before the offset counts as later than that
 * time, and none from the offset on counts as earlier. Seals and timestamps together decide every
 * cut.
 *
 * @param implied whether its writer's job did not read the partition yet
 */
public record Seal(long offset, long timeMs, boolean implied) {
  public Seal(long offset, long timeMs) {
    this(offset, timeMs, false);
  }
}
