package takt.server.rehearsal;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.client.TaktClient;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.DeleteOption;
import takt.engine.job.Submission;
import takt.platform.Access;
import takt.platform.Tls;

/**
 * Runs a {@link Play} on a {@link Miniature}, and throws all of it away. The JVM then has that code
 * loaded and compiled. Any failure only ends it early. For one thread.
 */
public final class Rehearsal {
  static final int KEY_GROUPS = 64;

  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final InheritableThreadLocal<Boolean> PLAYING = new InheritableThreadLocal<>();
  private static final long LOOK_MS = 20;

  /** Those whose output has come. */
  final AtomicLong batches = new AtomicLong();

  final Path dir;

  private final Access access;
  private final LongPredicate isOverAfterMs;
  private final long begunNanos = System.nanoTime();
  private final Miniature cluster;
  private Closeable last = () -> {};
  private Runnable chore = () -> {};

  Rehearsal(Access access, Path dir, LongPredicate isOverAfterMs) {
    this.access = access;
    this.dir = dir;
    this.isOverAfterMs = isOverAfterMs;
    cluster = new Miniature(access, dir);
  }

  /** Whether the calling thread belongs to a rehearsal, whose events are nothing to a user. */
  public static boolean isPlaying() {
    return Boolean.TRUE.equals(PLAYING.get());
  }

  /** Blocks until the play is over, and returns its number of {@link #batches}. */
  long run(Supplier<Play> play) {
    try {
      delete(dir);
      try {
        perform(play);
      } finally {
        delete(dir);
      }
      LOG.info("Rehearsed {} batches in {} ms", batches, elapsedMs());
      return batches.get();
    } catch (IOException | RuntimeException e) {
      LOG.warn("The rehearsal failed, so a first job may start slowly: {}", e.toString());
      return 0;
    }
  }

  Optional<Tls> tls() {
    return access.tls();
  }

  TaktClient client() {
    return cluster.client();
  }

  /** Has something closed once the cluster no longer uses it. */
  <T extends Closeable> T closingLast(T used) {
    last = used;
    return used;
  }

  /** Has this done about 50 times a second, during all later waits. */
  void atEachLook(Runnable next) {
    chore = next;
  }

  void submit(Submission job) {
    await(cluster::allAreUp);
    await(cluster.admin().submit(job));
  }

  void remove(String job) {
    Admin admin = cluster.admin();
    await(admin.cancel(job));
    await(admin.delete(job, Set.of(DeleteOption.DROP_UNPUBLISHED)));
  }

  void restartWorker(int index) {
    cluster.restartWorker(index);
  }

  /** Whether all jobs have their second copies. */
  boolean isProtected() {
    CompletableFuture<ClusterView> view = cluster.admin().clusterView();
    await(view::isDone);
    return view.join().jobs().stream().allMatch(ClusterView.Job::twinInStep);
  }

  /** Throws if the rehearsal is over first. */
  void await(BooleanSupplier condition) {
    for (requireTime(); !condition.getAsBoolean(); requireTime()) {
      chore.run();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_MS));
    }
  }

  private void await(CompletableFuture<Void> request) {
    await(request::isDone);
    request.join();
  }

  long elapsedMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - begunNanos);
  }

  private void perform(Supplier<Play> making) throws IOException {
    PLAYING.set(true);
    try (cluster) {
      requireTime();
      Play play = making.get();
      cluster.start(play.program());
      for (int i = 0; i < play.workers(); i++) {
        requireTime();
        cluster.addWorker(play.program());
      }
      play.perform(this);
    } catch (CancellationException e) {
      // The node has better things to do.
    } finally {
      PLAYING.remove();
      last.close();
    }
  }

  private void requireTime() {
    cluster
        .failure()
        .ifPresent(
            cause -> {
              throw new IllegalStateException("one of its nodes stopped: " + cause, cause);
            });
    if (isOverAfterMs.test(elapsedMs())) {
      throw new CancellationException();
    }
  }

  private static void delete(Path dir) throws IOException {
    if (Files.exists(dir)) {
      try (Stream<Path> tree = Files.walk(dir)) {
        for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
