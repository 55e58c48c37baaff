package takt.engine.commit;

import java.util.List;
import takt.base.Added;
import takt.base.Message;

/**
 * Says that some workers have finished the batches since their last such message.
 *
 * @param batches only those in which any of them had a part; in order once they are merged
 * @param confirmed with pairs, the sum of their places' levels, from the first of the batches on
 * @param taken likewise the total that all of them have computed with
 */
@Message(tag = 13)
public record RangeReceipt(
    Progress progress,
    List<Receipt> batches,
    @Added(6) List<Level> confirmed,
    @Added(6) List<Level> taken) {
  /** Without pairs. */
  public RangeReceipt(Progress progress, List<Receipt> batches) {
    this(progress, batches, List.of(), List.of());
  }
}
