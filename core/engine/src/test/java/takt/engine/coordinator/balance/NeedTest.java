package takt.engine.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NeedTest {
  private final Need need = new Need();

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          light lanes,                     0.05, 1,    2
          a little under the aim,          0.15, 1,    8
          a little over it,                0.45, 1,    8
          half busy,                       0.5,  1,    16
          less busy on a full machine,     0.3,  0.4,  24
          light on a full machine,         0.06, 0.06, 8
          flat out,                        0.9,  1,    2147483647
          """)
  void eightWorkersFollowTheirLoadOnceItIsOffByHalf(
      String name, double busy, double available, int workers) {
    need.review(new Need.Sample(8, busy, available, 0));
    assertThat(need.forCpu()).as(name).isEqualTo(workers);
  }

  @ParameterizedTest
  @CsvSource({"0.125, 2", "0.4, 8", "0.9, 8", "1.25, 20"})
  void soTheyDoTheirState(double heap, int workers) {
    need.review(new Need.Sample(8, 0, 1, heap));
    assertThat(need.forMemory()).isEqualTo(workers);
  }

  @Test
  void workersThatWereAskedForStayWantedWhileTheLoadOnlyWavers() {
    need.review(new Need.Sample(8, 0.5, 1, 0));
    need.review(new Need.Sample(8, 0.45, 1, 0));
    assertThat(need.forCpu()).isEqualTo(16);
    need.review(new Need.Sample(8, 0.2, 1, 0));
    need.review(new Need.Sample(8, 0.45, 1, 0));
    assertThat(need.forCpu()).isEqualTo(8);
  }

  @Test
  void anIterativeJobWaitsLongerForEachWidening() {
    need.reviewIterations(new Need.Sample(4, 0.89, 1, 0), 1000, 0);
    assertThat(need.forCpu()).isEqualTo(12);
    need.reviewIterations(new Need.Sample(12, 0.89, 1, 0), 1000, 0);
    assertThat(need.forCpu()).isEqualTo(12);
    need.reviewIterations(new Need.Sample(12, 0.89, 1, 0), 2000, 0);
    assertThat(need.forCpu()).isEqualTo(35);
  }

  @Test
  void longIterationsWidenEvenIfUnevenLanesMostlyWait() {
    need.reviewIterations(new Need.Sample(1, 0.45, 1, 0), 1000, 3);
    assertThat(need.forCpu()).isEqualTo(1);
    need.reviewIterations(new Need.Sample(1, 0.45, 1, 0), 2000, 100);
    assertThat(need.forCpu()).isEqualTo(4);
  }
}
