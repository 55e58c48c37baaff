package takt.engine.coordinator.admission;

import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Source;
import takt.base.Fence;
import takt.engine.coordinator.LeaderTerm;
import takt.engine.coordinator.StoreWaits;
import takt.engine.job.Code;
import takt.engine.job.JarBlocks;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.Settings;
import takt.engine.policy.SpreadTuning;
import takt.runtime.Activity;
import takt.runtime.Program;
import takt.store.BlockId;
import takt.store.BlockRef;
import takt.store.placement.Shelves;

/** Tries out the code of a submission or an upgrade, and then stores its jar. */
record CodeTrial(LeaderTerm term, byte[] jar) {
  record Tried(JobSpec spec, JobRecord.Traits traits, OptionalInt lanes) {
    Tried with(JobSpec next) {
      return new Tried(next, traits, lanes);
    }

    Tried with(Code next) {
      return with(spec.with(next));
    }
  }

  /**
   * Runs a trial off the loop, and calls back on it.
   *
   * @param activity see {@link takt.engine.code.StuckCodeWatchdog}
   */
  void run(
      Callable<Tried> trial,
      Supplier<@Nullable Activity> activity,
      Consumer<Tried> ready,
      Consumer<IllegalArgumentException> refused) {
    UserCodeCall.run(
        term,
        () -> {
          Tried tried = trial.call();
          UserCodeCall.requireStorable(tried.spec());
          UserCodeCall.requireStorable(tried.traits());
          return tried;
        },
        activity,
        tried ->
            term.tombstones()
                .beforeBlocksOf(tried.spec().id(), () -> storeJar(tried, ready, refused)),
        refused);
  }

  /** Blocks. */
  Tried tryOut(JobSpec spec, String token, Consumer<LoadedJob> check) throws IOException {
    try (LoadedJob job = term.context().loader().load(spec, jar)) {
      Program program = job.program();
      check.accept(job);
      Source source = job.source();
      if (program.iterates() && !source.bounded()) {
        throw new IllegalArgumentException(
            "an iterative job loads all its input first, and "
                + spec.source().label()
                + " never ends; give it a bounded source");
      }
      JobRecord.Traits traits =
          new JobRecord.Traits(
              program.outputs(),
              program.iterates(),
              source.paced(),
              source.bounded(),
              term.context().clock().millis(),
              token,
              source.identity(),
              source.cutsRepeatably());
      if (spec.settings().twin() == Settings.Twin.ON && !traits.allowsPairs()) {
        throw new IllegalArgumentException(
            "--twin on needs a job that runs by the clock, on a source that always cuts its batches alike; use --twin auto");
      }
      return new Tried(spec.with(spec.code().tried(job)), traits, JobSizing.lanes(job));
    }
  }

  /** A name for a jar, a file or an archive that belongs to a revision. */
  static BlockId newBlock(LeaderTerm term, long job, int revision) {
    RandomGenerator random = term.scope().world().random();
    return new BlockId(
        job,
        new Fence(term.epoch(), 0),
        BlockId.Kind.CODE,
        revision,
        Shelves.wide(random.nextInt(SpreadTuning.MIN_KEY_GROUPS)),
        random.nextInt(1 << 30));
  }

  private void storeJar(
      Tried tried, Consumer<Tried> ready, Consumer<IllegalArgumentException> refused) {
    if (jar.length == 0) {
      ready.accept(tried);
      return;
    }
    Code code = tried.spec().code();
    BlockId id = newBlock(term, tried.spec().id(), code.revision());
    Consumer<List<BlockRef>> stored = blocks -> ready.accept(tried.with(code.withJar(blocks)));
    StoreWaits.Wait wait = term.storeWaits().begin(tried.spec().name(), "its jar");
    new JarBlocks(term.scope(), term.context().blocks())
        .store(jar, id, wait.stored(stored), wait.dropped(refused));
  }
}
