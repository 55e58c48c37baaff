package takt.client;

import java.io.IOException;
import java.util.Set;
import java.util.function.Consumer;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Parameter;

/** Gives a job that has been submitted from an export its state and its files, and starts it. */
record Importer(TaktClient client, ExportFolder from) {
  /**
   * @param token of the submission
   */
  void complete(String name, String token, Consumer<String> notices) throws IOException {
    JobRecord job = client.catalog().jobOrThrow(name);
    if (!job.traits().token().equals(token)) {
      throw NotFoundException.deleted(name);
    }
    try {
      store(job, notices);
      client.act(job, "imported", "");
    } catch (UnavailableException e) {
      throw e;
    } catch (IOException | RuntimeException | Error refusal) {
      withdraw(job, refusal, notices);
      throw refusal;
    }
  }

  private void store(JobRecord job, Consumer<String> notices) throws IOException {
    try (JobHistory history = client.history(job.spec().name(), notices)) {
      if (history.job().id() != job.id()) {
        throw NotFoundException.deleted(job.spec().name());
      }
      history.storeCheckpoint(from);
    }
    for (Parameter file : from.files()) {
      // The job lacks a parameter that its code drops, and gets a file once for all its uses.
      if (client.latest(job).parameters().contains(file)) {
        client.setFile(job, file.name(), from.read(file), false);
      }
    }
  }

  /** A job that cannot get all it needs would only keep its name and hold its input. */
  private void withdraw(JobRecord job, Throwable refusal, Consumer<String> notices) {
    try {
      if (client.latest(job).state() == JobState.IMPORTING) {
        client.delete(job, Set.of());
      }
    } catch (NotFoundException deletedMeanwhile) {
      // Nothing is left of it.
    } catch (RuntimeException e) {
      refusal.addSuppressed(e);
      notices.accept("the job is left importing; remove it with 'takt delete'");
    }
  }
}
