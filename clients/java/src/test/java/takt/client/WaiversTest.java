package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import takt.client.LeaderLink.Outcome;

class WaiversTest {
  private static final Outcome DONE = new Outcome(200, "{}");

  private final List<String> asked = new ArrayList<>();

  @Test
  void aLeaderOfTheLastReleaseGetsTheRequestWithoutItsWaiver() {
    assertThat(send("/v1/jobs/pay/parameters/model/file?try=false", "try")).isEqualTo(DONE);
    assertThat(asked).hasSize(2).endsWith("/v1/jobs/pay/parameters/model/file");

    assertThat(send("/v1/jobs/pay?free_input=true&drop_unpublished=true", "drop_unpublished"))
        .isEqualTo(DONE);
    assertThat(asked).hasSize(4).endsWith("/v1/jobs/pay?free_input=true");
  }

  @Test
  void aLeaderThatKnowsTheWaiverIsAskedOnce() {
    assertThat(send("/v1/jobs/pay/upgrade?try=false", "other")).isEqualTo(DONE);
    assertThat(asked).containsExactly("/v1/jobs/pay/upgrade?try=false");
  }

  @Test
  void noOtherParameterIsLeftOut() {
    assertThat(send("/v1/jobs/pay?free_input=true&drop_unpublished=true", "free_input").status())
        .isEqualTo(400);
    assertThat(asked).hasSize(1);
  }

  /** The refusal is that of 0.5.0, word for word. */
  private Outcome send(String path, String unknown) {
    String refusal = "{\"error\":\"unknown query parameter '%s'; this path takes []\"}";
    return Waivers.send(
        path,
        each -> {
          asked.add(each);
          return each.contains(unknown + "=") ? new Outcome(400, refusal.formatted(unknown)) : DONE;
        });
  }
}
