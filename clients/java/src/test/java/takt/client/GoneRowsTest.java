package takt.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import takt.engine.job.Endpoint;

class GoneRowsTest {
  @Test
  void aRestoredJobSaysWhereTheRowsOfAnEarlierCallAre() {
    assertThat(Decisions.whyGone("pay", 70, new Endpoint("kafka", "kafka://a/out", "")))
        .contains("archive at batch 70", "the job's sink")
        .doesNotContain("long ago");
  }

  @Test
  void anotherJobBlamesNoRestoreAndNamesNoSinkThatItLacks() {
    assertThat(Decisions.whyGone("pay", 0, Endpoint.STORE))
        .contains("no longer keeps")
        .doesNotContain("archive", "sink");
  }
}
