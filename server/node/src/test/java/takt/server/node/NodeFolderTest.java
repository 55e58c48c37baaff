package takt.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.platform.FolderLock;

class NodeFolderTest {
  @TempDir Path dir;

  @Test
  void aNewFolderWithAVolumeForItsDataIsNoEarlierReleases() throws IOException {
    Files.createDirectories(dir.resolve("data/lost+found"));
    assertThat(new NodeFolder(dir).isOfAnEarlierRelease()).isFalse();
    runANode();
    assertThat(new NodeFolder(dir).isOfAnEarlierRelease()).isFalse();
  }

  @Test
  void aFolderOnWhichANodeRanWithoutNotingItsFormatIs() throws IOException {
    runANode();
    assertThat(new NodeFolder(dir).isOfAnEarlierRelease()).isTrue();
    assertThat(new NodeFolder(dir).isOfAnEarlierRelease()).as("at the next start").isTrue();
  }

  private void runANode() throws IOException {
    FolderLock.take(dir).close();
    Files.createDirectories(dir.resolve("data"));
  }
}
