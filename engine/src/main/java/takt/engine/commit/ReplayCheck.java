package takt.engine.commit;

import java.util.Arrays;
import java.util.stream.IntStream;
import takt.engine.job.JobRecord;
import takt.engine.log.Digests;
import takt.engine.plan.Layout;
import takt.runtime.JobFailedException;
import takt.runtime.Program;
import takt.runtime.Routing;

/** Compares each replayed batch with what was committed. */
record ReplayCheck(Layout layout, JobRecord job, Program program) {
  /**
   * Throws {@link JobFailedException}, naming the cause, unless the batch came out as it did
   * before.
   */
  void confirm(long batch, byte[] carry, Digests expected, Digests replayed) {
    if (expected.input() != replayed.input()) {
      int keyGroups = layout.laneOfGroup().length;
      int[] reread =
          IntStream.range(0, job.partitions())
              .filter(p -> layout.rebuilt().get(Routing.groupOfPartition(p, keyGroups)))
              .toArray();
      String which =
          reread.length > 16
              ? "one of " + reread.length + " partitions"
              : "one of the partitions " + Arrays.toString(reread);
      throw new JobFailedException(
          "the input of batch "
              + batch
              + " has changed since it was committed, in "
              + which
              + " of "
              + job.spec().source().label()
              + "; restore that input, then resume the job");
    }
    int stage =
        Arrays.mismatch(expected.work(), Arrays.copyOf(replayed.work(), expected.work().length));
    if (stage >= 0) {
      throw new JobFailedException(
          "stage "
              + stage
              + " ("
              + program.stages(carry).get(stage)
              + ") is not deterministic: batch "
              + batch
              + " gave another result when it was replayed; user code must not read the clock, random numbers or anything else outside its input and state");
    }
  }
}
