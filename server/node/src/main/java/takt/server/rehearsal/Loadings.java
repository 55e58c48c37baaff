package takt.server.rehearsal;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import takt.engine.code.JobCode;
import takt.engine.job.JobLoader;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.Submission;
import takt.server.job.LentProgram;

/**
 * The loader of one node of a {@link Miniature}. A real node leaves its jobs to the end of its
 * process. Here the process goes on, so this sees to it that they are closed. Thread-safe.
 */
final class Loadings implements JobLoader {
  private record Loading(LoadedJob job, CompletableFuture<Boolean> closed) {}

  final LentProgram program;

  private final List<Loading> all = new CopyOnWriteArrayList<>();
  private boolean refuses;

  Loadings(LentProgram program) {
    this.program = program;
  }

  @Override
  public Pinned pin(long jobId, Submission submission) throws IOException {
    return program.pin(jobId, submission);
  }

  @Override
  public synchronized LoadedJob load(JobSpec spec, byte[] jar) throws IOException {
    if (refuses) {
      throw new IOException("the node is ending");
    }
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    LoadedJob job = program.load(spec, () -> closed.complete(true));
    all.add(new Loading(job, closed));
    return job;
  }

  synchronized void refuseMore() {
    refuses = true;
  }

  /** Gives the node until this {@link System#nanoTime} to close its jobs. */
  void awaitClosed(long endNanos) {
    for (Loading each : all) {
      each.closed
          .copy()
          .completeOnTimeout(false, endNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
          .join();
    }
  }

  /** Closes those that the node has not. */
  void close() {
    refuseMore();
    for (Loading each : all) {
      if (!each.closed.isDone()) {
        JobCode.run(each.job::close, thrown -> {});
      }
    }
  }
}
