package takt.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import takt.api.connector.Position;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.ExportStore;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.engine.log.Manifest;
import takt.platform.PrivateFiles;
import takt.runtime.LocalRun;

/** Writes a job's latest checkpoint to a folder or a bucket. */
public final class Exporter {
  /**
   * A running job keeps a checkpoint until two later ones count, so a slow copy may be overtaken.
   */
  private static final int TRIES = 3;

  private static final long ASK_AGAIN_MS = 200;
  private static final int ASKS_UNTIL_NOTICE = 10;

  /** Twice as long as a job takes to withdraw a change. */
  private static final int LOOKS_AT_A_CHANGE = 160;

  /** Asks a job's connectors what a job from its export must keep. */
  public interface Connectors {
    Export.Connectors of(JobRecord job, byte[] jar) throws IOException;

    /** See {@link Export#landmarks}. An export is made without them if they cannot be had. */
    default List<String> landmarks(Endpoint source, List<Position> cuts, Consumer<String> notices) {
      return List.of();
    }

    /** Replays a finished job through a batch, which needs its code and its input. */
    default LocalRun.Checkpoint stateAfter(JobHistory history, long batch, Consumer<String> notices)
        throws IOException {
      throw new TaktException(
          "job '%s' has finished without a checkpoint to go on from; 'takt export' can make one"
              .formatted(history.job().spec().name()));
    }
  }

  private Exporter() {}

  /** Has the leading coordinator ask the job's connectors, so the caller needs none of them. */
  public static Export export(TaktClient client, String job, Path folder, Consumer<String> notices)
      throws IOException {
    return export(client, job, folder, (record, jar) -> client.connectorFacts(record), notices);
  }

  /**
   * The folder must be missing or empty. It appears whole and durable, or not at all, and only its
   * owner can read it.
   */
  public static Export export(
      TaktClient client, String job, Path folder, Connectors connectors, Consumer<String> notices)
      throws IOException {
    Path target = folder.toAbsolutePath().normalize();
    requireFree(target);
    Path parent = PrivateFiles.createFolder(target.resolveSibling(""));
    Path draft = Files.createTempDirectory(parent, ".takt-export-");

    try {
      Export export = export(client, job, new FolderStore(draft), connectors, notices);
      for (Path file : filesBeforeFolders(draft)) {
        PrivateFiles.sync(file);
      }
      Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
      PrivateFiles.sync(parent);
      return export;
    } finally {
      for (Path file : filesBeforeFolders(draft)) {
        Files.deleteIfExists(file);
      }
    }
  }

  /**
   * The store must have no export. It has this one once the description is there, which is last.
   */
  public static Export export(
      TaktClient client,
      String job,
      ExportStore store,
      Connectors connectors,
      Consumer<String> notices)
      throws IOException {
    if (store.sizeOf(ExportStore.DESCRIPTION).isEmpty()) {
      Export export = writeLatest(client, job, store, connectors, notices);
      if (store.create(ExportStore.DESCRIPTION, Export.FORMAT.encode(export))) {
        return export;
      }
    }
    throw new TaktException(
        store
            + " has an export or an archive already; an export never replaces anything, so name a new prefix");
  }

  private static void requireFree(Path target) throws IOException {
    if (Files.exists(target)) {
      try (Stream<Path> entries =
          Files.isDirectory(target) ? Files.list(target) : Stream.of(target)) {
        if (entries.findAny().isPresent()) {
          throw new TaktException(
              target
                  + " exists and is not an empty folder; an export never replaces anything, so name a new one");
        }
      }
    }
  }

  private static Export writeLatest(
      TaktClient client,
      String job,
      ExportStore store,
      Connectors connectors,
      Consumer<String> notices)
      throws IOException {
    for (int overtaken = 0, asks = 0, looks = 0; ; ) {
      try (JobHistory history = client.history(job, notices)) {
        long replayed = lastToReplay(history);
        if (replayed >= 0) {
          return withOutputs(
              history,
              new PackWriter(
                      history, store, notices, connectors.stateAfter(history, replayed, notices))
                  .write(connectors));
        }
        requireCheckpoint(history.job(), history.head());
        // The record is read after the head, and may know nothing of the code of an older one.
        if (!client
            .catalog()
            .head(history.job())
            .checkpoint()
            .equals(history.head().checkpoint())) {
          continue;
        }
        if (mayWithdrawAChange(client, history)) {
          awaitChange(job, ++looks, notices);
          continue;
        }
        if (goesOnWithOneCode(history)) {
          return withOutputs(
              history, new PackWriter(history, store, notices, null).write(connectors));
        }
        requireActive(history.job());
      } catch (OvertakenException e) {
        if (++overtaken == TRIES) {
          throw e;
        }

        continue;
      }
      if (++asks == ASKS_UNTIL_NOTICE) {
        notices.accept("waiting for the job's first checkpoint since its upgrade");
      }
      client.hastenCheckpoint(job);
      Waits.sleep(ASK_AGAIN_MS);
    }
  }

  private static Export withOutputs(JobHistory history, Export export) {
    return export.withOutputs(history.job().traits().outputs());
  }

  /**
   * For a job that has finished without a checkpoint to go on from, the last batch that did not
   * know of its input's end, which closes all windows and fires all timers. Otherwise -1.
   */
  private static long lastToReplay(JobHistory history) {
    JobRecord job = history.job();
    Head head = history.head();
    long saved = head.checkpoint().batch();
    if (job.state() != JobState.FINISHED
        || job.mode().iterates()
        || (saved >= 0 && saved < head.committed())) {
      return -1;
    }
    for (long batch = head.committed(); batch >= job.spec().firstBatch(); ) {
      Manifest its = history.lineage(batch).get(0);
      if (!its.inputEnded()) {
        return its.revision() == job.spec().code().revision() ? batch : -1;
      }
      batch = Math.min(batch, its.batch()) - 1;
    }
    throw new TaktException(
        "job '%s' has had all its input in its first batch, so there is no state from before its end to go on from"
            .formatted(job.spec().name()));
  }

  /** Whether the job's record has a value or a skip that its archive has yet to confirm. */
  private static boolean mayWithdrawAChange(TaktClient client, JobHistory history) {
    JobRecord job = history.job();
    return job.state() == JobState.RUNNING
        && client
            .catalog()
            .archived(job)
            .filter(noted -> job.latestCode().revision() < noted.nextRevision())
            .filter(noted -> !noted.hasDecisionsOf(job))
            .isPresent();
  }

  private static void awaitChange(String job, int looks, Consumer<String> notices) {
    if (looks == ASKS_UNTIL_NOTICE) {
      notices.accept("waiting for the job's archive to take its last change");
    } else if (looks == LOOKS_AT_A_CHANGE) {
      throw new TaktException(
          "job '%s' waits for its archive to take a change, which it may yet withdraw; export it once the store is back, or cancel it first"
              .formatted(job));
    }
    Waits.sleep(ASK_AGAIN_MS);
  }

  /**
   * Whether every batch after the checkpoint runs the job's present code. An export holds no other,
   * since it may not hold the values of its options.
   */
  private static boolean goesOnWithOneCode(JobHistory history) {
    JobRecord job = history.job();
    long next = history.head().checkpoint().batch() + 1;
    return job.upgrade() == null
        && job.spec().firstBatchOfCode() <= next
        && (next > history.head().committed()
            || history.lineage(next).get(0).revision() == job.spec().code().revision());
  }

  private static void requireActive(JobRecord job) {
    if (!job.state().isActive()) {
      throw new TaktException(
          "job '%s' has been upgraded since its last checkpoint, so a job from an export would give other output; %s"
              .formatted(
                  job.spec().name(),
                  job.state() == JobState.FINISHED
                      ? "'takt replay' can make its batches again"
                      : "'takt resume' it, and export it as it runs"));
    }
  }

  private static List<Path> filesBeforeFolders(Path folder) throws IOException {
    try (Stream<Path> files = Files.exists(folder) ? Files.walk(folder) : Stream.empty()) {
      return files.sorted(Comparator.reverseOrder()).toList();
    }
  }

  private static void requireCheckpoint(JobRecord job, Head head) {
    long batch = head.checkpoint().batch();
    String name = "job '" + job.spec().name() + "'";
    if (job.state() == JobState.IMPORTING) {
      throw new TaktException(
          name + " has not got all its state yet; wait for its 'takt submit --from'");
    }

    if (batch < head.shownZero(job.mode())) {
      throw new TaktException(
          name
              + " has no checkpoint"
              + (job.mode().iterates() ? " of an iteration" : "")
              + (head.ended()
                  ? ", and has ended; 'takt replay' can make its batches again from the start"
                  : " yet; wait for one, or have it take one with 'takt stop'"));
    }
    if (head.ended() && batch == head.committed()) {
      throw new TaktException(
          name + " has ended with its checkpoint, so nothing could go on from that");
    }
  }
}
