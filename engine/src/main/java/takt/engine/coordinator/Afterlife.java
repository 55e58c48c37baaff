package takt.engine.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.meta.Meta;
import takt.engine.meta.Paths;
import takt.engine.meta.Scope;
import takt.engine.plan.Control;
import takt.engine.plan.Heartbeat;
import takt.store.Floors;

/**
 * Looks after a job that does not run: takes it off the workers, tells them its floors, and in the
 * end deletes it.
 */
final class Afterlife {
  private final Term term;
  private final Meta meta;
  private final long job;

  /** The incarnations of the workers that have been sent the floors. */
  private final Set<Long> told = new HashSet<>();

  private @Nullable Floors floors;

  Afterlife(Term term, Scope scope, long job) {
    this.term = term;
    this.job = job;
    meta = new Meta(scope);
    meta.recent(
        Paths.head(job),
        found -> {
          if (found != null && floors == null) {
            floors = Head.FORMAT.decode(found.data()).floors(job, List.of());
          }
        });
  }

  void floorsAre(Floors latest) {
    floors = latest;
    told.clear();
  }

  void heard(int seat, Heartbeat heartbeat) {
    if (heartbeat.job(job) != null) {
      term.send(seat, new Control.Unload(term.epoch(), job));
    }
    if (floors != null
        && Arrays.stream(heartbeat.storedJobs()).anyMatch(id -> id == job)
        && told.add(heartbeat.self().incarnation())) {
      term.send(seat, new Control.Trim(term.epoch(), floors));
    }
  }

  /** Removes the job from the metastore. Workers drop its blocks when they next list them. */
  void delete(JobRecord record, Runnable done) {
    meta.list(
        Paths.head(job),
        tail ->
            meta.recent(
                Paths.published(job),
                published -> {
                  List<String> paths =
                      new ArrayList<>(
                          tail.stream().map(name -> Paths.head(job) + "/" + name).toList());
                  paths.add(Paths.head(job));
                  paths.add(Paths.job(record.spec().name()));
                  if (published != null) {
                    paths.add(Paths.published(job));
                  }
                  term.write(
                      paths.stream().<Metastore.Change>map(Metastore.Delete::new).toList(),
                      Paths.head(job),
                      null,
                      () -> {
                        term.office()
                            .events()
                            .add(Insight.Kind.JOB, record.spec().name(), "deleted");
                        done.run();
                      });
                }));
  }
}
