package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import takt.engine.job.ChangeToken;
import takt.engine.job.JobState;
import takt.engine.job.Submission;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.workload.Fraud;

class RepeatedDeletionTest {
  private final Trial trial = Runs.cluster(1, 3);

  @Test
  void aRepeatedRequestDoesNotReachALaterJobOfTheSameName() {
    Supplier<@Nullable Object> cancel =
        () -> Runs.refusalOf(trial, admin -> admin.once(ChangeToken.of("c")).cancel("pay"));
    Supplier<@Nullable Object> delete =
        () -> Runs.refusalOf(trial, admin -> admin.once(ChangeToken.of("d")).delete("pay"));
    submit("pay");
    assertThat(cancel.get()).isNull();
    assertThat(delete.get()).isNull();
    submit("pay");
    trial.cluster().leader().machine().kill();
    trial.sim().runFor(5_000);

    assertThat(cancel.get()).asString().contains("another job has its name");
    assertThat(trial.cluster().job("pay").state()).isEqualTo(JobState.RUNNING);
    assertThat(Runs.refusalOf(trial, admin -> admin.cancel("pay"))).isNull();
    assertThat(delete.get()).isNull();
    assertThat(trial.cluster().job("pay")).as("the later job").isNotNull();
  }

  @Test
  void oneTokenServesSeveralJobs() {
    for (String name : List.of("pay", "refund")) {
      submit(name);
      assertThat(Runs.refusalOf(trial, admin -> admin.once(ChangeToken.of("c")).cancel(name)))
          .isNull();
      assertThat(Runs.refusalOf(trial, admin -> admin.once(ChangeToken.of("d")).delete(name)))
          .isNull();
      assertThat(Runs.refusalOf(trial, admin -> admin.cancel(name)))
          .asString()
          .contains("there is no job");
    }
  }

  @Test
  void aRepeatedSubmitDoesNotMakeADeletedJobAgain() {
    Submission once = submission("pay", "s");
    assertThat(Runs.refusalOf(trial, admin -> admin.submit(once))).isNull();
    assertThat(Runs.refusalOf(trial, admin -> admin.cancel("pay"))).isNull();
    assertThat(Runs.refusalOf(trial, admin -> admin.delete("pay"))).isNull();

    assertThat(Runs.refusalOf(trial, admin -> admin.submit(once)))
        .asString()
        .contains("has been deleted");
    submit("pay");
  }

  private void submit(String name) {
    Submission submission = submission(name, "");
    assertThat(Runs.refusalOf(trial, admin -> admin.submit(submission))).isNull();
  }

  private Submission submission(String name, String token) {
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(1, 1000, 1), 100, 7);
    SimJob job = new SimJob(name, new Fraud(5), log, Runs.ONE_ATTEMPT, 0);
    trial.cluster().loader().add(job);
    Submission plain = job.submission();
    return new Submission(
        name,
        plain.code(),
        plain.jar(),
        plain.options(),
        plain.source(),
        plain.sink(),
        plain.settings(),
        token,
        null);
  }
}
