package takt.api.connector;

import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A provider whose pinned sinks keep up with the system that has them. Only Takt's own connectors
 * can be such. Its {@link #widen} also takes further outputs, which come just before the rejects.
 */
public interface TendedSinks extends SinkProvider {
  /**
   * How far a job has come.
   *
   * @param reached null until the sink is opened
   * @param nextBatch the first that is not committed
   */
  record Standing(LogSink.@Nullable Opening reached, long nextBatch, long submittedAtMs) {}

  /** Gives a pinned sink in which a change applies from a batch on. It must not block. */
  interface Dating {
    String pinnedFrom(long batch);
  }

  /**
   * A change that a pinned sink needs.
   *
   * @param why a clause for the job's events
   * @param movesRows whether it gives some rows another log
   */
  record Amendment(String why, boolean movesRows, Dating dating) {}

  /** Adds to a sink that has just been pinned what only Takt's own connectors keep. */
  String completed(String pinned, String address) throws IOException;

  /** Takes the place of {@link #repin(String, String, SinkContext)}. */
  String repin(String pinned, String address, SinkContext context, Standing job) throws IOException;

  /** Is asked now and then while the job runs. Blocks. */
  Optional<Amendment> review(String pinned, SinkContext context, LogSink.Opening reached)
      throws IOException;
}
