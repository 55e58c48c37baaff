package takt.engine.coordinator.job;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import takt.engine.coordinator.admission.InactiveParameterChange;
import takt.engine.job.JobRecord;
import takt.engine.job.Parameter;
import takt.engine.log.Head;

/** New values of a running job's parameters, until its attempt is fenced and they can be stored. */
final class ParameterChanges {
  private record Change(String name, String json, CompletableFuture<Long> done) {}

  private final JobEntry entry;
  private final List<Change> waiting = new ArrayList<>();

  ParameterChanges(JobEntry entry) {
    this.entry = entry;
  }

  /**
   * @param done gets the first batch that has the value
   */
  void add(String name, String json, CompletableFuture<Long> done) {
    waiting.add(new Change(name, json, done));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Stores the waiting values. They apply from the first batch that no attempt has committed. */
  void store(Head head, Runnable done) {
    List<Change> taken = List.copyOf(waiting);
    waiting.clear();
    JobRecord record = entry.record();
    List<Parameter> history = Parameter.neededFrom(record.parameters(), head.firstKept());
    for (Change change : taken) {
      history = new Parameter(change.name(), change.json(), head.committed() + 1).addedTo(history);
    }
    JobRecord next = record.withParameters(history);
    if (taken.isEmpty()) {
      done.run();
    } else if (head.ended()
        || JobRecord.FORMAT.encode(next).length > JobSupervisor.MAX_RECORD_BYTES) {
      String why = head.ended() ? "the job has ended" : InactiveParameterChange.HISTORY_FULL;
      taken.forEach(
          change -> change.done().completeExceptionally(new IllegalArgumentException(why)));
      done.run();
    } else {
      long from = head.shownCommitted(record.mode()) + 1;
      entry.store(
          next,
          () -> {
            taken.forEach(change -> change.done().complete(from));
            done.run();
          });
    }
  }
}
