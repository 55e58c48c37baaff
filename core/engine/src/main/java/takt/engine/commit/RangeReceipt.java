package takt.engine.commit;

import java.util.List;
import takt.base.Message;

/**
 * Says that some workers have finished the batches since their last such message.
 *
 * @param batches only those in which any of them had a part; in order once they are merged
 */
@Message(tag = 13)
public record RangeReceipt(Progress progress, List<Receipt> batches) {}
