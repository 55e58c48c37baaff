package takt.engine.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import takt.api.connector.LogException;
import takt.api.connector.Logs.Tip;

/**
 * Finds the mark from which a log that has lost its end can be filled again, by counting the rows
 * of earlier batches. A log that has lost all its rows starts again with the oldest batch that is
 * kept.
 */
final class RewindSearch {
  private RewindSearch() {}

  static void run(
      BatchPass.Context context,
      CommittedBatches outputs,
      AppendProgress from,
      int log,
      Consumer<AppendProgress> found) {
    Tip tip = from.tips().get(log);
    long batch = from.mark().nextBatch() - 1;
    if (from.mark().entries()[log] <= tip.entries()) {
      found.accept(from);
      return;
    }
    outputs.read(
        batch,
        read -> {
          if (read.isEmpty() && tip.expired() == tip.entries()) {
            found.accept(skippingToMark(from, log));
            return;
          }
          if (read.isEmpty()) {
            context
                .failed()
                .accept(
                    new LogException(
                        LogException.Kind.REFUSED,
                        "the sink, which has lost rows of batch "
                            + batch
                            + " that the store no longer has",
                        "Bring back the brokers that have them, or export the job and submit it with a new sink."));
            return;
          }
          new BatchPass(
              context,
              read.get(0),
              BatchPass.Start.fresh(context, read.get(0), any -> false, null),
              step ->
                  run(
                      context,
                      outputs,
                      from.with(from.mark().before(step), from.tips()),
                      log,
                      found));
        });
  }

  private static AppendProgress skippingToMark(AppendProgress from, int log) {
    List<Tip> tips = new ArrayList<>(from.tips());
    long entries = from.mark().entries()[log];
    tips.set(log, new Tip(entries, tips.get(log).offset(), tips.get(log).identity(), entries));
    return from.with(from.mark(), tips);
  }
}
