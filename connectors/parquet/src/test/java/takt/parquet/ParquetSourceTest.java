package takt.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;
import takt.testsupport.Fuzzer;

/** On files that src/test/python/peers.py has written with PyArrow and DuckDB. */
class ParquetSourceTest {
  private static final int ROWS = 60;

  record Visit(int shop, List<String> items) {}

  record Payment(
      long id,
      @Nullable String cardName,
      boolean ok,
      float score,
      BigDecimal amount,
      Instant at,
      @Nullable List<@Nullable Double> features,
      Map<String, Integer> counts,
      List<Visit> visits) {}

  record Id(long id) {}

  @TempDir Path folder;

  private static Payment payment(int i) {
    Map<String, Integer> counts = new TreeMap<>();
    IntStream.range(0, i % 3).forEach(j -> counts.put("k" + j, i));
    return new Payment(
        i,
        i % 7 == 0 ? null : "ü" + i % 5,
        i % 3 == 0,
        i / 4f,
        BigDecimal.valueOf(i - 30, 2),
        Instant.ofEpochMilli(i - 5),
        i % 9 == 0 ? null : Arrays.asList(0.5, 1.5, null).subList(0, i % 4),
        counts,
        IntStream.range(0, i % 4)
            .mapToObj(j -> new Visit(j, List.of("i0", "i1").subList(0, j)))
            .toList());
  }

  private static List<Payment> payments() {
    return IntStream.range(0, ROWS).mapToObj(ParquetSourceTest::payment).toList();
  }

  private static byte[] golden(String name) throws IOException {
    try (InputStream in = ParquetSourceTest.class.getResourceAsStream(name + ".parquet")) {
      return in.readAllBytes();
    }
  }

  private Path put(String name, byte[] bytes) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    return Files.write(folder.resolve(name), bytes);
  }

  private void assertRefused(String options, Class<?> type, String... words) {
    assertThatThrownBy(() -> Reads.open(folder + options, type))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(words);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pyarrow-default",
        "pyarrow-v2-zstd",
        "pyarrow-delta",
        "pyarrow-spark-gzip",
        "pyarrow-lz4",
        "duckdb-default",
        "duckdb-v2"
      })
  void otherWritersRowsKeepTheirValues(String name) throws IOException {
    put("a.parquet", golden(name));
    assertThat(Reads.all(folder + "?records=7", Payment.class)).isEqualTo(payments());
  }

  @Test
  void anyPartOfSeveralFilesIsReadAgainAlike() throws IOException {
    put("day=1/a.parquet", golden("pyarrow-v2-zstd"));
    put("day=1/b.parquet", golden("no-rows"));
    put("day=2/a", golden("pyarrow-spark-gzip"));
    put("_SUCCESS", new byte[0]);
    put("_temporary/0/c.parquet", new byte[3]);
    put("day=1/.a.parquet.crc", new byte[3]);
    Source source = Reads.open("" + folder, Payment.class);
    List<Object> all = Reads.all(source, Payment.class);
    assertThat(all)
        .hasSize(2 * ROWS)
        .startsWith(payments().toArray())
        .endsWith(payments().toArray());
    SourceReader reader = Reads.readerOf(source);
    for (int from = 0; from < 2 * ROWS; from++) {
      int to = Math.min(2 * ROWS, from + from % 31);
      List<Object> again = new ArrayList<>();
      reader.reread(
          new Position(0, from, 0),
          new Position(0, to, 0),
          Reads.into(again, source.decoder(0, Payment.class)));
      assertThat(again).isEqualTo(all.subList(from, to));
    }
    assertThat(Reads.all(folder + "?partitions=9", Payment.class)).isEqualTo(all);
  }

  @Test
  void noValueIsChangedToFit() throws IOException {
    put("a.parquet", golden("edges"));
    record Wide(
        long u32,
        BigDecimal u64,
        Instant nanos,
        long millis,
        int day,
        String uuid,
        @Nullable String nothing,
        Map<Long, String> byNumber) {}
    String uuid = "00000000-0000-0000-0000-0000000000ff";
    assertThat(Reads.all("" + folder, Wide.class))
        .containsExactly(
            new Wide(
                1,
                BigDecimal.ONE,
                Instant.EPOCH.plusNanos(1),
                1000,
                2,
                uuid,
                null,
                Map.of(7L, "a")),
            new Wide(
                4294967295L,
                new BigDecimal("18446744073709551615"),
                Instant.EPOCH.minusNanos(1),
                1000,
                2,
                uuid,
                null,
                Map.of()));
    record Int(int u32) {}
    record Long64(long u64) {}
    record Rounded(double big) {}
    for (Class<?> narrow : List.of(Int.class, Long64.class, Rounded.class)) {
      assertThat(Reads.all("" + folder, narrow))
          .satisfiesExactly(
              row -> assertThat(row).isInstanceOf(narrow),
              reason -> assertThat(reason).isInstanceOf(String.class));
    }
    record Nanos(long nanos) {}
    assertRefused("", Nanos.class, "timestamp-nanos", "Instant");
    record Naive(Instant naive) {}
    assertRefused("", Naive.class, "naive", "zone=UTC");
    assertThat(Reads.all(folder + "?zone=UTC", Naive.class))
        .containsOnly(new Naive(Instant.parse("2025-01-02T00:00:00Z")));
  }

  @Test
  void whatCannotBeReadWholeIsRefusedAtSubmit() throws IOException {
    byte[] good = golden("pyarrow-default");
    assertRefused("", Id.class, "no input file");
    put("day=1/a.parquet", good);
    record Missing(long fee) {}
    assertRefused("", Missing.class, "a.parquet", "no column named fee");
    record Text(String id) {}
    assertRefused("", Text.class, "id", "String");
    record Day(long id, @Nullable Integer day) {}
    assertRefused("", Day.class, "day is only in the name of its folder");
    Map<String, byte[]> bad =
        Map.of(
            "cut short", Arrays.copyOf(good, good.length - 1),
            "not a Parquet file", "id,name\n1,somebody\n".getBytes(UTF_8),
            "only 0 bytes", new byte[0],
            "BROTLI", golden("brotli"));
    for (Map.Entry<String, byte[]> file : bad.entrySet()) {
      put("b.parquet", file.getValue());
      assertRefused("", Id.class, "b.parquet", file.getKey());
    }
    assertThat(Reads.all(folder + "?include=**/a.*", Id.class)).hasSize(ROWS);
    Files.move(folder.resolve("b.parquet"), folder.resolve("_b.parquet"));
    assertRefused("", Id.class, "_b.parquet", "underscore");
    put("_delta_log/0.json", new byte[1]);
    assertRefused("?include=**/a.*", Id.class, "table");
  }

  @Test
  void aFileThatChangesStopsTheJobThoughItsSizeAndTimeStay() throws IOException {
    byte[] bytes = golden("pyarrow-delta");
    Path file = put("a.parquet", bytes);
    Source source = Reads.open("" + folder, Id.class);
    var modified = Files.getLastModifiedTime(file);
    bytes[40] ^= 1;
    Files.setLastModifiedTime(put("a.parquet", bytes), modified);
    assertThatThrownBy(() -> Reads.all(source, Id.class))
        .isInstanceOf(InputLostException.class)
        .hasMessageContaining("a.parquet has changed");
    put("a.parquet", golden("pyarrow-delta"));
    assertThat(Reads.all(source, Id.class)).hasSize(ROWS);
  }

  @Test
  void newCodeMayNotNeedAColumnThatIsNotRead() throws IOException {
    put("a.parquet", golden("pyarrow-default"));
    String pinned = Reads.PROVIDER.pin("parquet:" + folder, Reads.jobOf(Id.class));
    record More(long id, @Nullable Boolean ok) {}
    assertThatThrownBy(() -> Reads.PROVIDER.open(pinned, Reads.jobOf(More.class)))
        .hasMessageContaining("reads only the columns [id]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pyarrow-v2-zstd", "pyarrow-delta", "duckdb-v2", "pyarrow-default"})
  void damageGetsAnErrorThatNamesTheFileAndTakesLittleMemory(String name) throws IOException {
    byte[] good = golden(name);
    Fuzzer fuzzer = new Fuzzer(Fuzzer.NUMBERS, 16 << 20, Refused.class);
    int refused = 0;
    for (int round = 0; round < Fuzzer.ROUNDS / 5; round++) {
      // In place, since the footer is not even found after a change of length.
      byte[] bad = good.clone();
      byte[] patch = Fuzzer.NUMBERS.get(fuzzer.random.nextInt(Fuzzer.NUMBERS.size())).clone();
      if (fuzzer.random.nextBoolean()) {
        patch = new byte[] {(byte) fuzzer.random.nextInt()};
      }
      System.arraycopy(
          patch, 0, bad, fuzzer.random.nextInt(bad.length - patch.length), patch.length);
      refused += fuzzer.decodes(bad, this::readOrRefuse) ? 0 : 1;
    }
    assertThat(refused).isPositive();
  }

  private static final class Refused extends Exception {
    private static final long serialVersionUID = 1;
  }

  private void readOrRefuse(byte[] file) throws IOException, Refused {
    put("a.parquet", file);
    try {
      assertThat(Reads.all("" + folder, Payment.class)).hasSize(ROWS);
    } catch (IllegalArgumentException | InputLostException e) {
      assertThat(e).hasMessageContaining("a.parquet");
      throw new Refused();
    }
  }
}
