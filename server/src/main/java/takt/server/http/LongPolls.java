package takt.server.http;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import takt.client.JobStatus;
import takt.platform.Daemons;

/**
 * The requests that wait for a batch. One thread looks at each job for all of them, so that the
 * metastore has no more to do for a thousand than for one.
 */
final class LongPolls {
  private static final long LOOK_GAP_MS = 10;

  private record Poll(String job, long batch, CountDownLatch over) {}

  private final Function<String, JobStatus> look;
  private final Set<Poll> polls = ConcurrentHashMap.newKeySet();
  private boolean looking;

  LongPolls(Function<String, JobStatus> look) {
    this.look = look;
  }

  static boolean isOver(JobStatus job, long batch) {
    return job.committedBatch() >= batch || !job.state().isActive();
  }

  /** Returns once the batch is committed, the job is not at work or unknown, or the time is up. */
  void await(String job, long batch, Duration limit) {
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
    if (!looking) {
      looking = true;
      Daemons.start("long-polls", this::lookWhileNeeded);
    }
  }

  private synchronized boolean isNeeded() {
    looking = !polls.isEmpty();
    return looking;
  }

  private void lookWhileNeeded() {
    do {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_GAP_MS));
      polls.stream().collect(Collectors.groupingBy(Poll::job)).forEach(this::endThoseOver);
    } while (isNeeded());
  }

  private void endThoseOver(String name, List<Poll> waiting) {
    try {
      JobStatus job = look.apply(name);
      waiting.stream().filter(poll -> isOver(job, poll.batch)).forEach(p -> p.over.countDown());
    } catch (RuntimeException e) {
      waiting.forEach(poll -> poll.over.countDown()); // Each looks for itself, and meets the error.
    }
  }
}
