package takt.engine.publish;

import java.util.Arrays;
import java.util.List;
import takt.api.connector.Logs.Tip;
import takt.base.StoredFormat;

/**
 * How far a sink's logs are known to be filled. They may in fact hold more.
 *
 * @param plan as the sink gave it when it was first opened
 * @param firstBatch the first batch that the sink takes
 * @param tips for each log, from where to look for its end
 */
public record AppendProgress(String plan, long firstBatch, Mark mark, List<Tip> tips) {
  public static final StoredFormat<AppendProgress> FORMAT =
      new StoredFormat<>("progress of logs", 1, AppendProgress.class);

  /**
   * The boundary before a batch, as users count them.
   *
   * @param entries how many each log has before it
   */
  public record Mark(long nextBatch, long[] entries) {
    Mark after(PreparedAppend step) {
      return across(step, step.nextBatch(), 1);
    }

    Mark before(PreparedAppend step) {
      return across(step, step.output().whole().batch(), -1);
    }

    private Mark across(PreparedAppend step, long batch, int sign) {
      long[] sums = new long[entries.length];
      Arrays.setAll(sums, log -> entries[log] + sign * step.counts()[log]);
      sums[sums.length - 1] +=
          sign; // The last log lists whole batches, with one entry for each batch or run of empty
      // ones.
      return new Mark(batch, sums);
    }
  }

  AppendProgress with(Mark nextMark, List<Tip> nextTips) {
    return new AppendProgress(plan, firstBatch, nextMark, nextTips);
  }
}
