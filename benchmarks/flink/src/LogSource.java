import org.apache.flink.streaming.api.functions.source.legacy.RichParallelSourceFunction;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.reference.Txn;

/**
 * Emits the valid records of a synthetic log, one partition for each subtask, until the log ends or
 * the time is up. It stores no position, since the job is never restored.
 */
final class LogSource extends RichParallelSourceFunction<Event> {
  static final long BATCH_MS = 100;
  private static final int BLOCK = 256;

  private final String profile;
  private final long untilMs;
  private volatile boolean isCancelled;

  LogSource(String profile, long untilMs) {
    this.profile = profile;
    this.untilMs = untilMs;
  }

  @Override
  public void run(SourceContext<Event> out) {
    SyntheticLog log = new SyntheticLog(Profile.parse(profile));
    int partition = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
    byte[] block = new byte[BLOCK * Txn.BYTES];
    Event event = new Event();
    long offset = 0;
    while (offset < log.endOffset(partition)
        && !isCancelled
        && System.currentTimeMillis() < untilMs) {
      event.batch = (int) (log.logTimeMicros(partition, offset) / 1000 / BATCH_MS);
      long batchEnd = log.firstOffsetAt(partition, (event.batch + 1) * BATCH_MS);
      int count = (int) Math.min(BLOCK, batchEnd - offset);
      log.read(partition, offset, count, block, 0);
      synchronized (out.getCheckpointLock()) {
        for (int i = 0; i < count; i++) {
          Txn txn = Txn.at(block, i * Txn.BYTES);
          if (txn.valid()) {
            out.collect(fill(event, txn));
          }
        }
      }
      offset += count;
    }
  }

  private static Event fill(Event event, Txn txn) {
    event.txnId = txn.txnId();
    event.merchant = txn.merchant();
    event.timeMs = txn.timeMs();
    event.card = txn.card();
    event.cents = txn.amountCents();
    event.mcc = (short) txn.mcc();
    event.country = (short) txn.country();
    event.channel = (byte) txn.channel();
    return event;
  }

  @Override
  public void cancel() {
    isCancelled = true;
  }
}
