package takt.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonParseException;
import io.netty.buffer.ByteBufAllocator;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.nio.channels.UnresolvedAddressException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.time.format.DateTimeParseException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import takt.api.Job;
import takt.api.RejectedException;
import takt.api.connector.Semantics;

/** Which throws reject their record, and which hold its batch. */
class RejectRuleTest {
  private static final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** A library's own, as Zip4j has one. Earlier releases knew it by its simple name. */
  private static final class ZipException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private int calls;

  /** As from a helper that tries this often, and wraps each failure around the last. */
  private static RuntimeException wrapped(int times, Exception cause) {
    return new RuntimeException("no", times == 1 ? cause : wrapped(times - 1, cause));
  }

  static Stream<RuntimeException> aboutValues() {
    return Stream.of(
        new NumberFormatException(),
        new ArithmeticException(),
        new NullPointerException(),
        new ArrayIndexOutOfBoundsException(),
        new ClassCastException(),
        new DateTimeParseException("no", "x", 0),
        new IllegalArgumentException(new NumberFormatException()),
        new CompletionException(new RuntimeException(new ArithmeticException())),
        wrapped(15, new ArithmeticException()),
        new UncheckedIOException(new JsonParseException("no object")));
  }

  static Stream<RuntimeException> unknown() {
    return Stream.of(
        new Refusal(),
        new RuntimeException("busy"),
        new IllegalStateException("no licence"),
        new NoSuchElementException("Timeout waiting for idle object"),
        new IllegalArgumentException(new IllegalStateException("no licence")),
        new IllegalStateException("no session", new NullPointerException()));
  }

  static Stream<RuntimeException> outages() {
    return Stream.of(
        new IllegalArgumentException(new ConnectException("refused")),
        new IllegalStateException(new NoSuchFileException("model")),
        new UncheckedIOException(new IOException("no bytes", new EOFException())),
        new UncheckedIOException(new IOException("no answer", new NumberFormatException())),
        new UncheckedIOException(new JsonParseException(null, "cut", new ConnectException())),
        new RuntimeException(new SQLException("closed")),
        new RuntimeException(new ClassNotFoundException("shop.Refnud")),
        wrapped(16, new ConnectException("refused")),
        wrapped(100, new ConnectException("refused")),
        new UnresolvedAddressException(),
        new CancellationException());
  }

  private Job throwing(RuntimeException thrown, List<Class<? extends Throwable>> declared) {
    return (pipeline, options) -> {
      declared.forEach(pipeline::rejectOn);
      Lines.job(
              lines ->
                  lines.map(
                      String.class,
                      line -> {
                        calls++;
                        throw thrown;
                      }))
          .define(pipeline, options);
    };
  }

  private LocalRun.Batch run(RuntimeException thrown, List<Class<? extends Throwable>> declared) {
    return new Lines.Run(throwing(thrown, declared), 1).batch("a");
  }

  private void assertHolds(RuntimeException thrown, List<Class<? extends Throwable>> declared) {
    assertThatThrownBy(() -> run(thrown, declared))
        .cause()
        .hasMessageContainingAll("Stage 0", "partition 0, offset 0", thrown.getClass().getName())
        .isInstanceOfSatisfying(
            BatchHeldException.class, held -> assertThat(held.skip()).isEqualTo("0:0"));
  }

  @ParameterizedTest
  @MethodSource("aboutValues")
  void anExceptionAboutValuesRejectsAtOnceAndCountsAgainstTheBudget(RuntimeException thrown) {
    LocalRun.Batch batch = run(thrown, List.of());

    assertThat(batch.rejects()).isOne();
    assertThat(batch.errors().count()).isOne();
    assertThat(calls).isOne();
  }

  @ParameterizedTest
  @MethodSource({"unknown", "outages"})
  void anyOtherHoldsTheBatch(RuntimeException thrown) {
    assertHolds(thrown, List.of());
  }

  @ParameterizedTest
  @MethodSource("unknown")
  void declaringEveryExceptionRejectsWithinTheBudget(RuntimeException thrown) {
    assertThat(run(thrown, List.of(Exception.class)).errors().count()).isOne();
  }

  @ParameterizedTest
  @MethodSource("outages")
  void butNeverForAnOutage(RuntimeException thrown) {
    assertHolds(
        thrown,
        List.of(Throwable.class, IllegalArgumentException.class, IllegalStateException.class));
  }

  @Test
  void aDeclaredClassRejectsInAnyNumberHoweverItIsWrapped() {
    List<Class<? extends Throwable>> declared =
        List.of(Refusal.class, NoSuchFileException.class, ClassNotFoundException.class);
    for (Exception cause :
        List.of(
            new Refusal(),
            new RejectedException("no"),
            new NoSuchFileException("card-7"),
            new ClassNotFoundException("shop.Refnud"))) {
      LocalRun.Batch batch = run(new IllegalStateException(cause), declared);

      assertThat(batch.rejects()).isOne();
      assertThat(batch.errors().count()).isZero();
    }
    assertHolds(new UncheckedIOException(new ConnectException()), declared);
  }

  @Test
  void whatFailsAJobCannotBeDeclared() {
    assertThatThrownBy(() -> run(new Refusal(), List.of(StackOverflowError.class)))
        .hasMessageContaining("cannot be declared");
  }

  @ParameterizedTest
  @EnumSource(names = {"V1", "V2", "V3"})
  void anEarlierReleasesBatchesAreReplayedWithTheirRejects(Semantics semantics) {
    Stream.of(
            aboutValues(),
            unknown(),
            Stream.of(
                new UncheckedIOException(new EOFException()),
                new UncheckedIOException(new ZipException()),
                wrapped(16, new ConnectException("refused")),
                new UncheckedIOException(new IOException(new JsonParseException("no object"))),
                new RuntimeException(new SQLException("a value is too long")),
                new RuntimeException(new ClassNotFoundException("a"))))
        .<RuntimeException>flatMap(each -> each)
        .forEach(
            thrown -> {
              Lines.Run run = new Lines.Run(throwing(thrown, List.of()), 1, semantics);

              assertThat(run.read(run.batch("a"), "rejects"))
                  .singleElement()
                  .satisfies(row -> assertThat(row).contains(thrown.toString()));
            });
  }

  @Test
  void onlyTheFirstReleaseRejectedForAnIoFailure() {
    Job job = throwing(new UncheckedIOException(new ConnectException("refused")), List.of());

    assertThat(new Lines.Run(job, 1, Semantics.V1).batch("a").rejects()).isOne();
    assertThatThrownBy(() -> new Lines.Run(job, 1, Semantics.V3).batch("a"))
        .hasCauseInstanceOf(BatchHeldException.class);
  }

  /** Such a job runs on until the leader has upgraded it, which an outage may put off. */
  @ParameterizedTest
  @EnumSource(names = {"V1", "V2", "V3"})
  void itsNewBatchesAreHeldAsAnyOthers(Semantics semantics) {
    assertThatThrownBy(() -> strikes(new Refusal(), semantics, Step.Purpose.LIVE))
        .isInstanceOf(BatchHeldException.class);
  }

  @Test
  void anUpgradesTrialOnlyCountsWhatAnEarlierReleaseRejected() throws IOException {
    for (Exception cause : List.of(new Refusal(), new EOFException(), new SQLException())) {
      assertThat(strikes(new RuntimeException(cause), Semantics.LATEST, Step.Purpose.TRIAL))
          .isOne();
    }
    assertThatThrownBy(
            () ->
                strikes(
                    new RuntimeException(new ConnectException()),
                    Semantics.LATEST,
                    Step.Purpose.TRIAL))
        .isInstanceOf(BatchHeldException.class);
  }

  private long strikes(RuntimeException thrown, Semantics semantics, Step.Purpose purpose)
      throws IOException {
    Program program = Programs.compile(throwing(thrown, List.of()), Map.of(), semantics, () -> 0);
    Step step = new Step(0, 100, program.firstCarry(), Map.of(), 0, purpose);
    try (Lane lane = program.newLane(1, new Lines(1), ByteBufAllocator.DEFAULT)) {
      lane.assign(BitSet.valueOf(new long[] {1}), new Routing(new int[1], 1), false);
      StageResult result =
          lane.runFirst(step, sinks -> sinks.apply(0).accept(0, "a".getBytes(UTF_8), 0, 1));
      result.rows().release();
      return result.errors().count();
    }
  }
}
