package takt.kafka.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProducerIdsTest {
  /** From Kafka 4.5 on, such a partition takes no other. */
  @Test
  void aPartitionThatHasComeBackEmptyGetsSequenceZero() {
    ProducerIds ids = new ProducerIds();
    ids.goOnAfter(ids.newPiece(0, 5, 0));

    assertThat(ids.newPiece(0, 1, 0).sequence()).isZero();
    assertThat(ids.newPiece(0, 1, 1).sequence()).isEqualTo(5);
  }
}
