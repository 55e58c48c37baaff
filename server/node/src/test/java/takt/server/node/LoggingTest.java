package takt.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import org.junit.jupiter.api.Test;

class LoggingTest {
  private static final String CARD = "4111111111111111";
  private static final String HELD =
      "Stage 0 (map), on the record from partition 2, offset 7, {\"card\":%s}, threw java.lang.IllegalStateException: no %s"
          .formatted(CARD, CARD);

  @Test
  void aHeldRecordIsLoggedByItsPlaceAndItsStackAlone() {
    Throwable thrown = new IllegalStateException("no " + CARD, new RuntimeException(CARD));

    assertThat(lineOf("Job pay cannot go on: " + HELD, thrown))
        .doesNotContain(CARD)
        .contains("partition 2, offset 7", "Caused by: java.lang.RuntimeException", "LoggingTest");
  }

  @Test
  void soIsOneThatOnlyAnExceptionQuotes() {
    assertThat(lineOf("A replay has failed", new RuntimeException(HELD))).doesNotContain(CARD);
  }

  @Test
  void otherExceptionsKeepTheirMessages() {
    assertThat(lineOf("A replay has failed", new RuntimeException("no room"))).contains("no room");
  }

  private static String lineOf(String message, Throwable thrown) {
    var logger = new LoggerContext().getLogger("takt.Job");
    return new Logging.Lines()
        .doLayout(new LoggingEvent("", logger, Level.WARN, message, thrown, new Object[0]));
  }
}
