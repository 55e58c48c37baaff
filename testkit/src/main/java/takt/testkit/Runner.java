package takt.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import takt.runtime.BatchHeldException;
import takt.runtime.LocalRun;
import takt.runtime.LocalRun.Checkpoint;
import takt.runtime.ParameterFiles;
import takt.runtime.Program;
import takt.runtime.Skip;

/** Runs batches, and if asked to, each one again after a crash. */
final class Runner {
  private static final int KEY_GROUPS = 256;
  private static final int MAX_LANES = 3;

  /** A restore reads all deltas since the last full checkpoint, so their number needs a bound. */
  private static final int MAX_DELTAS = 8;

  private final SentInputs input;
  private final long intervalMs;
  private final long originMs;
  private final boolean crashes;
  private final Map<String, byte[]> files = new HashMap<>();
  private Program program;
  private LocalRun run;
  private Checkpoint saved;
  private int restarts;

  /** Whether {@link #saved} is of earlier code, so that no delta may build on it. */
  private boolean upgraded;

  Runner(Program program, SentInputs input, long intervalMs, long originMs, boolean crashes) {
    this.program = program;
    this.input = input;
    this.intervalMs = intervalMs;
    this.originMs = originMs;
    this.crashes = crashes;
    run = newRun(1);
    saved = new Checkpoint(-1, program.firstCarry(), Map.of(), List.of());
  }

  Program program() {
    return program;
  }

  long nextBatch() {
    return run.nextBatch();
  }

  byte[] carry() {
    return run.carry();
  }

  void skipTo(long batch) {
    run.skipTo(batch);
  }

  void setParameter(String name, String json) {
    run.setParameter(name, json);
  }

  void skip(Skip what) {
    run.skip(what);
  }

  void setFile(String name, byte[] file) {
    program.checkFile(name, file.clone());
    String reference = ParameterFiles.PREFIX + files.size();
    files.put(reference, file.clone());
    run.setParameter(name, reference);
  }

  void upgrade(Program next) {
    next.checkUpgrade(program.shape());
    Map<String, String> kept = new HashMap<>(run.parameters());
    kept.keySet()
        .removeIf(
            name ->
                Skip.ofParameter(name)
                    .filter(skip -> next.endsSkip(skip, program.shape()))
                    .isPresent());
    run.useParameters(Map.copyOf(kept));
    program.closeResources();
    program = next;
    saved = run.fullCheckpoint();
    upgraded = true;
    restart(run.nextBatch());
  }

  LocalRun.Batch run(boolean inputEnded) {
    try {
      LocalRun.Batch first = run.run(input, inputEnded);
      return crashes ? runAgain(first, inputEnded) : first;
    } catch (IOException e) {
      throw failure(new UncheckedIOException(e));
    } catch (UncheckedIOException e) {
      throw failure(e);
    }
  }

  private static UncheckedIOException failure(UncheckedIOException thrown) {
    return thrown.getCause() instanceof BatchHeldException held
        ? new JobDriver.HeldException(held, held.skip())
        : thrown;
  }

  private LocalRun.Batch runAgain(LocalRun.Batch first, boolean inputEnded) throws IOException {
    byte[] carry = run.carry();
    restart(first.batch());
    LocalRun.Batch again = run.run(input, inputEnded);
    List<String> stages = program.stages(saved.carry());
    for (int stage = 0; stage < stages.size(); stage++) {
      if (!first.workDigests().get(stage).equals(again.workDigests().get(stage))) {
        throw differs("Stage " + stage + " (" + stages.get(stage) + ")", first);
      }
    }
    if (first.outputDigest() != again.outputDigest() || !Arrays.equals(carry, run.carry())) {
      throw differs("The update of the model", first);
    }
    saved = upgraded || restarts % MAX_DELTAS == 0 ? run.fullCheckpoint() : run.checkpoint();
    upgraded = false;
    return again;
  }

  private void restart(long nextBatch) {
    LocalRun lost = run;
    run = newRun(1 + ++restarts % MAX_LANES);
    run.restore(new Checkpoint(saved.batch(), saved.carry(), lost.parameters(), saved.chunks()));
    run.skipTo(nextBatch);
    lost.close();
  }

  private LocalRun newRun(int lanes) {
    program.readFilesFrom(reference -> Objects.requireNonNull(files.get(reference)).clone());
    LocalRun fresh = new LocalRun(program, input.source(), intervalMs, KEY_GROUPS, lanes);
    fresh.setOrigin(originMs);
    fresh.splitEagerly();
    return fresh;
  }

  private static AssertionError differs(String what, LocalRun.Batch batch) {
    return new AssertionError(
        what
            + " is not deterministic: batch "
            + batch.batch()
            + " gave another result after a crash. Look for the wall clock, random numbers, a field"
            + " that changes, or a merge that is said to work in any order and does not.");
  }
}
