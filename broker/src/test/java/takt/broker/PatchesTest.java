package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.storage.internals.log.OffsetIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchesTest {
  /** A link to itself in the file's place makes each attempt to sync it fail. */
  @Test
  void anIndexIsSyncedOnlyAfterAChange(@TempDir Path dir) throws IOException {
    Patches.apply();
    Path file = dir.resolve("0.index");
    OffsetIndex index = new OffsetIndex(file.toFile(), 0, 1_024);
    index.append(1, 100);
    index.flush();
    Files.delete(file);
    Files.createSymbolicLink(file, file);

    index.flush();

    index.truncateTo(0);
    index.append(2, 100);
    assertThatThrownBy(index::flush).isInstanceOf(IOException.class);
    assertThatThrownBy(index::flush).as("after a failure").isInstanceOf(IOException.class);
    assertThat(index.entries()).isOne();
  }
}
