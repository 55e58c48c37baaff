package takt.connectors.files;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatedPaceTest {
  private static void check(Path dir, int records, String query) throws IOException {
    Files.writeString(dir.resolve("a.csv"), "id\r\n" + "1\r\n".repeat(records) + "\r\n");
    PinnedFile file = new PinnedFile("a.csv", 0, 0, 0, FileLayout.COMMAS);
    String pinned = new FilesPin(dir.toString(), 10_000, ',', List.of(file), null).write();
    FilesProvider.requireStatedPace("files:" + dir + query, pinned);
  }

  @Test
  void aFileThatOutlastsTheFirstBatchNeedsItsPace(@TempDir Path dir) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> check(dir, 10_001, ""))
        .withMessageContainingAll("a.csv", "records=10000000");
    assertThatCode(() -> check(dir, 10_001, "?records=10000")).doesNotThrowAnyException();
    assertThatCode(() -> check(dir, 10_000, "")).doesNotThrowAnyException();
  }
}
