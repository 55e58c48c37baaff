package takt.server.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import takt.client.JobStatus;
import takt.engine.job.JobSpec;
import takt.platform.Daemons;

/**
 * The requests that wait for a batch. One thread looks at each job for all of them, so that the
 * metastore has no more to do for a thousand than for one.
 */
final class LongPolls {
  /** A commit is looked at as it comes. This is for a job that stops, and for the watches' end. */
  private static final long LOOK_GAP_MS = 100;

  /** A watch outlasts a poll, since its client usually asks again. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Poll(JobSpec job, long batch, CountDownLatch over) {}

  private record Watch(Runnable end, long neededAtNanos) {}

  private final Function<String, JobStatus> look;
  private final Set<Poll> polls = ConcurrentHashMap.newKeySet();
  private final BiFunction<Long, Runnable, Runnable> watchCommits;
  private final Semaphore news = new Semaphore(0);

  /** By job id. Used by the one thread that looks. */
  private final Map<Long, Watch> watches = new HashMap<>();

  private boolean looking;

  LongPolls(Function<String, JobStatus> look, BiFunction<Long, Runnable, Runnable> watchCommits) {
    this.watchCommits = watchCommits;
    this.look = look;
  }

  static boolean isOver(JobStatus job, long batch) {
    return job.committedBatch() >= batch || !job.state().isActive();
  }

  /** Returns once the batch is committed, the job is not at work or unknown, or the time is up. */
  void await(JobSpec job, long batch, Duration limit) {
    Poll poll = new Poll(job, batch, new CountDownLatch(1));
    add(poll);
    try {
      boolean unused = poll.over.await(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      polls.remove(poll);
    }
  }

  private synchronized void add(Poll poll) {
    polls.add(poll);
    news.release();
    if (!looking) {
      looking = true;
      Daemons.start("long-polls", Vital.task(this::lookWhileNeeded));
    }
  }

  private synchronized boolean isNeeded() {
    looking = !polls.isEmpty() || !watches.isEmpty();
    return looking;
  }

  private void lookWhileNeeded() {
    do {
      try {
        boolean unused = news.tryAcquire(LOOK_GAP_MS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        throw new IllegalStateException("nothing interrupts this thread", e);
      }
      news.drainPermits();
      polls.stream()
          .collect(Collectors.groupingBy(poll -> poll.job.id()))
          .forEach(this::endThoseOver);
      endUnneededWatches();
    } while (isNeeded());
  }

  private void endUnneededWatches() {
    for (Iterator<Watch> all = watches.values().iterator(); all.hasNext(); ) {
      Watch watch = all.next();
      if (System.nanoTime() - watch.neededAtNanos > LINGER_NANOS) {
        all.remove();
        watch.end.run();
      }
    }
  }

  private void endThoseOver(long id, List<Poll> waiting) {
    try {
      Watch old = watches.get(id);
      Runnable end = old != null ? old.end : watchCommits.apply(id, news::release);
      watches.put(id, new Watch(end, System.nanoTime()));
      JobStatus job = look.apply(waiting.get(0).job.name());
      waiting.stream().filter(poll -> isOver(job, poll.batch)).forEach(p -> p.over.countDown());
    } catch (RuntimeException e) {
      waiting.forEach(poll -> poll.over.countDown()); // Each looks for itself, and meets the error.
    }
  }
}
