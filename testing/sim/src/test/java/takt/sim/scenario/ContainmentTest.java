package takt.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import takt.base.Metastore;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.ClusterView;
import takt.engine.job.Excerpt;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.meta.MetastorePaths;
import takt.runtime.JobFailedException;
import takt.runtime.Program;
import takt.sim.cluster.SimJob;
import takt.sim.input.SimLog;
import takt.sim.input.Traffic;
import takt.sim.scenario.Runs.Run;
import takt.sim.workload.WordCount;
import takt.simworld.SimMachine;
import takt.simworld.SimMetastore;

/**
 * What one job causes fails that job. A node that ended would end the test, and a sound job must
 * finish beside it.
 */
class ContainmentTest {
  private static final String BAD = "bad";
  private static final WordCount WORDS = new WordCount(300, 60_000);

  private final Trial trial = Runs.cluster(1, 3);
  private Consumer<String> onCall = method -> {};
  private Run sound;

  @BeforeEach
  void submitBoth() {
    trial.sim().allowDefects();
    trial
        .cluster()
        .loader()
        .wrapPrograms((spec, program) -> spec.name().equals(BAD) ? watched(program) : program);
    sound = Runs.paced(trial, WORDS, Traffic.steady(4, 100, 2), Runs.ONE_ATTEMPT).until(5);
    SimLog log = new SimLog(trial.sim(), SimLog.Kind.PACED, Traffic.steady(4, 1000, 2), 100, 7);
    log.setEstimate(1);
    SimJob bad = new SimJob(BAD, WORDS, log, Runs.ONE_ATTEMPT, 0);
    trial.cluster().loader().add(bad);
    assertThat(refusalOf(admin -> admin.submit(bad.submission()))).isNull();
    awaitBatches();
  }

  @AfterEach
  void theSoundJobFinishesUnderItsFirstLeader() {
    sound.finish();
    assertThat(trial.cluster().epoch()).isOne();
  }

  /** A worker calls the first method on its loop, and the second on a lane. */
  static Stream<Arguments> throwsOfAllKinds() {
    return Stream.of(
        Arguments.of("stages", new IllegalStateException("unforeseen")),
        Arguments.of("stages", new StackOverflowError("unforeseen")),
        Arguments.of("newLane", new AssertionError("unforeseen")),
        Arguments.of("newLane", new JobFailedException("unforeseen" + "!".repeat(2 << 20))));
  }

  @ParameterizedTest(name = "{0} {index}")
  @MethodSource("throwsOfAllKinds")
  void aThrowOnAWorkerFailsTheJobUntilItIsResumed(String method, Throwable thrown) {
    assertThat(refusalOf(admin -> admin.cancel(BAD))).isNull();
    trial.sim().runFor(2000);
    onCall =
        called -> {
          if (called.equals(method) && thrown instanceof Error error) {
            throw error;
          } else if (called.equals(method)) {
            throw (RuntimeException) thrown;
          }
        };
    assertThat(refusalOf(admin -> admin.resume(BAD))).isNull();

    assertThat(awaitFailure()).contains("unforeseen").hasSizeLessThanOrEqualTo(Excerpt.MAX_CHARS);
    trial.sim().runFor(2000);
    onCall = called -> {};
    assertThat(refusalOf(admin -> admin.resume(BAD))).isNull();
    awaitBatches();
  }

  @Test
  void oneThrowOnAWorkerCostsOnlyARecovery() {
    AtomicBoolean hasThrown = new AtomicBoolean();
    onCall =
        called -> {
          if (called.equals("replaysInPart") && !hasThrown.getAndSet(true)) {
            throw new IllegalStateException("of this worker's own");
          }
        };
    trial.await(hasThrown::get, 5000, () -> "nothing has thrown");

    trial.sim().runFor(1000);
    awaitBatches();
  }

  /** The leader asks on its loop whether a job with an estimate of its input iterates. */
  @Test
  void oneThrowOnTheLeaderCostsOnlyARecovery() {
    assertThat(refusalOf(admin -> admin.cancel(BAD))).isNull();
    trial.sim().runFor(2000);
    SimMachine leader = trial.cluster().leader().machine();
    AtomicBoolean hasThrown = new AtomicBoolean();
    onCall =
        called -> {
          if (called.equals("iterates")
              && leader.equals(trial.sim().currentMachine())
              && !hasThrown.getAndSet(true)) {
            throw new IllegalStateException("of this coordinator's own");
          }
        };
    assertThat(refusalOf(admin -> admin.resume(BAD))).isNull();
    trial.await(hasThrown::get, 5000, () -> "nothing has thrown");

    trial.sim().runFor(1000);
    awaitBatches();
  }

  @Test
  void aHeadThatTheLeaderCannotReadFailsItsJob() {
    cancelAndDamageHead();
    assertThat(refusalOf(admin -> admin.upgrade(BAD, BAD, new byte[0], WORDS.options())))
        .hasMessageContaining("log head is damaged");
    refusalOf(admin -> admin.resume(BAD));

    assertThat(awaitFailure()).contains("log head is damaged");
    assertThat(refusalOf(admin -> admin.delete(BAD))).isNull();
  }

  @Test
  void aDeleteThatADefectMeetsIsAnswered() {
    cancelAndDamageHead();
    causeADefectSoon();

    assertThat(refusalOf(admin -> admin.delete(BAD))).isNull();
    assertThat(trial.cluster().job(BAD)).isNull();
  }

  @Test
  void aWriteThatLandsAfterADefectIsKnownToTheNextSupervisor() {
    cancelAndDamageHead();
    SimMetastore store = trial.sim().metastore();
    AtomicBoolean isLost = new AtomicBoolean();
    store.observeSends(
        (writer, changes) -> {
          if (changes.toString().contains(MetastorePaths.job(BAD)) && !isLost.getAndSet(true)) {
            store.setReachable(writer.machine(), false);
            trial.sim().after(0, store::heal);
          }
        });
    causeADefectSoon();
    refusalOf(admin -> admin.retain(BAD, 7_000_000));
    trial.sim().runFor(3000);

    assertThat(isLost).isTrue();
    assertThat(trial.cluster().job(BAD).spec().settings().retainMs()).isEqualTo(7_000_000);
    assertThat(Runs.clusterView(trial).jobs())
        .extracting(ClusterView.Job::record)
        .contains(trial.cluster().job(BAD));
  }

  /** An upgrade reads the head first. */
  private void causeADefectSoon() {
    trial
        .cluster()
        .ask(admin -> admin.upgrade(BAD, BAD, new byte[0], WORDS.options()), (none, failure) -> {});
  }

  private void cancelAndDamageHead() {
    assertThat(refusalOf(admin -> admin.cancel(BAD))).isNull();
    trial.sim().runFor(2000);
    String path = MetastorePaths.head(trial.cluster().job(BAD).id());
    var damage =
        new Metastore.Update(path, trial.sim().metastore().peek(path).version(), new byte[9]);
    trial
        .cluster()
        .add("vandal", "vandal", world -> world.metastore().write(List.of(damage), outcome -> {}));
    trial.sim().runFor(1000);
  }

  @Test
  void upgradesWhoseOptionsOutgrowTheRecordAreRefused() {
    List<Throwable> refusals = new ArrayList<>();
    for (int chars : List.of(1_000_000, 280_000, 280_000, 280_000, 280_000)) {
      Map<String, String> options = Map.of("rules", "x".repeat(chars));
      refusals.add(refusalOf(admin -> admin.upgrade(BAD, BAD, new byte[0], options)));
      assertThat(trial.cluster().job(BAD).sizeBytes()).isLessThanOrEqualTo(JobRecord.MAX_BYTES);
    }

    assertThat(refusals.get(0)).hasMessageContaining("the limit is " + JobRecord.MAX_BYTES);
    assertThat(refusals.get(1)).isNull();
    awaitBatches();
  }

  private String awaitFailure() {
    trial.await(
        () -> trial.cluster().job(BAD).state() == JobState.FAILED,
        20_000,
        () -> "it has not failed");
    return trial.cluster().job(BAD).failure();
  }

  private void awaitBatches() {
    long target = trial.cluster().head(BAD).committed() + 5;
    trial.await(
        () -> trial.cluster().head(BAD).committed() >= target, 20_000, () -> "it stands still");
  }

  private Throwable refusalOf(Function<Admin, CompletableFuture<Void>> request) {
    return Runs.refusalOf(trial, request);
  }

  private Program watched(Program program) {
    return (Program)
        Proxy.newProxyInstance(
            Program.class.getClassLoader(),
            new Class<?>[] {Program.class},
            (proxy, method, arguments) -> {
              onCall.accept(method.getName());
              try {
                return method.invoke(program, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
