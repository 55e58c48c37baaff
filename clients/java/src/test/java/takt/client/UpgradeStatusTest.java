package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import takt.base.Fence;
import takt.engine.job.Archiving;
import takt.engine.job.Code;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobSpec;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.log.Archived;
import takt.engine.log.Head;
import takt.runtime.input.PartitionSet;

class UpgradeStatusTest {
  private static final Code OLD = Code.untried("fraud", Map.of(), 0);
  private static final Code NEW = Code.untried("fraud", Map.of(), 1);

  @Test
  void theRevisionRisesOnlyOnceTheArchiveHasTheCode() {
    JobSpec spec =
        new JobSpec(1, "pay", OLD, Endpoint.STORE, Endpoint.STORE, Settings.DEFAULT, null)
            .withArchiving(new Archiving("s3://backups/pay", 0, null));
    var traits = new JobRecord.Traits(List.of(), false, true, false, 0, "", Map.of(), true);
    JobRecord job =
        JobRecord.of(spec, traits, Fence.NONE, JobState.RUNNING)
            .withInput(0, new PartitionSet(List.of(1)));
    JobRecord upgraded = job.withCode(NEW, null);

    assertThat(revision(upgraded, job)).isZero();
    assertThat(revision(job.withCode(OLD, NEW).withState(JobState.CANCELLED, ""), job)).isZero();
    assertThat(revision(upgraded, upgraded)).isOne();
  }

  private static int revision(JobRecord job, JobRecord inArchive) {
    Archived archived =
        new Archived(
            1,
            inArchive.decisions(),
            -1,
            new BitSet(),
            0,
            -1,
            "",
            Archived.FENCE_UNKNOWN,
            inArchive.spec().code().revision() + 1,
            0);
    return JobStatus.of(job, Head.EMPTY, "", "", Optional.of(archived)).revision();
  }
}
