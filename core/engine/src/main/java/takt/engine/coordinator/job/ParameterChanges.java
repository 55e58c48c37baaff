package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import takt.engine.job.Archiving;
import takt.engine.job.ChangeToken;
import takt.engine.job.EarlierValues;
import takt.engine.job.Export;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Parameter;
import takt.engine.log.Head;

/** New values of a job's parameters, until the job is fenced and they can be stored. */
public final class ParameterChanges {
  /**
   * @param standIn what stands for this value in a job that is being imported, or empty
   * @param revision of the code that has checked it
   * @param done gets the first batch that has the value
   */
  public record Change(
      String name,
      String json,
      String standIn,
      int revision,
      ChangeToken token,
      CompletableFuture<Long> done)
      implements Request {
    @Override
    public JobRecord appliedTo(JobRecord job, Head head) {
      return with(this, job, head);
    }

    @Override
    public long firstBatch(JobRecord job, long committed) {
      return job.firstBatchOfLatestCode(committed);
    }
  }

  /** A change of the parameters' history. */
  interface Request {
    ChangeToken token();

    CompletableFuture<Long> done();

    long firstBatch(JobRecord job, long committed);

    /** Throws {@link IllegalArgumentException} to refuse. */
    JobRecord appliedTo(JobRecord job, Head head);
  }

  private final JobEntry entry;
  private final ValueMover mover;
  private final List<Request> waiting = new ArrayList<>();

  /** The tokens of values and skips that this leader has stored, while the record has them. */
  private final Set<ChangeToken> tokens = new HashSet<>();

  ParameterChanges(JobEntry entry, ValueMover mover) {
    this.mover = mover;
    this.entry = entry;
  }

  void add(Request change) {
    waiting.add(change);
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /**
   * Stores the waiting values. They apply from the first batch that no attempt has committed, and
   * that no earlier code will run.
   */
  void store(Head head, Runnable done) {
    JobRecord before = entry.record();
    JobRecord next =
        before.withParameters(Parameter.dated(before.parameters(), head.committed() + 1));
    List<Runnable> answers = new ArrayList<>();
    List<Request> taken = List.copyOf(waiting);
    waiting.clear();
    tokens.removeIf(token -> !token.isIn(before));
    if (!taken.isEmpty()) {
      next = EarlierValues.neededFrom(mover.moved(next), head.firstLineage());
    }
    for (Request change : taken) {
      try {
        long from = change.token().resultIn(next).orElse(firstShown(change, next, head));
        next =
            change.token().isIn(next)
                ? next
                : change.token().addedTo(change.appliedTo(next, head), from);
        tokens.add(change.token());
        answers.add(() -> change.done().complete(from));
      } catch (IllegalArgumentException e) {
        change.done().completeExceptionally(e);
      }
    }
    Runnable stored =
        () -> {
          answers.forEach(Runnable::run);
          done.run();
        };
    if (next.equals(before)) {
      stored.run();
    } else {
      entry.store(next, stored);
    }
  }

  /** The record with an earlier one's values. A repeat of a request since is then a new one. */
  JobRecord takenBack(JobRecord job, JobRecord earlier) {
    JobRecord next = job.withParameters(earlier.parameters());
    for (ChangeToken token : tokens) {
      next = token.isIn(earlier) ? next : token.removedFrom(next);
    }
    return next;
  }

  private static long firstShown(Request change, JobRecord job, Head head) {
    long ahead = change.firstBatch(job, head.committed()) - head.committed();
    return head.shownCommitted(job.mode()) + ahead;
  }

  private static JobRecord with(Change change, JobRecord job, Head head) {
    if (head.ended()) {
      throw new IllegalArgumentException("the job has ended");
    }
    if (head.committed() >= 0 && head.isLoading(job.mode())) {
      throw new IllegalArgumentException(
          "the job has loaded input with the old value, and its load is part of batch 0; set the"
              + " value once that batch is committed, or submit anew and give it as an option");
    }
    if (change.revision() != job.latestCode().revision()) {
      throw new IllegalArgumentException("the job was upgraded meanwhile; try again");
    }
    List<Parameter> history = job.parameters();
    List<Parameter> filledIn =
        job.state() == JobState.IMPORTING
            ? history.stream().map(each -> filledIn(each, change)).toList()
            : history;
    Archiving archiving = job.spec().archiving();
    if (job.state() == JobState.IMPORTING
        && archiving != null
        && archiving.originalJob() != null
        && filledIn.equals(history)) {
      throw new IllegalArgumentException(
          "the job must first make the archived job's batches again; try again once it runs");
    }
    long from = job.firstBatchOfLatestCode(head.committed());
    JobRecord next =
        job.withParameters(
            filledIn.equals(history)
                ? new Parameter(change.name(), change.json(), from).addedTo(history)
                : filledIn);
    // A file that is filled in takes the room that it took in the exported job.
    if (filledIn.equals(history) && next.sizeBytes() > JobRecord.MAX_BYTES) {
      throw new IllegalArgumentException(
          "the job's record is full: it holds %d kB of values, and replaced ones leave it only after a checkpoint, which an archive must have too. Try again in some seconds, or give a large value as a file"
              .formatted(JobRecord.MAX_BYTES / 1000));
    }
    return next;
  }

  private static Parameter filledIn(Parameter value, Change change) {
    boolean standsIn =
        !value.drops()
            && value.name().equals(change.name())
            && (value.json().equals(change.standIn())
                || value.json().equals(Export.shortReference(change.standIn())));
    return standsIn ? new Parameter(value.name(), change.json(), value.fromBatch()) : value;
  }
}
