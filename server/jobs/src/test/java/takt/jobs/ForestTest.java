package takt.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ForestTest {
  private static final String DUMP =
      """
      booster[0]:
      0:[f1<2.5] yes=1,no=2,missing=1,gain=9,cover=4
      \t1:leaf=0.25,cover=2
      \t2:[f0<-1e-05] yes=5,no=6,missing=5
      \t\t5:leaf=-1
      \t\t6:leaf=2
      booster[1]:
      0:leaf=0.5
      """;

  @Test
  void aRowsMarginIsTheSumOfItsLeaves() {
    Forest forest = new Forest(DUMP.getBytes(UTF_8), 2);
    assertThat(forest.margins(new float[][] {{0, 2}, {-1, 2.5f}, {0, 3}}))
        .containsExactly(0.75f, -0.5f, 2.5f);
  }

  @Test
  void aDumpThatIsCutOffOrHasOtherFeaturesIsRefused() {
    assertThatThrownBy(() -> new Forest(DUMP.getBytes(UTF_8), 1)).hasMessageContaining("line 2");
    assertThatThrownBy(() -> new Forest(DUMP.replace("6:leaf=2", "").getBytes(UTF_8), 2))
        .hasMessage("tree 0 lacks its node 6");
  }

  @Test
  void aDumpThatWasSavedAgainGivesTheSameOrIsRefused() {
    byte[] windows = ("\uFEFF" + DUMP.replace("\n", "\r\n")).getBytes(UTF_8);
    assertThat(new Forest(windows, 2).margins(new float[][] {{0, 2}})).containsExactly(0.75f);
    assertThatThrownBy(() -> new Forest(DUMP.replace("=0.5", "=0,5").getBytes(UTF_8), 2))
        .hasMessageContaining("line 8");
    assertThatThrownBy(() -> new Forest(DUMP.replace("booster[1]:", "").getBytes(UTF_8), 2))
        .hasMessageContaining("node 0 twice");
  }
}
