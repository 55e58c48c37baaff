package takt.base;

/**
 * Orders a job's attempts: the coordinator's epoch, then a count that the job's every attempt
 * raises.
 */
public record Fence(long epoch, long attempt) implements Comparable<Fence> {
  public static final Fence NONE = new Fence(0, 0);

  @Override
  public int compareTo(Fence other) {
    return epoch != other.epoch
        ? Long.compare(epoch, other.epoch)
        : Long.compare(attempt, other.attempt);
  }

  public boolean isBelow(Fence other) {
    return compareTo(other) < 0;
  }

  @Override
  public String toString() {
    return epoch + "." + attempt;
  }
}
