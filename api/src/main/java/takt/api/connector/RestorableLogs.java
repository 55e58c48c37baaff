package takt.api.connector;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Logs in which a job from an archive, the <em>restored job</em>, can go on while the archived job
 * may still run. Both open the same plan, and have the same row for each index. They may differ in
 * the last log, where empty batches share entries by chance. Only Takt's own connectors can be
 * such.
 */
public interface RestorableLogs extends Logs {
  /** A sink that has such logs. */
  interface Origin extends LogSink {
    /**
     * Adds to a new opening's plan which system has the logs, so that no other at its address gets
     * entries. Nodes of 0.4.0 cannot read the result. Blocks.
     */
    Opening tiedToItsSystem(Opening opening) throws IOException;

    /**
     * Adds to such a plan whether the logs are {@linkplain GatedLogs gated}. Nodes of 0.5.0 cannot
     * read the result. Blocks.
     */
    Opening withItsGate(Opening opening) throws IOException;

    /** What a plan lacks of the outputs that upgrades have added since. It must not block. */
    Optional<Extension> extensionOf(String plan) throws IOException;
  }

  /**
   * Further logs of a sink.
   *
   * @param plan takes the place of the one before
   * @param firstLog the number of the first. The logs from there on come after the new ones.
   * @param tips from where to look for their ends
   */
  record Extension(String plan, int firstLog, List<Tip> tips) {
    /** The tips of all logs, from those of the earlier ones. */
    public List<Tip> tipsAmong(List<Tip> earlier) {
      List<Tip> all = new ArrayList<>(earlier);
      all.addAll(firstLog, tips);
      return all;
    }
  }

  /** A provider whose sinks have such logs. */
  interface Provider extends SinkProvider {
    /**
     * Takes the place of {@link #pinFrom} for a restored job.
     *
     * @param reached the archived job's plan, and its logs' tips
     * @return empty, having changed nothing, if the address is of other logs than those
     * @throws IllegalArgumentException if it is of those, and would give them other entries
     */
    Optional<String> pinToTakeOver(
        String address, String facts, LogSink.Opening reached, SinkContext context)
        throws IOException;
  }

  /**
   * From now on a {@link #find} or {@link #append} of the last log succeeds only if no later
   * generation had {@linkplain #takeOver taken over} when that log had its tip. Otherwise it fails
   * with {@link LogException.Kind#LOST}.
   */
  void writeAs(int generation);

  /** Of the jobs that call it with one generation, the first wins, as in {@link #claimFrom}. */
  CompletableFuture<Void> takeOver(int generation);

  /** The inverse of {@link #encode(WholeBatch)}, for an entry of any generation. */
  WholeBatch decode(Entry listed) throws IOException;
}
