package takt.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmFlagsTest {
  @Test
  void theUsersLastHeapSizeCounts() {
    assertThat(JvmFlags.heapMb(null, 9000)).isEqualTo(9000);
    assertThat(JvmFlags.heapMb("-Xmx2G -Dx=y -Xmx400m", 9000)).isEqualTo(400);
    assertThat(JvmFlags.heapMb("-Xmx1073741824", 9000)).isEqualTo(1024);
  }
}
