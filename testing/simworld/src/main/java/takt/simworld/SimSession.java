package takt.simworld;

import static takt.simworld.Simulation.MS;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.base.Metastore;

/** One process's calls to the metastore, on their way there and back. */
final class SimSession implements Metastore {
  private final Simulation sim;
  private final SimMetastore store;
  private final SimProcess process;
  private final RandomGenerator random;

  /** How many writes this process's answers have reflected. */
  private long seen;

  private long lastCallNanos;
  private long lastAnswerNanos;

  SimSession(Simulation sim, SimProcess process, SimMetastore store) {
    this.sim = sim;
    this.process = process;
    this.store = store;
    random = store.random;
    seen = store.oldestReadable();
  }

  @Override
  public void read(String path, Consumer<Read> answer) {
    call(() -> readMaybeStale(path), new Unreachable(), answer);
  }

  @Override
  public void readLatest(String path, Consumer<Read> answer) {
    call(() -> latest(copy(store.peek(path))), new Unreachable(), answer);
  }

  @Override
  public void list(String path, Consumer<Optional<List<String>>> answer) {
    call(() -> latest(Optional.of(store.children(path))), Optional.empty(), answer);
  }

  @Override
  public void write(List<Change> changes, Consumer<Outcome> answer) {
    List<Change> fixed = List.copyOf(changes);
    long sizeBytes = fixed.stream().mapToLong(SimSession::sizeBytes).sum();
    if (sizeBytes > MAX_WRITE_BYTES) {
      throw new IllegalArgumentException("a write of " + sizeBytes + " bytes is over the limit");
    }
    store.sent(process, fixed);
    call(
        () -> latest(store.apply(process, fixed) ? Outcome.DONE : Outcome.REFUSED),
        Outcome.UNKNOWN,
        answer,
        () -> store.apply(process, fixed));
  }

  @Override
  public Watch watch(String path, Runnable changed) {
    process.requireLoop("the metastore");
    Watcher watcher = new Watcher(path, changed);
    store.watch(path, watcher);
    return watcher;
  }

  private <T> void call(Supplier<T> operation, T failure, Consumer<T> answer) {
    call(operation, failure, answer, () -> {});
  }

  private <T> void call(Supplier<T> operation, T failure, Consumer<T> answer, Runnable unseen) {
    process.requireLoop("the metastore");
    if (!process.isAlive()) {
      return;
    }
    boolean sent = reachable();
    lastCallNanos = Math.max(lastCallNanos, sim.nanos() + latencyNanos());
    sim.at(
        lastCallNanos + extraDelayNanos(),
        () -> {
          if (sent && reachable() && !turbulent()) {
            T result = operation.get();
            lastAnswerNanos =
                Math.max(lastAnswerNanos, sim.nanos() + latencyNanos() + extraDelayNanos());
            process.runAt(lastAnswerNanos, () -> answer.accept(result));
            return;
          }
          int fate = sent ? random.nextInt(3) : 0;
          if (fate == 1) {
            unseen.run();
          } else if (fate == 2) {
            sim.after(random.nextLong(1L << random.nextInt(3, 13)), unseen);
          }
          long giveUpNanos = random.nextLong(MS, reachable() ? 100 * MS : 2_000 * MS);
          process.runAt(sim.nanos() + giveUpNanos, () -> answer.accept(failure));
        });
  }

  /** A server that lags tells its watchers when it catches up, so a stale answer fires them. */
  private Read readMaybeStale(String path) {
    long oldest = Math.max(seen, store.oldestReadable());
    boolean lags = store.turbulence > 0 && random.nextBoolean();
    seen = lags ? random.nextLong(oldest, store.writes() + 1) : store.writes();
    Found entry = store.readAsOf(path, seen);
    if (entry != null ? !entry.equals(store.peek(path)) : store.peek(path) != null) {
      sim.after(
          random.nextLong(1, 300),
          () ->
              store.watchers(path).stream()
                  .filter(watcher -> watcher.session() == this)
                  .forEach(Watcher::fire));
    }
    return copy(entry);
  }

  private <T> T latest(T answer) {
    seen = store.writes();
    return answer;
  }

  private boolean reachable() {
    return store.reaches(process.machine());
  }

  private boolean turbulent() {
    return store.turbulence > 0 && random.nextDouble() < store.turbulence;
  }

  private long latencyNanos() {
    return random.nextLong(200_000, 1_500_000);
  }

  private long extraDelayNanos() {
    return turbulent() ? random.nextLong(MS << random.nextInt(2, 10)) : 0;
  }

  private static Read copy(@Nullable Found entry) {
    return entry == null ? new Missing() : new Found(entry.data().clone(), entry.version());
  }

  private static int sizeBytes(Change change) {
    if (change instanceof Create create) {
      return create.path().length() + create.data().length;
    } else if (change instanceof Update update) {
      return update.path().length() + update.data().length;
    } else if (change instanceof Exists exists) {
      return exists.path().length();
    }
    return (change instanceof Check check ? check.path() : ((Delete) change).path()).length();
  }

  /** A standing watch. Changes that come close together may be told as one. */
  final class Watcher implements Watch {
    private final String path;
    private final Runnable changed;
    private boolean cancelled;
    private boolean firing;

    private Watcher(String path, Runnable changed) {
      this.path = path;
      this.changed = changed;
    }

    @Override
    public void cancel() {
      cancelled = true;
    }

    boolean isOver() {
      return cancelled || !process.isAlive();
    }

    void fire() {
      if (!firing) {
        firing = true;
        process.runAt(sim.nanos() + latencyNanos() + extraDelayNanos(), this::tell);
      }
    }

    private SimSession session() {
      return SimSession.this;
    }

    private void tell() {
      if (cancelled) {
        return;
      }
      if (reachable() && !store.delaysNews(process.machine(), path)) {
        firing = false;
        seen = store.writes();
        changed.run();
      } else {
        process.runAt(sim.nanos() + random.nextLong(50 * MS, 500 * MS), this::tell);
      }
    }
  }
}
