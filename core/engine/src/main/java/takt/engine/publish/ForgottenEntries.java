package takt.engine.publish;

import java.util.Map;
import java.util.TreeMap;
import takt.api.connector.LogException;
import takt.engine.job.SinkRoute;

/**
 * Tells the entries that a log has already from those which the job wrote after the backup from
 * which its cluster was restored. Both have the job's indexes, and a publisher passes over entries
 * by their count. Used on the loop.
 *
 * <p>A {@link WriterNotice} comes before every write, and is given only for a log whose entries are
 * all explained. A restore forgets the later notices, and starts an attempt above those that it
 * keeps. So an entry is explained if its batch was committed by an attempt no later than the log's
 * notice. A forgotten one takes the index of a later attempt's entry, or of none.
 */
final class ForgottenEntries {
  /** A log had this many entries while no later batch was committed. */
  private record Found(long entries, long lastBatch) {}

  private final SinkRoute route;
  private final WrittenBound written;
  private final long listedBefore;
  private final Map<Integer, Found> ahead = new TreeMap<>();

  /**
   * @param listedBefore the digests in the sink vouch for earlier batches; see {@link ListingCheck}
   */
  ForgottenEntries(SinkRoute route, WrittenBound written, long listedBefore) {
    this.route = route;
    this.written = written;
    this.listedBefore = listedBefore;
  }

  /** The notice that a log must have for its entries to be those of this batch. */
  long noticeNeededFor(CommittedBatch batch) {
    return batch.whole().batch() < listedBefore ? 0 : batch.attempt();
  }

  /** Notes that a log has more entries than are released. Calls back once they can be checked. */
  void foundAhead(int log, long entries, Runnable noted) {
    written.findLastCommitted(
        lastBatch -> {
          ahead.put(log, new Found(entries, lastBatch));
          noted.run();
        });
  }

  /** Whether some log's entries have yet to be matched by released ones. */
  boolean awaitsReleases() {
    return !ahead.isEmpty();
  }

  /** Whether a log had more entries than all batches give it that were committed by then. */
  boolean hasSurplus(int log, long releasedEntries, long releasedThrough) {
    Found found = ahead.get(log);
    if (found != null && releasedEntries >= found.entries()) {
      ahead.remove(log);
      return false;
    }
    return found != null && releasedThrough >= found.lastBatch();
  }

  LogException refusal(int log, long firstEntry, long batch) {
    return new LogException(
        LogException.Kind.LOST,
        "log %d of %s has rows that this job does not know, from its row %d on, as after a restore of the cluster. Going on would drop the rows of batch %d or later ones in their place."
            .formatted(log, route.about("the sink"), firstEntry, batch),
        LogException.USE_NEW_SINK);
  }
}
