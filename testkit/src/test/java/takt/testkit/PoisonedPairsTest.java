package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.Job;
import takt.api.StateSpec;
import takt.api.Stream;
import takt.api.connector.Semantics;
import takt.runtime.Drops;
import takt.runtime.ErrorBudget;
import takt.runtime.GateBudget;
import takt.runtime.LocalRun;
import takt.runtime.Program;
import takt.runtime.Programs;
import takt.testkit.Jobs.Event;
import takt.testsupport.KnownBug;

/** Joins whose function throws for some pairs. Payments have even times, and refunds odd ones. */
class PoisonedPairsTest {
  record Pair(long paymentMs, long refundMs) {}

  private static Job join(BiFunction<Event, Event, Pair> pair, UnaryOperator<Stream<Pair>> then) {
    Duration near = Duration.ofSeconds(1);
    return Jobs.job(
        all -> {
          Stream<Event> events = all.watermarks(Event::timeMs, near);
          var refunds = events.filter(event -> event.timeMs() % 2 != 0).keyBy(Event::key);
          then.apply(
                  events
                      .filter(event -> event.timeMs() % 2 == 0)
                      .keyBy(Event::key)
                      .connect(refunds)
                      .join("refunds", Event::timeMs, Event::timeMs, near, near, Pair.class, pair))
              .output("pairs");
        });
  }

  private static Pair pair(Event payment, Event refund) {
    return new Pair(payment.timeMs(), refund.timeMs());
  }

  private static Job throwingFor(BiPredicate<Long, Long> isBad) {
    return join(
        (payment, refund) -> {
          if (isBad.test(payment.timeMs(), refund.timeMs())) {
            throw new IllegalArgumentException("poison");
          }
          return pair(payment, refund);
        },
        pairs -> pairs);
  }

  private static Job poisonedBy(long badMs) {
    return throwingFor((paymentMs, refundMs) -> paymentMs == badMs);
  }

  @Test
  void aKeptPoisonRecordCostsItsPartnersNoOtherPair() {
    JobDriver<Event> job = JobDriver.start(poisonedBy(1000), Event.class);
    job.send(Jobs.at(1000, 1002, 1003, 1004)).runBatch();

    assertThat(job.take("pairs", Pair.class))
        .containsExactly(new Pair(1002, 1003), new Pair(1004, 1003));
    assertThat(job.takeRejects())
        .extracting(JobDriver.Reject::offset, JobDriver.Reject::record)
        .containsExactly(
            tuple(
                2L,
                "{\"first\":{\"key\":1,\"time_ms\":1000},\"second\":{\"key\":1,\"time_ms\":1003}}"));
  }

  @Test
  void poisonThatComesAfterItsPartnersCostsTheSamePairs() {
    JobDriver<Event> job = JobDriver.start(poisonedBy(1004), Event.class);
    job.send(Jobs.at(1001, 1003, 1004, 1005, 1006)).runBatch();

    assertThat(job.take("pairs", Pair.class))
        .containsExactly(new Pair(1006, 1001), new Pair(1006, 1003), new Pair(1006, 1005));
    assertThat(job.takeRejects()).extracting(JobDriver.Reject::offset).containsExactly(2L, 2L, 3L);
  }

  /** The step has emitted, and another has written a row, before the throw. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aThrowInALaterStepTakesBackAllOfItsPairAndNoMore(int seed) {
    BiPredicate<Long, Long> isBad = (paymentMs, refundMs) -> (paymentMs + refundMs) % 7 == 0;
    UnaryOperator<Stream<Pair>> steps =
        pairs -> {
          pairs.output("before");
          return pairs.flatMap(
              Pair.class,
              (pair, out) -> {
                out.emit(pair);
                if (isBad.test(pair.paymentMs, pair.refundMs)) {
                  throw new ArithmeticException();
                }
              });
        };
    JobDriver<Event> job = JobDriver.start(join(PoisonedPairsTest::pair, steps), Event.class);
    long[] times = new Random(seed).longs(0, 900).distinct().limit(70).toArray();
    List<Pair> sound = new ArrayList<>();
    int bad = 0;
    for (int i = 0; i < times.length; i++) {
      job.send(Jobs.at(times[i]));
      if (i % 20 == 0) {
        job.runBatch();
      }
      for (long refundMs : times) {
        if (times[i] % 2 == 0 && refundMs % 2 != 0 && isBad.test(times[i], refundMs)) {
          bad++;
        } else if (times[i] % 2 == 0 && refundMs % 2 != 0) {
          sound.add(new Pair(times[i], refundMs));
        }
      }
    }
    job.endInput();

    assertThat(job.take("pairs", Pair.class)).containsExactlyInAnyOrderElementsOf(sound);
    assertThat(job.take("before", Pair.class)).containsExactlyInAnyOrderElementsOf(sound);
    assertThat(job.takeRejects()).hasSize(bad).isNotEmpty();
  }

  /** The second pair throws this often, with an exception that says nothing of values. */
  private static JobDriver<Event> withOutage(int throwsLeft) {
    AtomicInteger left = new AtomicInteger(throwsLeft);
    Job job =
        join(
            (payment, refund) -> {
              if (payment.timeMs() == 1002 && left.getAndDecrement() > 0) {
                throw new RuntimeException("the service is down");
              }
              return pair(payment, refund);
            },
            pairs -> pairs);
    return JobDriver.start(job, Event.class).send(Jobs.at(1000, 1002, 1003));
  }

  @Test
  void aPairThatIsTriedAgainRepeatsNoOther() {
    assertThat(withOutage(1).runBatch().take("pairs", Pair.class))
        .containsExactly(new Pair(1000, 1003), new Pair(1002, 1003));
  }

  @Test
  void aPairThatHoldsItsBatchIsNotTriedAgainWithItsRecord() {
    JobDriver<Event> job = withOutage(7);

    assertThatThrownBy(job::runBatch)
        .isInstanceOf(JobDriver.HeldException.class)
        .hasMessageContainingAll("\"time_ms\":1002", "the service is down");
    assertThat(job.runBatch().take("pairs", Pair.class))
        .containsExactly(new Pair(1000, 1003), new Pair(1002, 1003));
  }

  @Test
  void theSkipThatAHeldPairNamesCostsNeitherRecordAnotherPair() {
    Job job =
        join(
            (payment, refund) -> {
              if (payment.timeMs() == 1002) {
                throw new IllegalStateException("no price");
              }
              return pair(payment, refund);
            },
            pairs -> pairs);
    JobDriver<Event> run = JobDriver.start(job, Event.class).send(Jobs.at(1000, 1002)).runBatch();
    run.send(Jobs.at(1003, 1004, 1005));
    for (int i = 0; i < 2; i++) {
      run.skip(catchThrowableOfType(JobDriver.HeldException.class, run::runBatch).record());
    }

    assertThat(run.runBatch().take("pairs", Pair.class))
        .containsExactlyInAnyOrder(
            new Pair(1000, 1003), new Pair(1004, 1003), new Pair(1000, 1005), new Pair(1004, 1005));
    assertThat(run.takeRejects())
        .hasSize(2)
        .allMatch(reject -> reject.record().contains("\"time_ms\":1002"))
        .allMatch(reject -> reject.reason().equals("skipped by an operator"));
  }

  @Test
  void norDoesItIfALaterStageThrows() {
    UnaryOperator<Stream<Pair>> pricing =
        pairs ->
            pairs
                .keyBy(Pair::refundMs)
                .map(
                    StateSpec.of("unused", Long.class),
                    Pair.class,
                    (pair, state, context) -> {
                      if (pair.paymentMs == 1002) {
                        throw new IllegalStateException("no price");
                      }
                      return pair;
                    });
    JobDriver<Event> run = JobDriver.start(join(PoisonedPairsTest::pair, pricing), Event.class);
    run.send(Jobs.at(1000, 1002, 1003));
    run.skip(catchThrowableOfType(JobDriver.HeldException.class, run::runBatch).record());

    assertThat(run.runBatch().take("pairs", Pair.class))
        .as("the pairs of sound records")
        .containsExactly(new Pair(1000, 1003));
  }

  /** Holds a batch for a kept payment, and skips it by the widest name that is shown. */
  private static JobDriver<Event> afterOneSkip(Job job) {
    return afterOneSkip(JobDriver.start(job, Event.class));
  }

  private static JobDriver<Event> afterOneSkip(JobDriver<Event> started) {
    JobDriver<Event> run = started.send(Jobs.at(1000, 1002)).runBatch();
    var held =
        catchThrowableOfType(JobDriver.HeldException.class, run.send(Jobs.at(1003))::runBatch);
    Matcher ofFirst = Pattern.compile("joined/\\w+").matcher(String.valueOf(held.getMessage()));
    run.skip(ofFirst.find() ? ofFirst.group() : held.record());
    return run.runBatch().send(Jobs.at(1005));
  }

  @Test
  void oneSkipPassesAllPairsOfAKeptRecord() {
    JobDriver<Event> run =
        afterOneSkip(join((one, other) -> priced(pair(one, other)), pairs -> pairs));

    assertThat(run.runBatch().take("pairs", Pair.class))
        .containsExactly(new Pair(1000, 1003), new Pair(1000, 1005));
    assertThat(run.takeRejects()).hasSize(2);
  }

  @Test
  @KnownBug(id = "N203", failsWith = "[the next partner's batch]")
  void soItDoesIfALaterStageThrows() {
    JobDriver<Event> run =
        afterOneSkip(
            join(
                PoisonedPairsTest::pair,
                pairs -> after("text key", pairs).map(Pair.class, PoisonedPairsTest::priced)));

    assertThat(catchThrowableOfType(JobDriver.HeldException.class, run::runBatch))
        .as("the next partner's batch")
        .isNull();
  }

  /** Counts how often it is encoded, since nothing else reads that field. */
  record Watched(long timeMs, long unread) {
    static final AtomicLong ENCODINGS = new AtomicLong();

    @Override
    public long unread() {
      ENCODINGS.incrementAndGet();
      return unread;
    }
  }

  @Test
  void aSkipCostsThePairsOfOtherKeysNothing() {
    Job job = keeping(Watched.class, event -> new Watched(event.timeMs(), 0), Watched::timeMs);
    JobDriver<Event> run = JobDriver.start(job, Event.class);
    run.skip("joined/0123456789abcdef");
    run.send(Jobs.at(1000, 1004)).runBatch();
    long withSkip = encodingsForAPartner(run);

    assertThat(withSkip)
        .isEqualTo(
            encodingsForAPartner(
                JobDriver.start(job, Event.class).send(Jobs.at(1000, 1004)).runBatch()));
  }

  private static long encodingsForAPartner(JobDriver<Event> run) {
    long before = Watched.ENCODINGS.get();
    run.send(Jobs.at(1005)).runBatch();
    return Watched.ENCODINGS.get() - before;
  }

  record Paid(long timeMs) {}

  record Wider(@Nullable String shop, long timeMs, @Nullable Long tip) {}

  record Tipped(long timeMs, long tip) {}

  /** A join that keeps its payments as records of this class, and throws for the one at 1002. */
  private static <P> Job keeping(Class<P> type, Function<Event, P> make, ToLongFunction<P> time) {
    Duration near = Duration.ofSeconds(1);
    return Jobs.job(
        all -> {
          Stream<Event> events = all.watermarks(Event::timeMs, near);
          events
              .filter(event -> event.timeMs() % 2 == 0)
              .map(type, make)
              .keyBy(payment -> 0L)
              .connect(events.filter(event -> event.timeMs() % 2 != 0).keyBy(refund -> 0L))
              .join(
                  "refunds",
                  time,
                  Event::timeMs,
                  near,
                  near,
                  Pair.class,
                  (payment, refund) -> priced(new Pair(time.applyAsLong(payment), refund.timeMs())))
              .output("pairs");
        });
  }

  private static void assertASkipOutlastsTheUpgradeTo(Job next) {
    JobDriver<Event> run =
        afterOneSkip(keeping(Paid.class, event -> new Paid(event.timeMs()), Paid::timeMs));
    run.runBatch().upgrade(next).send(Jobs.at(1007));

    assertThat(catchThrowableOfType(JobDriver.HeldException.class, run::runBatch))
        .as("the batch after the upgrade")
        .isNull();
    assertThat(run.take("pairs", Pair.class)).hasSize(3).allMatch(pair -> pair.paymentMs == 1000);
  }

  @Test
  void aSkipOutlastsFieldsThatAnUpgradeAdds() {
    assertASkipOutlastsTheUpgradeTo(
        keeping(Wider.class, event -> new Wider(null, event.timeMs(), null), Wider::timeMs));
  }

  @Test
  void anUpgradeThatAddsAPrimitiveIsRefusedUntilItEndsTheSkip() {
    Job tipped = keeping(Tipped.class, event -> new Tipped(event.timeMs(), 0), Tipped::timeMs);
    Job paid = keeping(Paid.class, event -> new Paid(event.timeMs()), Paid::timeMs);
    JobDriver<Event> run = afterOneSkip(paid).runBatch();

    String refusal =
        catchThrowableOfType(IllegalArgumentException.class, () -> run.upgrade(tipped))
            .getMessage();
    assertThat(refusal).contains("join 'refunds'", "--drop joined/");
    run.send(Jobs.at(1007)).runBatch();
    assertThat(run.take("pairs", Pair.class)).hasSize(3).allMatch(pair -> pair.paymentMs == 1000);

    String skip = refusal.replaceAll(".*--drop (\\S+).*", "$1");
    JobDriver<Event> told =
        afterOneSkip(JobDriver.of(paid, Event.class).option(Drops.OPTION, skip).start());
    told.runBatch().upgrade(tipped);
    told.send(Jobs.at(1007));
    assertThat(catchThrowableOfType(JobDriver.HeldException.class, told::runBatch))
        .hasMessageContaining("no price");
  }

  record Swapped(long tip, long timeMs) {}

  @Test
  void soIsOneThatMovesOrDropsAField() {
    Job tipped = keeping(Tipped.class, event -> new Tipped(event.timeMs(), 0), Tipped::timeMs);
    String field = "refunds.tip,refunds-first.tip";
    JobDriver<Event> run =
        afterOneSkip(JobDriver.of(tipped, Event.class).option(Drops.OPTION, field).start());

    for (Job next :
        List.of(
            keeping(Swapped.class, event -> new Swapped(0, event.timeMs()), Swapped::timeMs),
            keeping(Paid.class, event -> new Paid(event.timeMs()), Paid::timeMs))) {
      assertThat(catchThrowableOfType(IllegalArgumentException.class, () -> run.upgrade(next)))
          .hasMessageContaining("--drop joined/");
    }
  }

  private static Pair priced(Pair pair) {
    if (pair.paymentMs == 1002) {
      throw new IllegalStateException("no price");
    }
    return pair;
  }

  private static Stream<Pair> after(String step, Stream<Pair> pairs) {
    return switch (step) {
      case "text key" ->
          pairs
              .keyBy(String.class, Pair::toString)
              .map(StateSpec.of("text", Long.class), Pair.class, (pair, state, context) -> pair);
      case "blocks" -> pairs.mapBlocks(4, Pair.class, (block, context) -> block);
      case "look-up" ->
          pairs.lookUp(
              pairs.broadcast("table", Long.class, Pair::refundMs),
              Pair.class,
              (pair, rows) -> pair);
      default -> after("text key", after("blocks", pairs));
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"text key", "blocks", "look-up", "two shuffles"})
  void whateverLiesBetweenTheJoinAndTheThrow(String step) {
    Job job =
        join(
            PoisonedPairsTest::pair,
            pairs -> after(step, pairs).map(Pair.class, PoisonedPairsTest::priced));
    JobDriver<Event> run = JobDriver.start(job, Event.class).send(Jobs.at(1000, 1002)).runBatch();
    run.send(Jobs.at(1003, 1004, 1005));
    for (int i = 0; i < 2; i++) {
      run.skip(catchThrowableOfType(JobDriver.HeldException.class, run::runBatch).record());
    }

    assertThat(run.runBatch().take("pairs", Pair.class))
        .containsExactlyInAnyOrder(
            new Pair(1000, 1003), new Pair(1004, 1003), new Pair(1000, 1005), new Pair(1004, 1005));
    assertThat(run.takeRejects())
        .hasSize(2)
        .allMatch(reject -> reject.record().contains("1002"))
        .allMatch(reject -> reject.reason().equals("skipped by an operator"));
  }

  @Test
  void aPairsSkipDoesNotPassToThePairThatTakesItsNumber() {
    Job job =
        join(
            PoisonedPairsTest::pair,
            pairs -> after("blocks", pairs).map(Pair.class, PoisonedPairsTest::priced));
    JobDriver<Event> run = JobDriver.start(job, Event.class).send(Jobs.at(1002, 1004, 1005));
    run.skip(catchThrowableOfType(JobDriver.HeldException.class, run::runBatch).record());
    run.skip("0:0");

    assertThat(run.runBatch().take("pairs", Pair.class)).containsExactly(new Pair(1004, 1005));
  }

  /** Keeps the balances as a cluster's committer does. */
  private static final class Run {
    final Program program;
    final SentRecords input = new SentRecords(Event.class);
    final LocalRun local;
    final GateBudget gates = new GateBudget();
    long debt;
    long struck;
    long rejects;
    boolean failed;

    Run(Job job, Semantics semantics) {
      program = Programs.compile(job, Map.of(), semantics, System::nanoTime);
      local = new LocalRun(program, input, 100, 16, 2);
    }

    void batch(Event... events) throws IOException {
      List.of(events).forEach(event -> input.add(0, event));
      LocalRun.Batch batch = local.run(input, false);
      input.clear();
      debt = ErrorBudget.debtAfter(debt, batch.records(), batch.errors());
      failed |= gates.isExceededAfter(batch.errors()) || ErrorBudget.isExceeded(debt);
      struck += batch.errors().count();
      rejects += batch.rejects();
    }

    Run refunds(long fromMs, int count) throws IOException {
      for (int i = 0; i < count; i++) {
        batch(Jobs.at(fromMs + 2L * i));
      }
      return this;
    }
  }

  @Test
  void oneBadRecordCountsOnceWhateverItsPartners() throws IOException {
    Run run = new Run(poisonedBy(1000), Semantics.LATEST).refunds(801, 100);
    run.batch(Jobs.at(1000));
    run.refunds(1001, 200);

    assertThat(List.of(run.rejects, run.struck)).containsExactly(300L, 1L);
    assertThat(run.failed).isFalse();
  }

  /** An earlier fix failed this job. */
  @Test
  void soDoesOneThatThrowsOnlyWithSome() throws IOException {
    Job job = throwingFor((paymentMs, refundMs) -> refundMs != 901);
    Run run = new Run(job, Semantics.LATEST).refunds(901, 2);
    run.batch(Jobs.at(1000));

    assertThat(run.refunds(1001, 100).struck).isOne();
    assertThat(run.failed).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void brokenCodeStillFailsTheJob(int keys) throws IOException {
    Run run = new Run(throwingFor((paymentMs, refundMs) -> true), Semantics.LATEST);
    for (long i = 0; i < 12; i++) {
      run.batch(new Event(i % keys, 2 * i), new Event(i % keys, 2 * i + 1));
    }

    assertThat(run.failed).isTrue();
  }

  @Test
  void batchesOfV3ReplayAsTheyRanAndTheirKeptPoisonThenCostsOnlyItsPairs() throws IOException {
    Run old = new Run(poisonedBy(1000), Semantics.V3);
    old.batch(Jobs.at(1000, 1002));
    assertThat(old.refunds(1001, 3).struck).isEqualTo(3);

    Run next = new Run(poisonedBy(1000), Semantics.LATEST);
    next.program.checkUpgrade(old.program.shape());
    next.local.restore(old.local.fullCheckpoint());
    next.input.add(0, new Event(1, 1011));

    assertThat(next.local.run(next.input, false).read(next.program.outputs().get(0)))
        .containsExactly(List.of(1002L, 1011L));
  }
}
