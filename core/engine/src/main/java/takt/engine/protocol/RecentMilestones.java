package takt.engine.protocol;

import java.util.Arrays;

/** When the latest batches passed each of some milestones. */
public final class RecentMilestones {
  private static final int BATCHES = 100;

  private final int[][] afterMs;
  private long batches;

  public RecentMilestones(int count) {
    afterMs = new int[count][BATCHES];
  }

  public void add(int[] ofBatchMs) {
    for (int milestone = 0; milestone < afterMs.length; milestone++) {
      afterMs[milestone][(int) (batches % BATCHES)] = ofBatchMs[milestone];
    }
    batches++;
  }

  public Heartbeat.Milestones summary() {
    int count = (int) Math.min(batches, BATCHES);
    if (count == 0) {
      return Heartbeat.Milestones.NONE;
    }
    int[] medianMs = new int[afterMs.length];
    int[] slowMs = new int[afterMs.length];
    for (int milestone = 0; milestone < afterMs.length; milestone++) {
      int[] sorted = Arrays.copyOf(afterMs[milestone], count);
      Arrays.sort(sorted);
      medianMs[milestone] = sorted[(count - 1) / 2];
      slowMs[milestone] = sorted[(count * 9 - 1) / 10];
    }
    return new Heartbeat.Milestones(medianMs, slowMs);
  }
}
