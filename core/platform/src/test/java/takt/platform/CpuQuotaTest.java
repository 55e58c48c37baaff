package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The process may run on 16 cores. */
class CpuQuotaTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0::/                     | cpu.max              | 800000 100000  | true
          0::/                     | cpu.max              | 1600000 100000 | false
          0::/                     | cpu.max              | max 100000     | false
          0::/a.slice/takt.service | a.slice/cpu.max      | 450000 100000  | true
          0::/a.slice/takt.service | b.slice/cpu.max      | 450000 100000  | false
          4:cpu,cpuacct:/docker/1  | cpu/cpu.cfs_quota_us | 800000         | true
          4:cpu,cpuacct:/docker/1  | cpu/cpu.cfs_quota_us | -1             | false
          """)
  void aQuotaCountsOnlyIfTheCoresCouldExceedIt(
      String group, String file, String limit, boolean canRunOut) throws IOException {
    write("proc/self/status", "Name:\tjava\nCpus_allowed:\t000000ff,ff000000");
    write("proc/self/cgroup", "5:cpuset:/\n" + group);
    write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
    write("sys/fs/cgroup/" + file, limit);

    assertThat(CpuQuota.canRunOut(root)).isEqualTo(canRunOut);
  }

  @Test
  void aSystemWithoutControlGroupsHasNone() {
    assertThat(CpuQuota.canRunOut(root)).isFalse();
  }

  private void write(String file, String line) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), line + "\n");
  }
}
