package takt.engine.publish;

import java.util.function.Consumer;
import takt.api.connector.LogException;

/**
 * Finds the mark from which a log that has lost its end can be filled again, by counting the rows
 * of earlier batches.
 */
final class Rewind {
  private Rewind() {}

  static void run(
      Pass.Site site, OutputLog outputs, Appended from, int log, Consumer<Appended> found) {
    long have = from.tips().get(log).entries();
    long batch = from.mark().nextBatch() - 1;
    if (from.mark().entries()[log] <= have) {
      found.accept(from);
      return;
    }
    outputs.read(
        batch,
        read -> {
          if (read.isEmpty()) {
            site.failed()
                .accept(
                    new LogException(
                        LogException.Kind.REFUSED,
                        "the sink, which has lost rows of batch "
                            + batch
                            + " that the store no longer has",
                        "Bring back the brokers that have them, or export the job and submit it with a new sink."));
            return;
          }
          new Pass(
              site,
              read.get(0),
              any -> false,
              null,
              step ->
                  run(site, outputs, from.with(from.mark().before(step), from.tips()), log, found));
        });
  }
}
