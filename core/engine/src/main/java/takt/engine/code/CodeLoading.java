package takt.engine.code;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.base.Strand;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobLoader;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.meta.Scope;
import takt.store.Blocks;

/**
 * Loads a job in this process, off the loop. The job loaded once, at submit, so a failure may lie
 * with this machine and may pass: it tries again until its scope ends.
 */
public final class CodeLoading {
  private static final Logger LOG = LoggerFactory.getLogger(CodeLoading.class);
  private static final long AGAIN_MS = 2000;

  private final Scope scope;
  private final JobLoader loader;
  private final JobSpec spec;
  private final Consumer<LoadedJob> onLoaded;
  private final Consumer<String> onFailure;
  private final Strand strand;
  private final StuckCodeWatchdog watchdog;

  /** Used on the strand alone. */
  private @Nullable LoadedJob loaded;

  public CodeLoading(
      Scope scope,
      Blocks blocks,
      JobLoader loader,
      JobSpec spec,
      Consumer<LoadedJob> onLoaded,
      Consumer<String> onFailure) {
    this.scope = scope;
    this.loader = loader;
    this.spec = spec;
    this.onLoaded = onLoaded;
    this.onFailure = onFailure;
    strand = scope.world().strand("code-" + spec.name());
    watchdog = new StuckCodeWatchdog(strand, () -> null);
    new JarBlocks(scope, blocks).fetch(spec.code(), this::load);
  }

  /** The thread that loads and closes the job. Calls into it that block belong there too. */
  public Executor strand() {
    return strand;
  }

  /** Lets the code go. May be called on any thread, once the scope has ended. */
  public void close() {
    scope
        .world()
        .loop()
        .execute(
            () -> {
              strand.execute(() -> release(LoadedJob::close));
              strand.close();
              watchdog.reclaim(scope.world());
            });
  }

  /** Closes what the program has opened, once no lane runs it. Its source and sink stay usable. */
  public void closeResources() {
    strand.execute(() -> release(job -> job.program().closeResources()));
  }

  private void load(byte[] jar) {
    Scope loading = scope.child();
    loading.every(
        StuckCodeWatchdog.LOOK_MS,
        () -> {
          if (watchdog.look() > 0) {
            onFailure.accept("loading the job has not returned from " + watchdog.stuckIn());
          }
        });
    strand.execute(
        () ->
            JobCode.run(
                () -> {
                  LoadedJob job = loader.load(spec, jar);
                  loaded = job;
                  scope.execute(loading::close);
                  scope.execute(() -> onLoaded.accept(job));
                },
                thrown -> {
                  String why = JobCode.describe(thrown);
                  LOG.warn("Cannot load job {}: {}", spec.name(), why);
                  scope.execute(
                      () -> {
                        loading.close();
                        onFailure.accept("cannot load the job: " + why);
                        scope.after(AGAIN_MS, () -> load(jar));
                      });
                }));
  }

  private interface Release {
    void of(LoadedJob job) throws IOException;
  }

  private void release(Release release) {
    LoadedJob job = loaded;
    if (job != null) {
      JobCode.run(
          () -> release.of(job),
          thrown -> LOG.warn("Job {} did not close cleanly", spec.name(), thrown));
    }
  }
}
