package takt.connectors.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.connectors.files.FilesTest.CONTEXT;
import static takt.connectors.files.FilesTest.records;
import static takt.connectors.files.PinnedFile.NO_CHECKSUM;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.InputLostException;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.connectors.SourceReading;

/** A file that changes after the submit gives no row of its new content. */
class ChangedFilesTest {
  private static final long LARGE_BYTES = (1L << 30) + 1;

  @TempDir Path folder;

  private Source open(String options) throws IOException {
    return SourceReading.open("files:" + folder + options, CONTEXT);
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  private Path writeAtAFixedTime(String name, String item) throws IOException {
    Path file = write(name, "sale_id,item\n1," + item + "\n2," + item + "\n");
    return Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsReplacedWithTheSameSizeAndTimeStopsTheJob(boolean afterARead) throws IOException {
    Path file = writeAtAFixedTime("a.csv", "old");
    Source source = open("?records=1");
    if (afterARead) {
      Files.move(writeAtAFixedTime("copy", "old"), file, REPLACE_EXISTING);
      assertThat(records(source)).hasSize(2);
    }
    Files.move(writeAtAFixedTime("copy", "new"), file, REPLACE_EXISTING);
    assertThatThrownBy(() -> records(source)).hasMessageContaining("other content than at submit");
  }

  /** A file with a hole is large, and takes no room. */
  private Path writeLarge(String name, String item) throws IOException {
    Path file = writeAtAFixedTime(name, item);
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      open.setLength(LARGE_BYTES);
    }
    return Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
  }

  private static void readFirstBatch(Source source) throws IOException {
    try (SourceReader reader = source.open(List.of(source.start(0)), SourceReading.READER)) {
      reader.read(0, source.start(0), (offset, bytes, start, length) -> {});
    }
  }

  /** As earlier releases pinned the file {@code a.csv} beyond the first GiB. */
  private Source openWithoutChecksum() throws IOException {
    var file = new PinnedFile("a.csv", LARGE_BYTES, 1000, NO_CHECKSUM, FileLayout.COMMAS);
    return new FilesProvider()
        .open(new FilesPin(folder.toString(), 1, ',', List.of(file), null).write(), CONTEXT);
  }

  /** Its times are as pinned, and prove nothing. */
  @Test
  void aFileWithoutChecksumGivesNoRecordUntilItIsPinnedAgain() throws IOException {
    writeLarge("a.csv", "old");
    assertThatThrownBy(() -> readFirstBatch(openWithoutChecksum()))
        .isInstanceOf(InputLostException.class)
        .hasMessageContainingAll("a.csv", "takt reconnect");

    Source repinned = open("?records=1");
    readFirstBatch(repinned);
    assertThat(repinned.identity()).containsAllEntriesOf(openWithoutChecksum().identity());
  }

  @Test
  void aLargeFileThatIsReplacedBeforeAWorkerOpensItStopsTheJob() throws IOException {
    Path file = writeLarge("a.csv", "old");
    Source source = open("?records=1");
    Files.move(writeLarge("copy", "new"), file, REPLACE_EXISTING);
    assertThatThrownBy(() -> readFirstBatch(source)).isInstanceOf(InputLostException.class);
    assertThat(open("?records=1").identity()).isNotEqualTo(source.identity());
  }

  @Test
  void aLargeFileMayGetAnotherLinkAndIsTheInputThatEarlierReleasesKnew() throws IOException {
    Path file = writeLarge("a.csv", "old");
    Source source = open("?records=1");
    readFirstBatch(source);
    Files.createLink(folder.resolve(".backup"), file);
    readFirstBatch(source);

    assertThat(source.identity()).containsAllEntriesOf(openWithoutChecksum().identity());
  }

  /** As by {@code cp}, which cuts the file to nothing and then fills it. */
  @Test
  void aFileThatIsWrittenOverWithItsOwnContentNeverEndsEarly() throws IOException {
    String text = "sale_id,item\n" + "1,tea\n".repeat(100_000);
    Path file = write("a.csv", text);
    Source source = open("?records=200000");
    RecordSink copying =
        (offset, bytes, start, length) -> {
          String record = new String(bytes, start, length, UTF_8);
          if (offset == 0 || !record.equals("1,tea")) {
            assertThatCode(() -> Files.writeString(file, offset == 0 ? "" : text))
                .doesNotThrowAnyException();
            assertThatCode(() -> Files.setLastModifiedTime(file, FileTime.fromMillis(offset)))
                .doesNotThrowAnyException();
          }
        };
    try (SourceReader reader = source.open(List.of(source.start(0)), SourceReading.READER)) {
      assertThatThrownBy(() -> reader.read(0, source.start(0), copying))
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(InputLostException.class);
    }
    assertThat(records(source)).hasSize(100_000);
  }
}
