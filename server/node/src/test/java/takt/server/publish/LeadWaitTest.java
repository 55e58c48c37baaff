package takt.server.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeadWaitTest {
  private static final Duration NEVER = Duration.ofDays(1);

  private final List<String> told = new ArrayList<>();
  private int looks;

  @Test
  void aShortWaitIsWorthNoWord() throws Exception {
    new LeadWait(NEVER, NEVER, told::add).await(8, () -> ++looks == 3);

    assertThat(looks).isEqualTo(3);
    assertThat(told).isEmpty();
  }

  @Test
  void aLongerOneIsNamedAndGoesOn() throws Exception {
    new LeadWait(Duration.ZERO, NEVER, told::add).await(8, () -> ++looks == 3);

    assertThat(told).containsOnly("shard 0 of the sink to commit batch 7");
  }

  @Test
  void inTheEndTheShardGivesItsTransactionUp() {
    LeadWait wait = new LeadWait(Duration.ZERO, Duration.ofMillis(5), told::add);

    assertThatIOException()
        .isThrownBy(() -> wait.await(8, () -> false))
        .withMessage("shard 0 has not committed batch 7");
  }
}
