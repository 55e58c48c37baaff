package takt.engine.remake;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Post;
import takt.engine.job.JobRecord;
import takt.engine.log.Head;
import takt.engine.log.Published;
import takt.engine.meta.Meta;
import takt.engine.meta.Paths;
import takt.engine.meta.Scope;
import takt.store.Remaking;

/**
 * Hears from readers of output that has no copy in reach, and has it made again. One {@link Remake}
 * runs at a time, beside the live jobs, and for the batch that has been wanted longest.
 */
public final class Remakes {
  private static final Logger LOG = LoggerFactory.getLogger(Remakes.class);
  private static final long REVIEW_MS = 250;

  /** A reader that has not asked for this long has gone, or has found its block. */
  private static final long WANTED_MS = 10_000;

  /** A run that has done its work stays this long, since its readers may come to want more. */
  private static final long IDLE_MS = 15_000;

  /** One that is still on its way is given up after this. Readers of a large cluster ask seldom. */
  private static final long DESERTED_MS = 180_000;

  private static final long REFUSED_MS = 20_000;
  private static final String TOPIC = "lost output";

  /** The batches of a range cannot be made, and nobody tries again for a while. */
  private record Refusal(
      long job, long firstBatch, long lastBatch, String sentence, long untilMs) {}

  private final Bench bench;
  private final Scope scope;

  /** By job and batch, when it was last asked for. Readers have a bounded window. */
  private final Map<Long, NavigableMap<Long, Long>> wanted = new LinkedHashMap<>();

  private final List<Refusal> refusals = new ArrayList<>();
  private @Nullable Remake running;
  private boolean starting;
  private boolean reviewing;
  private long usedAtMs;

  public Remakes(Bench bench, Post post) {
    this.bench = bench;
    scope = new Scope(bench.world());
    post.on(
        Remaking.Lost.class,
        (from, lost) ->
            post.send(
                from,
                new Remaking.Progress(
                    lost.ticket(), asked(lost.block().job(), lost.block().batch()))));
  }

  /** Frees the memory of the run under way, and returns whether there was one. */
  public boolean shed() {
    if (running != null) {
      running.fail("the heap of " + bench.workerId() + " is full", Remake.MORE_MEMORY);
    }
    return running != null;
  }

  private String asked(long job, long batch) {
    for (Refusal refusal : refusals) {
      if (refusal.job() == job && refusal.firstBatch() <= batch && batch <= refusal.lastBatch()) {
        return refusal.sentence();
      }
    }
    if (running == null || running.job().id() != job || !running.hasMade(batch)) {
      wanted.computeIfAbsent(job, unused -> new TreeMap<>()).put(batch, scope.millis());
      reviewSoon();
    }
    return "It is being made again from the input, on " + bench.workerId() + ".";
  }

  /** The pause also lets a reader's other requests arrive, so that the lowest is known. */
  private void reviewSoon() {
    if (!reviewing) {
      reviewing = true;
      scope.after(REVIEW_MS, this::review);
    }
  }

  private void review() {
    reviewing = false;
    long nowMs = scope.millis();
    for (Refusal refusal : List.copyOf(refusals)) {
      if (nowMs >= refusal.untilMs()) {
        refusals.remove(refusal);
        bench.reasons().clear(refusal.job(), TOPIC);
      }
    }
    wanted.values().forEach(all -> all.values().removeIf(askedMs -> nowMs - askedMs > WANTED_MS));
    if (running != null) {
      steer(running, nowMs);
    }
    wanted.values().removeIf(Map::isEmpty);
    if (running == null && !starting && !wanted.isEmpty()) {
      start(wanted.keySet().iterator().next());
    }
    if (running != null || starting || !refusals.isEmpty()) {
      reviewSoon();
    }
  }

  private void steer(Remake run, long nowMs) {
    long job = run.job().id();
    NavigableMap<Long, Long> batches = wanted.getOrDefault(job, new TreeMap<>());
    batches.keySet().removeIf(run::hasMade);
    Remake.Failure failure = run.failure();
    if (failure != null) {
      batches.subMap(failure.firstBatch(), true, failure.lastBatch(), true).clear();
      refuse(run, failure);
      end(run);
      return;
    }
    if (batches.keySet().stream().anyMatch(run::makes)) {
      usedAtMs = nowMs;
      batches.keySet().stream().filter(run::makes).forEach(run::want);
    }
    boolean othersWait =
        usedAtMs < nowMs && wanted.values().stream().anyMatch(some -> !some.isEmpty());
    if (nowMs - usedAtMs > (run.isStored() ? IDLE_MS : DESERTED_MS)
        || (othersWait && run.isStored())) {
      end(run);
    }
  }

  private void end(Remake run) {
    run.close();
    running = null;
    // The job goes to the back of the queue.
    NavigableMap<Long, Long> left = wanted.remove(run.job().id());
    if (left != null) {
      wanted.put(run.job().id(), left);
    }
  }

  private void refuse(Remake run, Remake.Failure failure) {
    JobRecord job = run.job();
    String sentence = "It cannot be made again, as " + failure.why() + ". " + failure.remedy();
    LOG.warn(
        "Batch {} of job {} has lost output. {}",
        failure.firstBatch(),
        job.spec().name(),
        sentence);
    Refusal refusal =
        new Refusal(
            job.id(),
            failure.firstBatch(),
            failure.lastBatch(),
            sentence,
            scope.millis() + REFUSED_MS);
    refusals.add(refusal);
    Published.read(
        new Meta(scope),
        job.spec(),
        published -> {
          if (published < failure.firstBatch() && refusals.contains(refusal)) {
            String what =
                "output of batch %d for the sink, which is lost and cannot be made again, as %s"
                    .formatted(failure.firstBatch(), failure.why());
            bench.reasons().waitsFor(job.id(), TOPIC, what, failure.remedy());
          }
        });
  }

  /** The record is read after the head, so it has every revision and parameter that is needed. */
  private void start(long job) {
    starting = true;
    Meta meta = new Meta(scope);
    meta.latest(
        Paths.head(job),
        head ->
            meta.list(
                Paths.JOBS,
                names ->
                    find(job, names, head == null ? Head.EMPTY : Head.FORMAT.decode(head.data()))));
  }

  private void find(long job, List<String> names, Head head) {
    if (names.isEmpty()) {
      starting = false;
      wanted.remove(job);
      return;
    }
    new Meta(scope)
        .recent(
            Paths.job(names.get(0)),
            found -> {
              JobRecord record = found == null ? null : JobRecord.FORMAT.decode(found.data());
              if (record != null && record.id() == job) {
                begin(record, head);
              } else {
                find(job, names.subList(1, names.size()), head);
              }
            });
  }

  private void begin(JobRecord job, Head head) {
    starting = false;
    NavigableMap<Long, Long> batches = wanted.getOrDefault(job.id(), new TreeMap<>());
    // A reader finds out by itself that retention has overtaken it.
    batches.keySet().removeIf(batch -> batch < head.firstKept() || batch > head.committed());
    if (!batches.isEmpty()) {
      usedAtMs = scope.millis();
      running = new Remake(bench, job, head, batches.firstKey());
    }
  }
}
