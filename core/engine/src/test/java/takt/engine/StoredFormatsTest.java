package takt.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.api.connector.Semantics;
import takt.base.DamagedException;
import takt.base.Dropped;
import takt.base.StoredFormat;
import takt.engine.job.Code;
import takt.engine.job.CodeArchive;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;

/**
 * A golden file has a record's bytes in hex, then what each of its fields must read as. Once a
 * release has written a version, its file never changes.
 */
class StoredFormatsTest {
  private static final Path GOLDEN = Path.of("src", "test", "resources", "golden");

  static List<StoredFormat<?>> formats() {
    return SampleRecords.FORMATS;
  }

  @ParameterizedTest
  @MethodSource("formats")
  <M extends Record> void goldenBytesAreReadAndWrittenAsTheyWere(StoredFormat<M> format)
      throws IOException {
    Path file = goldenFile(format, format.newestRead());
    if (!Files.exists(file)) {
      Files.createDirectories(GOLDEN);
      SplittableRandom random = new SplittableRandom(1);
      M needsIt =
          Stream.generate(() -> SampleRecords.of(format.type(), random))
              .limit(100)
              .filter(sample -> format.encode(sample)[0] == format.newestRead())
              .findFirst()
              .orElseThrow();
      Files.write(file, lines(format, needsIt));
      throw new AssertionError("there was no " + file + "; it is written now, so commit it");
    }
    List<String> golden = Files.readAllLines(file);

    assertThat(lines(format, format.decode(HexFormat.of().parseHex(golden.get(0)))))
        .isEqualTo(golden);
  }

  @ParameterizedTest
  @MethodSource("formats")
  <M extends Record> void earlierVersionsKeepEveryField(StoredFormat<M> format) throws IOException {
    int first = format.equals(CodeArchive.FORMAT) ? 3 : 1;
    for (int version = first; version < format.newestRead(); version++) {
      List<String> golden = Files.readAllLines(goldenFile(format, version));
      List<String> fields =
          golden.stream().skip(1).filter(line -> !isDropped(format, line)).toList();

      assertThat(lines(format, format.decode(HexFormat.of().parseHex(golden.get(0)))))
          .map(line -> withoutLaterConstants(line, fields))
          .containsSubsequence(fields);
      if (version >= format.version()) {
        byte[] bytes = HexFormat.of().parseHex(golden.get(0));
        assertThat(format.encode(format.decode(bytes))).as("for older nodes").isEqualTo(bytes);
      }
    }
  }

  private static boolean isDropped(StoredFormat<?> format, String line) {
    Dropped dropped = format.type().getAnnotation(Dropped.class);
    return dropped != null
        && Stream.of(dropped.components().getRecordComponents())
            .anyMatch(component -> line.matches("\\." + component.getName() + "[ .\\[].*"));
  }

  /** A later version may add constants at the end of an enum, whose line lists them all. */
  private static String withoutLaterConstants(String line, List<String> golden) {
    return golden.stream()
        .filter(old -> old.contains(" of [") && line.startsWith(old.replaceFirst("]$", ", ")))
        .findFirst()
        .orElse(line);
  }

  @Test
  void aJobOfTheFirstReleaseKeepsItsSemantics() throws IOException {
    String hex = Files.readAllLines(goldenFile(JobRecord.FORMAT, 1)).get(0);

    assertThat(JobRecord.FORMAT.decode(HexFormat.of().parseHex(hex)).spec().code().semantics())
        .isEqualTo(Semantics.V1);
  }

  /** That release promised to keep a stopped job's output. */
  @Test
  void aJobOfTheFirstReleaseCountsAsThatUntilItHasRunAgain() throws IOException {
    String hex = Files.readAllLines(goldenFile(JobRecord.FORMAT, 1)).get(0);
    JobRecord old = JobRecord.FORMAT.decode(HexFormat.of().parseHex(hex));
    JobRecord job = JobRecord.of(old.spec(), old.traits(), old.fence(), JobState.STOPPED);
    for (int upgrades = 1; upgrades <= 2; upgrades++) {
      int revision = job.spec().code().revision() + 1;
      job = job.withCode(Code.untried("fraud", Map.of(), revision), null);
      assertThat(job.ranLastAsV1()).isTrue();
    }

    assertThat(job.withState(JobState.CANCELLED, "").ranLastAsV1()).isTrue();
    assertThat(job.withState(JobState.RUNNING, "").withState(JobState.STOPPED, "").ranLastAsV1())
        .isFalse();
  }

  @ParameterizedTest
  @MethodSource("formats")
  <M extends Record> void aLaterVersionIsRefusedByName(StoredFormat<M> format) {
    StoredFormat<M> later =
        new StoredFormat<>(format.name(), format.newestRead() + 1, format.type());
    byte[] bytes = later.encode(SampleRecords.of(format.type(), new SplittableRandom(2)));

    assertThatThrownBy(() -> format.decode(bytes))
        .isInstanceOf(DamagedException.class)
        .hasMessageContainingAll(format.name(), "version " + later.version());
  }

  @Test
  void everyFormatOfTheEngineIsListedHereAndInTheManual() throws IOException {
    int declared = 0;
    for (String module : List.of("engine-model", "engine")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src", "main", "java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          declared += Files.readString(file).split("new StoredFormat<", -1).length - 1;
        }
      }
    }
    assertThat(formats()).hasSize(declared);
    assertThat(Files.readString(Path.of("../..", "docs", "formats", "README.md")))
        .contains(formats().stream().map(StoredFormat::name).toList());
  }

  private static Path goldenFile(StoredFormat<?> format, int version) {
    return GOLDEN.resolve(format.name().replace(' ', '-') + "-v" + version + ".txt");
  }

  private static <M extends Record> List<String> lines(StoredFormat<M> format, M value) {
    List<String> lines = new ArrayList<>(List.of(HexFormat.of().formatHex(format.encode(value))));
    SampleRecords.spell("", value, lines);
    return lines;
  }
}
