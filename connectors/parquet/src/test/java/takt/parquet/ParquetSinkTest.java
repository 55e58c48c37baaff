package takt.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.parquet.place.Place;
import takt.parquet.write.ParquetSinkProvider;

class ParquetSinkTest {
  enum Kind {
    CARD
  }

  record Part(@Nullable String name, List<Instant> times) {}

  record Rich(
      short small,
      float score,
      @Nullable Double maybe,
      @Nullable Kind kind,
      @Nullable BigDecimal amount,
      @Nullable Instant at,
      @Nullable List<@Nullable Float> features,
      @Nullable Map<Long, BigDecimal> fees,
      @Nullable List<Part> parts,
      byte @Nullable [] raw) {}

  record Id(long id) {}

  private static final Instant TIME = Instant.parse("1969-12-31T23:59:59.000001Z");
  private static final List<Rich> RICH =
      List.of(
          new Rich(
              (short) -3,
              19.99f,
              Double.NaN,
              Kind.CARD,
              new BigDecimal("-12.30"),
              TIME,
              Arrays.asList(0.25f, null, Float.NEGATIVE_INFINITY),
              Map.of(7L, new BigDecimal("0.01")),
              List.of(new Part("é\"", List.of(TIME, TIME)), new Part(null, List.of())),
              new byte[] {65, -1}),
          new Rich((short) 0, 7.038531E-26f, null, null, null, null, null, null, null, null),
          new Rich(
              (short) 1,
              -0f,
              1e300,
              null,
              null,
              null,
              List.of(),
              Map.of(),
              List.of(),
              new byte[0]));

  @TempDir Path folder;
  private long nanos;

  private ParquetSinkProvider providerOf(Class<?> type, Place.Opener places) {
    return new ParquetSinkProvider(places, () -> nanos, Stored.outputsOf(type));
  }

  private String pin(Class<?> type, Path place, String options, long job) throws IOException {
    return providerOf(type, Place::open)
        .pin("parquet:" + place + options, Stored.contextOf(type, job, job));
  }

  private Sink open(Class<?> type, String pinned, Place.Opener places) throws IOException {
    return providerOf(type, places).open(pinned, Stored.contextOf(type, 1, 5));
  }

  private ShardWriter writerOf(Class<?> type, String options) throws IOException {
    return open(type, pin(type, folder, options, 1), Place::open).claim(0);
  }

  private void writeAll(List<?> rows, String options) throws IOException {
    try (ShardWriter writer = writerOf(rows.get(0).getClass(), options)) {
      writer.write(0, 0, new Stored(rows));
      writer.commit(new ShardProgress(1, 1));
    }
  }

  private SortedMap<String, Long> files() throws IOException {
    return Place.open("" + folder).list("out/");
  }

  private static List<Id> ids(long from, long to) {
    return LongStream.range(from, to).mapToObj(Id::new).toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"snappy", "zstd", "none"})
  void everyTypeComesBackAsItWas(String compression) throws IOException {
    writeAll(RICH, "?decimal_scale=2&compression=" + compression);
    assertThat(Reads.all(folder + "/out", Rich.class))
        .usingRecursiveComparison()
        .withEqualsForType(Double::equals, Double.class)
        .withEqualsForType(Float::equals, Float.class)
        .isEqualTo(RICH);
    assertThat(folder.resolve("rejects")).doesNotExist();
  }

  /** The variable names a Python that has both, as .ci/run installs it. */
  @Test
  @EnabledIfEnvironmentVariable(named = "TAKT_PARQUET_PYTHON", matches = ".+")
  void pyArrowAndDuckDbSeeTheTypesAndValues() throws IOException {
    writeAll(RICH, "?decimal_scale=2");
    ProcessBuilder python =
        new ProcessBuilder(
            System.getenv("TAKT_PARQUET_PYTHON"),
            "src/test/python/peers.py",
            "read",
            folder + "/out");
    python.redirectErrorStream(true).environment().putAll(Map.of("TZ", "UTC", "PYTHONUTF8", "1"));
    String seen = new String(python.start().getInputStream().readAllBytes(), UTF_8);
    assertThat(seen).isEqualTo(Files.readString(Path.of("src/test/python/seen.txt")));
  }

  @Test
  void aRowThatItsColumnsCannotHoldGoesWholeToTheRejects() throws IOException {
    record Sale(long id, List<BigDecimal> amounts, Instant at) {}
    record Reject(String reason, String record) {}
    List<BigDecimal> fine = List.of(new BigDecimal("-" + "9".repeat(36) + ".99"));
    writeAll(
        List.of(
            new Sale(0, List.of(BigDecimal.ONE, new BigDecimal("0.001")), TIME),
            new Sale(1, List.of(new BigDecimal("1e36")), TIME),
            new Sale(2, fine, TIME.plusNanos(1)),
            new Sale(3, fine, Instant.MIN),
            new Sale(4, fine, TIME)),
        "?decimal_scale=2");
    assertThat(Reads.all(folder + "/out", Sale.class)).containsExactly(new Sale(4, fine, TIME));
    assertThat(Reads.all(folder + "/rejects", Reject.class))
        .map(Object::toString)
        .satisfiesExactly(
            one -> assertThat(one).contains("amounts.element: 0.001 has more decimals", "the row"),
            one -> assertThat(one).contains("too large"),
            one -> assertThat(one).contains("finer"),
            one -> assertThat(one).contains("outside the range"));
  }

  @Test
  void filesRollByAgeAndSizeAndNoneIsEmpty() throws IOException {
    try (ShardWriter writer = writerOf(Id.class, "?roll=1m&roll_size=64k")) {
      nanos += Duration.ofHours(1).toNanos();
      writer.commit(new ShardProgress(5, 5));
      writer.write(5, 0, new Stored(ids(0, 3)));
      nanos += Duration.ofSeconds(59).toNanos();
      assertThat(writer.wantsCommit()).isFalse();
      assertThat(files()).isEmpty();
      nanos += Duration.ofSeconds(1).toNanos();
      assertThat(writer.wantsCommit()).isTrue();
      writer.commit(new ShardProgress(6, 6));
      assertThat(files()).hasSize(1);

      writer.write(6, 0, new Stored(ids(3, 100_000)));
      assertThat(writer.wantsCommit()).isTrue();
      assertThat(files()).as("before the commit").hasSize(1);
      writer.commit(new ShardProgress(7, 7));
    }
    assertThat(files().values()).hasSizeGreaterThan(4).allMatch(size -> size < 128 << 10);
    assertThat(Reads.all(folder + "/out", Id.class)).isEqualTo(ids(0, 100_000));
  }

  /** Writes batches of one row, two to a commit, until the sink has those before this one. */
  private static boolean fill(Sink sink, long end) throws IOException {
    try (ShardWriter writer = sink.claim(0)) {
      for (long batch = writer.claimedAt().nextBatch(); batch < end; batch++) {
        writer.write(batch, 0, new Stored(ids(batch, batch + 1)));
        if (batch % 2 == 1) {
          writer.commit(new ShardProgress(batch + 1, batch + 1));
        }
      }
    }
    return true;
  }

  /** A place that runs something before the call of this number. */
  private static Place.Opener interrupted(int call, Callable<?> meanwhile) {
    int[] calls = {0};
    return address -> {
      Place real = Place.open(address);
      return (Place)
          Proxy.newProxyInstance(
              Place.class.getClassLoader(),
              new Class<?>[] {Place.class},
              (self, method, arguments) -> {
                if (calls[0]++ == call) {
                  meanwhile.call();
                }
                try {
                  return method.invoke(real, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });
    };
  }

  /** A rival with 30 batches outlasts the entries that are kept. With -1 the writer dies. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 4, 30})
  void eachRowShowsOnceWhereverAWriterDiesOrSleeps(int rivalsBatches) throws IOException {
    List<Integer> struck = new ArrayList<>();
    for (int call = 0; struck.size() == call; call++) {
      int now = call;
      Path place = folder.resolve("" + call);
      String pinned = pin(Id.class, place, "", 1);
      Sink sound = open(Id.class, pinned, Place::open);
      Callable<?> strike =
          () -> {
            struck.add(now);
            if (rivalsBatches < 0) {
              throw new IOException("killed");
            }
            return fill(sound, rivalsBatches);
          };
      try {
        fill(open(Id.class, pinned, interrupted(call, strike)), 4);
      } catch (IOException e) {
        assertThat(e).hasMessageFindingMatch("killed|another writer");
      }
      long end = Math.max(6, rivalsBatches + 2);
      fill(sound, end);
      assertThat(Reads.all(place + "/out", Id.class)).isEqualTo(ids(0, end));
      assertThat(Place.open("" + place).list("_takt/").keySet())
          .hasSizeLessThan(12)
          .noneMatch(name -> name.contains("staged"));
      assertThat(sound.claim(0).lastWriter()).hasValue(5);
    }
    assertThat(struck).hasSizeGreaterThan(10);
  }

  @Test
  void aClaimThatHasSleptDeletesNoFileOfALaterOne() throws IOException {
    for (int call = 0; call < 6; call++) {
      Path place = folder.resolve("" + call);
      String pinned = pin(Id.class, place, "?roll_size=1k", 1);
      ShardWriter[] later = {null};
      Callable<?> stage =
          () -> {
            later[0] = open(Id.class, pinned, Place::open).claim(0);
            later[0].write(0, 0, new Stored(ids(0, 1000)));
            return null;
          };
      try {
        open(Id.class, pinned, interrupted(call, stage)).claim(0).close();
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("another writer");
      }
      if (call > 1 && later[0] != null) {
        later[0].commit(new ShardProgress(1, 1));
        assertThat(Reads.all(place + "/out", Id.class)).isEqualTo(ids(0, 1000));
      }
    }
  }

  @Test
  void anotherJobsPlaceIsTakenOnlyOnPurpose() throws IOException {
    pin(Id.class, folder, "", 9);
    ShardWriter first = writerOf(Id.class, "");
    assertThatThrownBy(() -> pin(Id.class, folder, "", 2)).hasMessageContaining("another job");
    first.write(0, 0, new Stored(ids(0, 1)));
    first.commit(new ShardProgress(1, 1));
    assertThatThrownBy(() -> pin(Id.class, folder, "", 2)).hasMessageContaining("append=true");
    assertThat(pin(Id.class, folder, "?append=true", 2)).isNotEmpty();
  }

  @Test
  void aWorkerThatSeesAnotherFolderWritesNothing() throws IOException {
    Sink sink =
        open(Id.class, pin(Id.class, folder, "", 1), address -> Place.open(folder + "/other"));
    assertThatThrownBy(() -> sink.claim(0)).hasMessageContaining("every worker must see");
  }

  @Test
  void aPinAndALedgerOfVersion1StillOpen() throws IOException {
    String pinned =
        """
        {"version":1,"place":"%s","job":1,"roll_ms":1000,"roll_bytes":4096,"compression":"zstd",
         "precision":{"decimal_scale":2,"time_unit":"micros"},
         "tables":[{"name":"out","kind":"RECORD","parts":[{"name":"id","kind":"LONG","parts":[]}]}]}
        """
            .formatted(folder);
    Path ledger = Files.createDirectories(folder.resolve("_takt/0000000000000001"));
    Files.writeString(ledger.resolve("staged-6-0"), "committed");
    Files.writeString(
        ledger.resolve("000000000007.json"),
        """
        {"version":1,"nonce":"a","progress":{"next_batch":9,"next_whole":9},"writer":4,
         "files":[{"from":"_takt/0000000000000001/staged-6-0","to":"out/a"}],"outputs":["out"]}
        """);
    try (ShardWriter writer = open(Id.class, pinned, Place::open).claim(0)) {
      assertThat(writer.claimedAt()).isEqualTo(new ShardProgress(9, 9));
      assertThat(writer.lastWriter()).hasValue(4);
    }
    assertThat(folder.resolve("out/a")).hasContent("committed");
  }

  @Test
  void anUpgradeMayAddColumnsAndChangeNoType() throws IOException {
    record Before(String at) {}
    record Retyped(Instant at) {}
    record Wider(String at, @Nullable List<Long> more) {}
    String pinned = pin(Before.class, folder, "", 1);
    assertThatThrownBy(() -> open(Retyped.class, pinned, Place::open))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("at TEXT", "at INSTANT");
    String widened =
        providerOf(Wider.class, Place::open)
            .widen(
                pinned, Stored.contextOf(Before.class, 1, 1), Stored.contextOf(Wider.class, 1, 1));
    try (ShardWriter writer = open(Wider.class, widened, Place::open).claim(0)) {
      writer.write(0, 0, new Stored(List.of(new Before("old"))));
      writer.write(1, 0, new Stored(List.of(new Wider("new", List.of(1L)))));
      writer.commit(new ShardProgress(2, 2));
    }
    assertThat(Reads.all(folder + "/out", Wider.class))
        .containsExactly(new Wider("old", null), new Wider("new", List.of(1L)));
  }
}
