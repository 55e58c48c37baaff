package takt.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.base.StoredFormat;
import takt.engine.job.Descent;
import takt.engine.job.Export;
import takt.engine.job.Parameter;
import takt.engine.job.StoredFile;
import takt.runtime.Counts;

class ExportFolderTest {
  @TempDir Path folder;

  @Test
  void anExportOfVersion2OpensWithItsOwnFiles() throws IOException {
    byte[] jar = write("job.jar", "code");
    String earlier = Export.fileReference(write("parameter-model@3", "first"));
    String last = Export.fileReference(write("parameter-model", "second"));
    write("state", "aabbb");
    List<Export.Chunk> chunks =
        List.of(
            new Export.Chunk(1, 2, Export.checksum("aa".getBytes(UTF_8))),
            new Export.Chunk(0, 3, Export.checksum("bbb".getBytes(UTF_8))));
    Export export =
        export(jar, chunks, new Parameter("model", earlier, 3), new Parameter("model", last, 9));
    Files.write(
        folder.resolve("checkpoint"), new StoredFormat<>("export", 2, Export.class).encode(export));

    ExportFolder opened = ExportFolder.open(folder);
    List<String> state = new ArrayList<>();
    opened.readState((group, bytes) -> state.add(group + new String(bytes, UTF_8)));
    assertThat(state).containsExactly("1aa", "0bbb");
    assertThat(opened.jar()).isEqualTo(jar);
    assertThat(opened.read(opened.files().get(0))).asString(UTF_8).isEqualTo("first");
    assertThat(opened.read(opened.files().get(1))).asString(UTF_8).isEqualTo("second");

    write("state", "aabBb");
    assertThatThrownBy(() -> ExportFolder.open(folder))
        .hasMessageContainingAll("state is damaged", "byte 2");
  }

  @Test
  void anEmptyFileAsVersion3HasItIsAValueOfAnyJobAndNeedsNoImport() throws IOException {
    Parameter empty = new Parameter("blocked", "file:AQDiw++l", 3);
    Files.write(
        folder.resolve("checkpoint"), Export.FORMAT.encode(export(new byte[0], List.of(), empty)));

    ExportFolder opened = ExportFolder.open(folder);
    assertThat(opened.files()).isEmpty();
    assertThat(opened.export().parameters()).containsExactly(empty);
    assertThat(StoredFile.of(empty.json()).blocks()).isEmpty();
  }

  private static Export export(byte[] jar, List<Export.Chunk> chunks, Parameter... values) {
    return new Export(
        "pay",
        1,
        0,
        true,
        new Descent(1, 4, 5, 0),
        new Export.CodeNote(
            "pay.jar", jar.length, Export.checksum(jar), List.of(), "", List.of(), List.of()),
        new Export.SourceNote("files", "", Map.of()),
        "store",
        100,
        2,
        -1,
        List.of(),
        new byte[0],
        List.of(values),
        chunks,
        null,
        Counts.NONE,
        List.of(),
        List.of(),
        null);
  }

  private byte[] write(String name, String text) throws IOException {
    return Files.readAllBytes(Files.writeString(folder.resolve(name), text));
  }
}
