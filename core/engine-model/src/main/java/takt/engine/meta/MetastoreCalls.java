package takt.engine.meta;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.base.Metastore.Found;

/** Metastore calls that try again until they know the answer, or their scope ends. */
public final class MetastoreCalls {
  private static final long RETRY_MS = 50;

  /** Enough to hide the round trips, and so few that none waits long for its answer. */
  private static final int READS_AT_ONCE = 64;

  private final Scope scope;
  private final Metastore store;

  public MetastoreCalls(Scope scope) {
    this.scope = scope;
    store = scope.metastore();
  }

  /** Reads an entry as it stood at some moment after the call; null if it is missing. */
  public void latest(String path, Consumer<@Nullable Found> answer) {
    store.readLatest(path, settle(answer, () -> latest(path, answer)));
  }

  /** Like {@link #latest}, but quicker, and may be stale. */
  public void recent(String path, Consumer<@Nullable Found> answer) {
    store.read(path, settle(answer, () -> recent(path, answer)));
  }

  /** Reads many entries as {@link #recent} does, and gives those that exist, sorted by path. */
  public void recentOf(List<String> paths, Consumer<Map<String, Found>> answer) {
    Map<String, Found> all = new TreeMap<>();
    Runnable one = Countdown.of(paths.size(), () -> answer.accept(all));
    Iterator<String> unread = paths.iterator();
    for (int i = 0; i < READS_AT_ONCE; i++) {
      readNext(unread, all, one);
    }
  }

  private void readNext(Iterator<String> unread, Map<String, Found> all, Runnable one) {
    if (unread.hasNext()) {
      String path = unread.next();
      recent(
          path,
          found -> {
            if (found != null) {
              all.put(path, found);
            }
            readNext(unread, all, one);
            one.run();
          });
    }
  }

  public void list(String path, Consumer<List<String>> answer) {
    store.list(
        path,
        scope.guarded(
            names ->
                names.ifPresentOrElse(
                    answer, () -> scope.after(RETRY_MS, () -> list(path, answer)))));
  }

  /**
   * Writes, and says for certain whether the write was applied. Its conditions must let at most one
   * try through.
   *
   * @param changes asked again for each try
   * @param witness an entry that the write changes
   * @param shows whether that entry, null if missing, shows the write
   */
  public void write(
      Supplier<List<Change>> changes,
      String witness,
      Predicate<@Nullable Found> shows,
      Consumer<Boolean> applied) {
    write(
        changes,
        done -> {
          if (done) {
            applied.accept(true);
          } else {
            latest(witness, found -> applied.accept(shows.test(found)));
          }
        });
  }

  /**
   * Tries until a try is applied or refused. After a refusal, an earlier try may have been applied.
   */
  public void write(Supplier<List<Change>> changes, Consumer<Boolean> done) {
    // The first retry is immediate, since an unknown outcome mostly means that the session has
    // moved to a quicker member.
    write(changes, done, 0);
  }

  private void write(Supplier<List<Change>> changes, Consumer<Boolean> done, long retryMs) {
    if (!scope.isOpen()) {
      return; // A call that was under way when its job failed must not go on to commit.
    }
    store.write(
        changes.get(),
        scope.guarded(
            outcome -> {
              switch (outcome) {
                case DONE -> done.accept(true);
                case REFUSED -> done.accept(false);
                case UNKNOWN -> scope.after(retryMs, () -> write(changes, done, RETRY_MS));
              }
            }));
  }

  /** A {@link #write} that leaves exactly these bytes in the witness. */
  public void write(List<Change> changes, String witness, byte[] bytes, Consumer<Boolean> applied) {
    write(
        () -> changes,
        witness,
        found -> found != null && Arrays.equals(found.data(), bytes),
        applied);
  }

  /** The change that replaces an entry as it was read, or makes it if it was missing. */
  public static Change put(String path, @Nullable Found before, byte[] bytes) {
    return before == null
        ? new Metastore.Create(path, bytes)
        : new Metastore.Update(path, before.version(), bytes);
  }

  private Consumer<Metastore.Read> settle(Consumer<@Nullable Found> answer, Runnable again) {
    return scope.guarded(
        read -> {
          if (read instanceof Metastore.Unreachable) {
            scope.after(RETRY_MS, again);
          } else {
            answer.accept(read instanceof Found found ? found : null);
          }
        });
  }
}
