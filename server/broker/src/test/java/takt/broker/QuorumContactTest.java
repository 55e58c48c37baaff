package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QuorumContactTest {
  private static final long TOO_LONG_NANOS = QuorumContact.LONGEST_SILENCE.toNanos();

  private long nanos;
  private long committed = 10;
  private long applied = 10;

  @Test
  void newsKeepsTheContactAndOnlyActingOnItRestoresIt() {
    var contact = new QuorumContact(() -> nanos);
    contact.watch(() -> committed, () -> applied);
    assertThat(contact.holds()).isTrue();

    nanos += TOO_LONG_NANOS;
    committed = 20;
    assertThat(contact.holds()).as("while it is slow to act").isTrue();
    nanos += TOO_LONG_NANOS;
    applied = 20;
    assertThat(contact.holds()).as("with nothing new").isFalse();
    committed = 30;
    assertThat(contact.holds()).as("before it knows who leads").isFalse();
    applied = 30;
    assertThat(contact.holds()).isTrue();
  }
}
