package takt.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.platform.Access;
import takt.platform.ClusterSettings;

class RehearsalTest {
  @Test
  void commitsThroughALossWithoutTheRealClusterAndLeavesNothing(@TempDir Path dir) {
    ClusterSettings settings = new ClusterSettings("127.0.0.1:1", 3, ClusterSettings.Transport.TLS);
    Access access = Access.create(dir.resolve("keys"), settings, List.of());
    Path own = dir.resolve("rehearsal");

    assertThat(Rehearsal.run(access, own, 1, ms -> ms > 60_000)).isGreaterThanOrEqualTo(8);
    assertThat(own).doesNotExist();
    assertThat(Rehearsal.isPlaying()).isFalse();
    assertThat(Rehearsal.run(access, own, 1, ms -> true)).isZero();
    assertThat(own).doesNotExist();
  }
}
