package takt.cli.jobs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import takt.client.JobReader;
import takt.client.NotFoundException;
import takt.client.Reading;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.runtime.rows.Output;
import takt.server.replay.OfflineReplay;

/**
 * Hands on each confirmed batch's stored rows in place of those that a replay made. A reject's
 * reason may be worded by the JDK, and so is in no digest.
 */
final class CommittedRejects implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final TaktClient client;
  private final String job;
  private @Nullable JobReader reader;
  private @Nullable String doubt;

  CommittedRejects(TaktClient client, String job) {
    this.client = client;
    this.job = job;
  }

  OfflineReplay.Listener into(OfflineReplay.Listener printer) {
    return (batch, records, digest, revision, made) ->
        printer.confirmed(
            batch, records, digest, revision, doubt == null ? stored(batch, made) : made);
  }

  /** What to tell the user if some rows were not the stored ones. */
  Optional<String> doubt() {
    return Optional.ofNullable(doubt);
  }

  private List<byte[]> stored(long batch, List<byte[]> otherwise) {
    try {
      if (reader == null) {
        reader = client.read(job, Reading.from(batch));
        reader.giveUpAfter(PATIENCE);
        reader.narrowTo(Output.REJECTS);
      }
      if (reader.next() == null) {
        throw new NotFoundException("the job has no such batch");
      }
      List<byte[]> rows = new ArrayList<>();
      for (byte[] piece = reader.nextRows(); piece != null; piece = reader.nextRows()) {
        rows.add(piece);
      }
      return rows;
    } catch (TaktException e) {
      doubt =
          "from batch %d on, the rejects' reasons are worded by this JVM, since the committed ones cannot be read: %s"
              .formatted(batch, e.getMessage());
      return otherwise;
    }
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
  }
}
