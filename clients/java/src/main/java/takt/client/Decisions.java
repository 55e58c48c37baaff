package takt.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.World;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.log.Manifest;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.pick.BatchFinder;
import takt.engine.pick.RecordId;
import takt.engine.pick.RowPicks;
import takt.runtime.RowPicker.Picked;
import takt.store.Blocks;

/**
 * Gives what one job commits for single records of its input. Only their rows come to this process.
 * Thread-safe.
 */
public final class Decisions implements AutoCloseable {
  /** Beyond so many records that are waited for, a call fails at once. */
  private static final int MAX_WAITING = 250_000;

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Call(RecordId record, CompletableFuture<Decision> answer) {}

  private final Scope scope;
  private final RowPicks picks;
  private final Room room;
  private final Runnable deleted;
  private final BatchFinder finder;
  private final Metastore.Watch watch;
  private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isTaking = new AtomicBoolean();
  private final Map<RecordId, List<CompletableFuture<Decision>>> waiting = new HashMap<>();
  private DecisionTexts texts;
  private volatile JobRecord job;
  private volatile @Nullable DecideException end;

  /** On the loop. */
  Decisions(
      World world, Blocks blocks, RowPicks picks, JobRecord job, Room room, Runnable deleted) {
    this.room = room;
    this.deleted = deleted;
    this.picks = picks;
    this.job = job;
    // What one job's log or rows cause must not end the loop, which serves all jobs.
    scope =
        new Scope(world)
            .containing(
                defect ->
                    end(
                        new DecideException(
                            503,
                            "the job's output cannot be read ("
                                + defect
                                + "), so the outcome is open; call again with the same key")));
    texts = new DecisionTexts(job.traits().outputs());
    finder = new BatchFinder(scope, blocks, job.id(), new Found());
    watch = world.metastore().watch(MetastorePaths.job(job.spec().name()), () -> readJob(() -> {}));
    readJob(() -> {});
  }

  /** The job's record, as this process last heard of it. */
  public JobRecord job() {
    return job;
  }

  /** Blocks until {@link #job} is as new as any record that this client has read. */
  public void catchUp() {
    CompletableFuture<Boolean> read = new CompletableFuture<>();
    scope.execute(() -> readJob(() -> read.complete(true)));
    if (Waits.atMost(PATIENCE, read).isEmpty()) {
      throw new UnavailableException("the job's record cannot be read");
    }
  }

  /** False once this is closed, or the job has been deleted. */
  public boolean isOpen() {
    return end == null;
  }

  /**
   * Completes once the record's batch is committed, on a thread that must not be held up. It fails
   * only with a {@link DecideException}. Cancel it if it is no longer wanted.
   */
  public CompletableFuture<Decision> of(RecordId record) {
    Call call = new Call(record, new CompletableFuture<>());
    calls.add(call);
    if (isTaking.compareAndSet(false, true)) {
      scope.world().loop().execute(this::takeCalls);
    }
    return call.answer;
  }

  @Override
  public void close() {
    scope
        .world()
        .loop()
        .execute(
            () ->
                end(
                    new DecideException(
                        503,
                        "this gateway has let go of the job, so the outcome is open; call again with the same key")));
  }

  private void takeCalls() {
    isTaking.set(false);
    List<RecordId> sought = new ArrayList<>();
    for (Call call = calls.poll(); call != null; call = calls.poll()) {
      DecideException refusal = end;
      if (refusal != null || waiting.size() >= MAX_WAITING) {
        call.answer.completeExceptionally(
            refusal != null
                ? refusal
                : new DecideException(503, MAX_WAITING + " records wait for their rows"));
        continue;
      }
      List<CompletableFuture<Decision>> its =
          waiting.computeIfAbsent(call.record, first -> new ArrayList<>(1));
      if (its.isEmpty()) {
        sought.add(call.record);
      }
      its.removeIf(CompletableFuture::isDone);
      its.add(call.answer);
    }
    if (!sought.isEmpty()) {
      finder.find(sought);
    }
  }

  private void readJob(Runnable then) {
    String name = job.spec().name();
    new MetastoreCalls(scope)
        .recent(
            MetastorePaths.job(name),
            found -> {
              JobRecord now = found == null ? null : JobRecord.FORMAT.decode(found.data());
              if (now == null || now.id() != job.id()) {
                // Each record here is in the topic, where the next job of this name may find it.
                end(
                    new DecideException(
                        503,
                        "job '"
                            + name
                            + "' has been deleted, but the record is stored, so the outcome is open; call again with the same key"));
                deleted.run();
                return;
              }
              if (!now.traits().outputs().equals(job.traits().outputs())) {
                texts = new DecisionTexts(now.traits().outputs());
              }
              job = now;
              then.run();
            });
  }

  private void end(DecideException cause) {
    end = cause;
    scope.close();
    finder.close();
    watch.cancel();
    fail(List.copyOf(waiting.keySet()), cause);
  }

  /** False, with none answered, if the rows of several records are too much together. */
  private boolean tryToAnswer(Manifest batch, List<RecordId> records, Picked picked) {
    boolean isOne = records.size() <= 1;
    if (picked.weightBytes() > RowPicks.LIMIT_BYTES && !isOne) {
      return false;
    }
    try {
      answer(batch, records, picked);
      return true;
    } catch (NoRoomException e) {
      if (isOne || !e.isLasting()) {
        fail(records, DecideException.ofRows(batch.batch(), e));
        return true;
      }
      return false;
    }
  }

  private void answer(Manifest batch, List<RecordId> records, Picked picked) {
    String scored = "the record was scored in batch " + batch.batch();
    if (!picked.hasPlaces()) {
      fail(
          records,
          new DecideException(
              410, scored + " by an earlier release, whose rows do not name their records"));
    } else if (picked.weightBytes() > RowPicks.LIMIT_BYTES) {
      String why = "%s, but its rows take over %d MiB; read them from the job's outputs";
      fail(records, new DecideException(507, why.formatted(scored, RowPicks.LIMIT_BYTES >> 20)));
    } else {
      try (Room.Part own = room.part()) {
        texts.write(
            records,
            picked.rows(),
            own,
            (record, json) -> {
              Decision decision =
                  new Decision(batch.batch(), record.partition(), record.offset(), json);
              take(record).forEach(answer -> answer.complete(decision));
            });
      }
    }
  }

  private void fail(List<RecordId> records, DecideException cause) {
    records.forEach(record -> take(record).forEach(answer -> answer.completeExceptionally(cause)));
  }

  private List<CompletableFuture<Decision>> take(RecordId record) {
    return Objects.requireNonNullElse(waiting.remove(record), List.of());
  }

  private final class Found implements BatchFinder.Listener {
    @Override
    public void found(Scope work, Manifest batch, List<RecordId> records, Runnable done) {
      if (batch.batch() < job.spec().firstBatch()) {
        gone(records);
        done.run();
      } else if (batch.revision() > job.spec().code().revision()) {
        readJob(work.guard(() -> pick(work, batch, records, done)));
      } else {
        pick(work, batch, records, done);
      }
    }

    /** Records whose rows are too much together are asked for in halves. */
    private void pick(Scope work, Manifest batch, List<RecordId> records, Runnable done) {
      picks.pick(
          work,
          batch,
          records,
          picked -> {
            int half = records.size() / 2;
            if (!tryToAnswer(batch, records, picked)) {
              pick(
                  work,
                  batch,
                  records.subList(0, half),
                  () -> pick(work, batch, records.subList(half, records.size()), done));
            } else {
              done.run();
            }
          });
    }

    @Override
    public void gone(List<RecordId> records) {
      fail(
          records,
          new DecideException(
              410, whyGone(job.spec().name(), job.spec().firstBatch(), job.spec().sink())));
    }
  }

  /** Says that a job lacks a record's rows, and where they are. */
  static String whyGone(String job, long firstBatch, Endpoint sink) {
    String when =
        firstBatch > 0
            ? "before job '%s' went on from an export or archive at batch %d, or in a batch that it has removed since"
                .formatted(job, firstBatch)
            : "in a batch that job '%s' no longer keeps".formatted(job);
    String where =
        !sink.equals(Endpoint.STORE)
            ? "its rows were published to the job's sink"
            : "'takt replay --from' an earlier export makes its rows again";
    return "the record was stored and scored " + when + "; " + where;
  }
}
