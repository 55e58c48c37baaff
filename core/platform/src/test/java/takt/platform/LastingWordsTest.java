package takt.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.World;

class LastingWordsTest {
  @TempDir Path folder;

  @Test
  void aWordIsInTheFileAtOnceAndATornFileStartsEmpty() throws IOException {
    Path file = Files.writeString(folder.resolve("trail"), "torn");

    LastingWords.in(file).put(1, 0x0102);

    assertThat(Files.readAllBytes(file)).startsWith(0, 0, 0, 0, 0, 0, 0, 0, 2, 1, 0);
    assertThat(LastingWords.in(file).get(1)).isEqualTo(0x0102);
  }

  @Test
  void aFolderThatTakesNoFileStopsNoNode() {
    assertThat(LastingWords.in(folder.resolve("missing/trail")).capacity())
        .isEqualTo(World.LASTING_WORDS);
  }
}
