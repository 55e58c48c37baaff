package takt.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;
import takt.server.node.Role;
import takt.testsupport.KnownBug;

@Timeout(300)
class RestoredTokensTest {
  private static final LocalCluster.Options SHAPE =
      LocalCluster.Options.workers(1).withReplicas(1).withCores(1).temporary();

  @Test
  @KnownBug(id = "R4-T26", failsWith = "[the revoked token]")
  void aTokenStaysRevokedAfterTheRunbooksRestore(@TempDir Path dir) throws IOException {
    LocalCluster cluster = LocalCluster.up(dir.resolve("cluster"), SHAPE);
    var members = cluster.nodes(Role.METASTORE).stream().map(node -> node.id()).toList();
    try {
      try (TaktClient client = new TaktClient(cluster.access())) {
        var unused = client.tokens().createReader("stolen");
      }
      members.forEach(cluster::kill);
      for (String member : members) {
        FileUtils.copyDirectory(cluster.dir(member).toFile(), dir.resolve(member).toFile());
      }
      try (TaktClient client = new TaktClient(LocalCluster.up(cluster.folder(), SHAPE).access())) {
        client.tokens().revoke("stolen");
      }

      cluster.down();
      for (String member : members) {
        FileUtils.deleteDirectory(cluster.dir(member).toFile());
        Files.move(dir.resolve(member), cluster.dir(member));
      }
      try (Stream<Path> files = Files.walk(cluster.folder())) {
        for (Path lease :
            files.filter(file -> file.getFileName().toString().startsWith("lease-")).toList()) {
          Files.delete(lease);
        }
      }

      try (TaktClient client = new TaktClient(LocalCluster.up(cluster.folder(), SHAPE).access())) {
        assertThat(client.tokens().list().named("stolen")).as("the revoked token").isEmpty();
      }
    } finally {
      cluster.down();
    }
  }
}
