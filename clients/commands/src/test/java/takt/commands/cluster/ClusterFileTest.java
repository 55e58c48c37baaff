package takt.commands.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.platform.Ports;
import takt.server.node.Role;

class ClusterFileTest {
  private static final String VERSION_1 =
      """
      format 1
      cores 2
      kafka-id takt1-0123456789abcdef
      metastore-0 20001
      worker-0 20005
      kafka-0 20006
      """;

  @TempDir Path dir;

  @Test
  void versionOneIsReadAndWrittenAndALaterOneRefused() throws Exception {
    Path file = Files.writeString(dir.resolve(ClusterFile.FILE), VERSION_1);
    ClusterFile layout = ClusterFile.read(dir);
    assertThat(layout.of(Role.WORKER)).containsExactly(new LocalNode(Role.WORKER, 0, 20005));
    assertThat(layout.brokers().bootstrap()).isEqualTo("127.0.0.1:20006");
    layout.write(dir);
    assertThat(file).hasContent(VERSION_1);

    Files.writeString(file, VERSION_1.replace("format 1", "format 2"));
    assertThatThrownBy(() -> ClusterFile.read(dir)).hasMessageContaining("release that wrote it");
  }

  @Test
  void clustersThatStartAtOnceShareNoPort() throws Exception {
    try (Ports one = new Ports(Set.of());
        Ports other = new Ports(Set.of())) {
      assertThat(
              Stream.of(one, other)
                  .flatMap(
                      ports -> ClusterFile.EMPTY.grown(Role.KAFKA, 600, ports).nodes().stream())
                  .flatMapToInt(node -> IntStream.range(node.port(), node.port() + 3)))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aStrangerWithANodesOldProcessIdIsNotTheNode() throws Exception {
    Files.createDirectory(dir.resolve("run"));
    Files.writeString(dir.resolve("run/worker-0.pid"), ProcessHandle.current().pid() + "\n");
    assertThat(new NodeProcess(dir, new LocalNode(Role.WORKER, 0, 20005)).running()).isEmpty();
  }

  @Test
  void hostRangesAreSpeltOutWithinALimit() {
    assertThat(HostPatterns.expand(List.of("r[1-2]n[09-10]", "*.example.org")))
        .containsExactly("r1n09", "r1n10", "r2n09", "r2n10", "*.example.org");
    assertThatThrownBy(() -> HostPatterns.expand(List.of("n[0-999999].r[0-999]")))
        .hasMessageContaining("*.domain");
  }
}
