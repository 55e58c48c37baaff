package takt.engine.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobRecord;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.SpentTokens;
import takt.engine.meta.Tombstone;
import takt.engine.policy.SpaceTuning;

/**
 * The jobs whose blocks may be deleted. That the metastore lacks a job is no reason, since it may
 * be an old copy. A submission has a tombstone too, from before its first block until its record is
 * stored, so one that is cut short leaves nothing behind.
 */
public final class Tombstones {

  private final Reign reign;
  private final Set<Long> reserved;

  /** By job, and oldest first. */
  private final Map<Long, Tombstone> stored = new LinkedHashMap<>();

  /** The first is being written. There is at most one for each job and submission. */
  private final Deque<Addition> additions = new ArrayDeque<>();

  private long lastNumber;
  private SpentTokens spent = SpentTokens.NONE;

  /** Of the tombstones' parent. Each addition raises it, so that none is applied twice. */
  private int version;

  private record Addition(
      long job,
      boolean holdsInput,
      @Nullable JobRecord deleted,
      List<Change> also,
      Runnable done) {}

  Tombstones(Reign reign, Set<Long> reserved) {
    this.reign = reign;
    this.reserved = reserved;
  }

  void load(MetastoreCalls meta, Runnable done) {
    meta.list(
        MetastorePaths.DELETED,
        names -> {
          for (Tombstone one : Tombstone.parseAll(names)) {
            stored.put(one.job(), one);
            lastNumber = one.number();
          }
          meta.recent(
              MetastorePaths.DELETED,
              parent -> {
                // It is missing only from a metastore that was replaced, which ends this node.
                version = parent == null ? Metastore.NO_VERSION : parent.version();
                spent = parent == null ? SpentTokens.NONE : SpentTokens.of(parent.data());
                done.run();
              });
        });
  }

  boolean has(long job) {
    return stored.containsKey(job);
  }

  /** Whether a request with this token has changed a job of this name that is deleted now. */
  public boolean has(String name, ChangeToken token) {
    return spent.has(name, token);
  }

  /** Finds those of these jobs that were deleted, and hold no input. */
  void findFreed(Set<Long> jobs, Consumer<Set<Long>> found) {
    // A submission has a tombstone too, until its record is stored.
    Map<String, Long> byPath =
        jobs.stream()
            .filter(job -> !reserved.contains(job))
            .map(stored::get)
            .filter(Objects::nonNull)
            .collect(Collectors.toMap(Tombstone::path, Tombstone::job));
    new MetastoreCalls(reign.scope())
        .recentOf(
            byPath.keySet().stream().sorted().toList(),
            entries ->
                found.accept(
                    entries.entrySet().stream()
                        .filter(entry -> !Tombstone.holdsInput(entry.getValue().data()))
                        .map(entry -> byPath.get(entry.getKey()))
                        .collect(Collectors.toCollection(TreeSet::new))));
  }

  /**
   * Stores a job's tombstone, in one write with other changes, and drops the oldest of too many.
   */
  public void add(
      long job, boolean holdsInput, @Nullable JobRecord deleted, List<Change> also, Runnable done) {
    additions.add(new Addition(job, holdsInput, deleted, also, done));
    if (additions.size() == 1) {
      write(additions.element());
    }
  }

  private void write(Addition addition) {
    Tombstone next = new Tombstone(++lastNumber, addition.job());
    List<Change> changes = new ArrayList<>(addition.also());
    SpentTokens more = addition.deleted() == null ? spent : spent.with(addition.deleted());
    changes.add(
        new Metastore.Update(MetastorePaths.DELETED, version, SpentTokens.FORMAT.encode(more)));
    byte[] content = Tombstone.content(addition.holdsInput());
    changes.add(new Metastore.Create(next.path(), content));
    if (stored.size() >= SpaceTuning.TOMBSTONES_KEPT) {
      stored.values().stream()
          .filter(one -> !reserved.contains(one.job()))
          .findFirst()
          .ifPresent(oldest -> changes.add(lift(oldest.job())));
    }
    reign.write(
        changes,
        next.path(),
        content,
        () -> {
          version = Metastore.versionAfter(version);
          stored.put(next.job(), next);
          spent = more;
          additions.remove();
          if (!additions.isEmpty()) {
            write(additions.element());
          }
          addition.done().run();
        });
  }

  /** Runs a task that stores blocks of a job, once they are sure to be deleted with it. */
  public void beforeBlocksOf(long job, Runnable task) {
    if (reserved.contains(job)) {
      add(job, false, null, List.of(), task);
    } else {
      task.run();
    }
  }

  /**
   * The change that removes a tombstone. It goes with the making of a submission's record. It can
   * be applied only once, so a try that comes late cannot bring a deleted job back.
   */
  public Change lift(long job) {
    return new Metastore.Delete(requireNonNull(stored.remove(job)).path());
  }
}
