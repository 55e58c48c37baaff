package takt.server.replay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import takt.client.JobHistory;
import takt.runtime.LocalRun;

/** Makes the state of a job that has finished without a checkpoint, by a replay in this process. */
public final class FinishedState {
  private FinishedState() {}

  public static LocalRun.Checkpoint after(JobHistory history, long batch, Consumer<String> notices)
      throws IOException {
    OfflineReplay replay = new OfflineReplay(history, null, batch, batch);
    notices.accept(
        "the job has no checkpoint to go on from, so it is replayed from " + replay.start());
    Path scratch = Files.createTempDirectory("takt-export-");
    try {
      return replay.stateAtEnd(scratch);
    } finally {
      FileUtils.deleteQuietly(scratch.toFile());
    }
  }
}
