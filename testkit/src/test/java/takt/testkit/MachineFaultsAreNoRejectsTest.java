package takt.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import takt.api.Job;
import takt.testkit.Jobs.Event;

/** A throw that another machine or another moment would not give must not decide the output. */
class MachineFaultsAreNoRejectsTest {
  private static void assertNoReject(Job job) {
    JobDriver<Event> driver = JobDriver.of(job, Event.class).withoutCrashes().start();
    Throwable stopped = catchThrowable(() -> driver.send(new Event(1, 1)).runBatch());
    assertThat(driver.takeRejects()).isEmpty();
    assertThat(stopped).isNotNull();
  }

  private static Job calling(Runnable code) {
    return Jobs.job(
        events ->
            events
                .map(
                    Event.class,
                    event -> {
                      code.run();
                      return event;
                    })
                .output("out"));
  }

  /** "It fails the job ... So does a class that cannot be loaded." */
  @Test
  void aClassThatIsNotFound() {
    assertNoReject(
        calling(
            () -> {
              try {
                Class.forName("org.example.MissingDriver");
              } catch (ClassNotFoundException e) {
                throw new IllegalStateException(e);
              }
            }));
  }

  /** Futures, reflection and caches all wrap errors. A wrapped OutOfMemoryError is found. */
  @Test
  void aNativeLibraryThatOneWorkerLacksBehindAFuture() {
    assertNoReject(
        calling(
            () ->
                CompletableFuture.runAsync(() -> System.loadLibrary("missing"), Runnable::run)
                    .join()));
  }

  /** "If opening meets an I/O failure the batch waits; any other exception fails the job." */
  @Test
  void aResourceThatCannotBeOpenedInsideTheUsualTryForCheckedExceptions() {
    assertNoReject(
        (pipeline, options) -> {
          Supplier<AutoCloseable> model =
              pipeline.resource(
                  "model",
                  () -> {
                    throw new IllegalStateException("this machine's GPU is busy");
                  });
          pipeline
              .source(Event.class)
              .map(
                  String.class,
                  event -> {
                    try {
                      return model.get().toString();
                    } catch (Exception e) {
                      throw new RuntimeException(e);
                    }
                  })
              .output("out");
        });
  }

  /**
   * "JDBC's transient and connection exceptions". PostgreSQL's driver uses none of JDBC's
   * subclasses; this is what it throws on a connection that a restart has closed.
   */
  @Test
  void aDatabaseThatRestarts() {
    assertNoReject(
        calling(
            () -> {
              SQLException closed =
                  new org.postgresql.util.PSQLException(
                      "This connection has been closed.",
                      org.postgresql.util.PSQLState.CONNECTION_DOES_NOT_EXIST);
              throw new RuntimeException(closed);
            }));
  }
}
