package takt.kafka.source.ends;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.kafka.Topics;
import takt.kafka.source.ScriptedPartition;

/** The brokers need longer than the request's timeout of 2 s for every fetch. */
@Timeout(60)
class SlowBrokerTest extends ScriptedPartition {
  /** Its worker would otherwise be left out, and the next would begin the same batch anew. */
  @Test
  void aReaderGetsItsRecordsAndIsPatientOnceALateAnswerHasCome() throws Exception {
    fetchTakesMs = 2_200;
    cutUntil(() -> reader.waitingFor().contains("cannot reach"), 0);
    assertThat(reader.isPatient()).as("while the broker may be cut off").isFalse();
    timesMs.add(clock.get());
    timesMs.add(clock.addAndGet(100));
    cutUntil(() -> reader.waitingFor().contains("takes seconds over each fetch"), 0);
    assertThat(reader.isPatient()).isTrue();
    cutUntil(() -> batches.size() == 2, 0);
    assertThat(batches).containsExactly(0L, 2L);
  }

  @Test
  @Timeout(180)
  void aNewReaderAndAnAdminClientGetOnThoughEveryRequestTakesThatLong() throws Exception {
    requestTakesMs = 2_200;
    timesMs.add(clock.get());
    startOver();
    try (Topics topics = new Topics(connection)) {
      while (catchThrowable(topics::clusterId) != null) {
        assertThat(Thread.currentThread().isInterrupted()).isFalse();
      }
    }
    cutUntil(() -> !batches.isEmpty() && reader.isPatient(), 5);
    assertThat(batches).startsWith(0L);
  }
}
