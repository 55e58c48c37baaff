package takt.connectors.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.Source;
import takt.connectors.SourceReading;
import takt.connectors.format.Format;

class SyntheticTest {
  private record Txn(
      long txnId,
      long timeMs,
      long card,
      long merchant,
      long amountCents,
      int mcc,
      short country,
      byte channel,
      byte label) {
    boolean valid() {
      return (timeMs | card | merchant) >= 0
          && amountCents > 0
          && mcc < 10_000
          && country < 1000
          && channel < 3;
    }
  }

  private record Logged(int partition, long logTimeMs, Txn txn) {}

  private static final String UNEVEN =
      """
      {"seed":5,"partitions":7,"partition_skew":50,"invalid_share":0.05,"fraud_share":0.05,
       "phases":[{"seconds":0.35,"rate":9001,"hot_card_share":0.1},{"seconds":100000,"rate":0},
                 {"seconds":3,"rate":7,"idle_partition_share":0.5},{"seconds":2,"rate":0}]}""";

  private static SyntheticLog log(String json) {
    return new SyntheticLog(Profile.parse(json.replace('\'', '"')));
  }

  private static List<Logged> all(SyntheticLog log) throws IOException {
    Decoder<Txn> decoder = Format.BINARY.decoder(Txn.class, Set.of());
    List<Logged> all = new ArrayList<>();
    byte[] bytes = new byte[48];
    for (int p = 0; p < log.partitions(); p++) {
      for (long offset = 0; offset < log.endOffset(p); offset++) {
        log.read(p, offset, 1, bytes, 0);
        all.add(new Logged(p, log.logTimeMicros(p, offset) / 1000, decoder.decode(bytes, 0, 48)));
      }
    }
    return all;
  }

  private static double share(List<Logged> all, Predicate<Logged> which) {
    return all.stream().filter(which).count() / (double) all.size();
  }

  private static Map<Long, Long> counts(Stream<Logged> all, Function<Txn, Long> key) {
    return all.map(Logged::txn).collect(Collectors.groupingBy(key, Collectors.counting()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 7, 100, 86_400_000})
  void aRecordsBatchIsItsLogTimeOverTheIntervalAndSilenceIsSkipped(long intervalMs)
      throws IOException {
    SyntheticLog log = log(UNEVEN);
    Source source = new SyntheticSource(log, true, SourceReading.context(Txn.class, intervalMs));
    long total = 0;
    for (int p = 0; p < 7; p++) {
      int partition = p;
      long[] next = {0};
      long[] lastBatch = {0};
      byte[] alone = new byte[48];
      List<Cut> cuts =
          SourceReading.readAll(
              source,
              p,
              batch -> {
                lastBatch[0] = batch;
                return (offset, bytes, start, length) -> {
                  assertThat(offset).isEqualTo(next[0]++);
                  long logTimeMs = log.logTimeMicros(partition, offset) / 1000;
                  assertThat(batch).isEqualTo(logTimeMs / intervalMs);
                  log.read(partition, offset, 1, alone, 0);
                  assertThat(Arrays.copyOfRange(bytes, start, start + length)).isEqualTo(alone);
                };
              });
      assertThat(cuts.size()).isLessThanOrEqualTo((int) next[0] + 2);
      assertThat(lastBatch[0]).isEqualTo(100_005_349 / intervalMs);
      total += next[0];
    }
    assertThat(total).isEqualTo(3150 + 21);
  }

  @Test
  void aStoredSourceOfVersionOneGivesTheSameBytesForever() throws IOException {
    String pinned = Files.readString(Path.of("src/test/resources/synthetic-v1.json"));
    Source source = new SyntheticProvider().open(pinned, SourceReading.context(Txn.class, 100));
    CRC32C crc = new CRC32C();
    for (int p = 0; p < source.partitions(); p++) {
      SourceReading.readAll(
          source,
          p,
          batch ->
              (offset, bytes, start, length) -> {
                crc.update((int) batch);
                crc.update(bytes, start, length);
              });
    }
    assertThat(source.paced()).isFalse();
    assertThat(crc.getValue()).isEqualTo(3445084880L);
  }

  @Test
  void sharesAndRatesAreThoseOfTheProfile() throws IOException {
    SyntheticLog log =
        log(
            """
            {'seed':1,'partitions':10,'partition_skew':3,'invalid_share':0.02,'late_share':0.1,
             'late_max_ms':500,'fraud_share':0.05,'phases':[{'seconds':4,'rate':50000}]}""");
    List<Logged> all = all(log);
    List<Logged> valid = all.stream().filter(one -> one.txn().valid()).toList();
    Function<Logged, Long> lateMs = r -> SyntheticLog.EPOCH_MS + r.logTimeMs() - r.txn().timeMs();
    assertThat(all).hasSize(200_000);
    assertThat(counts(all.stream(), Txn::txnId)).hasSize(200_000);
    assertThat(share(all, r -> !r.txn().valid())).isCloseTo(0.02, withinPercentage(5));
    assertThat(share(valid, r -> lateMs.apply(r) > 0)).isCloseTo(0.1, withinPercentage(3));
    assertThat(share(valid, r -> lateMs.apply(r) < 0 || lateMs.apply(r) > 500)).isZero();
    assertThat(share(valid, r -> r.txn().label() == 1)).isCloseTo(0.05, withinPercentage(3));
    assertThat(share(all, r -> r.logTimeMs() / 100 == 17)).isCloseTo(0.025, withinPercentage(0.5));
    long[] sizes = IntStream.range(0, 10).mapToLong(log::endOffset).sorted().toArray();
    assertThat(sizes[9] / (double) sizes[0]).isCloseTo(3, withinPercentage(0.1));
    List<Logged> frauds = valid.stream().filter(r -> r.txn().label() == 1).toList();
    assertThat(share(frauds, r -> r.txn().amountCents() > 20_000)).isGreaterThan(0.3);
    assertThat(counts(frauds.stream(), Txn::card).size()).isLessThan(frauds.size() * 4 / 5);
  }

  @Test
  void eachPhaseHasItsOwnHotKeysAndIdlePartitions() throws IOException {
    String phase =
        "{'seconds':1,'rate':30000,'hot_merchant_share':0.3,'hot_card_share':0.1,"
            + "'idle_partition_share':0.25}";
    List<Logged> all = all(log("{'seed':2,'partitions':8,'phases':[" + phase + "," + phase + "]}"));
    for (int second = 0; second < 2; second++) {
      long current = second;
      List<Logged> part = all.stream().filter(r -> r.logTimeMs() / 1000 == current).toList();
      assertThat(part).hasSize(30_000);
      assertThat(part.stream().map(Logged::partition).distinct()).hasSize(6);
      assertThat(Collections.max(counts(part.stream(), Txn::merchant).values()))
          .isCloseTo(9000, withinPercentage(3));
      assertThat(Collections.max(counts(part.stream(), Txn::card).values()))
          .isCloseTo(3000, withinPercentage(5));
    }
    assertThat(Collections.max(counts(all.stream(), Txn::merchant).values())).isLessThan(10_000);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "3,0", "1000,2", "200000,1", "2000000,0.6", "2000000,0"})
  void ranksFollowZipfsLaw(int keys, double exponent) {
    ZipfTable table = new ZipfTable(keys, exponent);
    int draws = 1_000_000;
    int[] seen = new int[keys];
    for (int i = 0; i < draws; i++) {
      seen[(int) table.rank(IntegerHashes.mix(9, i))]++;
    }
    double total = IntStream.rangeClosed(1, keys).mapToDouble(r -> Math.pow(r, -exponent)).sum();
    double gap = 0;
    double worstGap = 0;
    for (int rank = 0; rank < keys; rank++) {
      gap += seen[rank] / (double) draws - Math.pow(rank + 1, -exponent) / total;
      worstGap = Math.max(worstGap, Math.abs(gap));
    }
    assertThat(worstGap).isLessThan(0.002);
  }

  @Test
  void aPreloadTouchesEveryCardOnce() throws IOException {
    List<Logged> all =
        all(
            log(
                """
                {'seed':3,'cards':5003,'invalid_share':0.1,'fraud_share':0.1,'partition_skew':4,
                 'phases':[{'preload':true,'rate':5003},{'seconds':1,'rate':20000}]}"""));
    List<Logged> first = all.stream().filter(r -> r.logTimeMs() < 1000).toList();
    assertThat(first).hasSize(5003).allMatch(r -> r.txn().valid());
    assertThat(counts(first.stream(), Txn::card)).hasSize(5003);
    assertThat(counts(all.stream().filter(r -> r.txn().valid()), Txn::card)).hasSize(5003);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {"phases":[{"seconds":1,"rate":1}]}                      | the key seed is required
          {"seed":1}                                               | the key phases is required
          {"seed":1,"phases":[]}                                   | phases is [], but must be a list
          {"seed":1,"seed":2}                                      | Duplicate field 'seed'
          {"seed":1.5,"phases":[{"seconds":1,"rate":1}]}           | seed is 1.5, but must be a whole
          {"seed":1,"card":5,"phases":[{"seconds":1,"rate":1}]}    | 'card' is not one of its keys
          {"seed":1,"phases":[{"seconds":1,"rate":-1}]}            | phases[0]: rate is -1, but must be
          {"seed":1,"phases":[{"seconds":"1","rate":1}]}           | seconds is "1", but must be a number
          {"seed":1,"phases":[{"seconds":0.0001,"rate":1}]}        | whole number of milliseconds
          {"seed":1,"phases":[{"seconds":1e9,"rate":1e9}]}         | over the limit
          {"seed":1,"phases":[{"preload":true,"rate":0}]}          | would never end
          {"seed":1,"phases":[{"preload":true,"rate":9,"seconds":1}]} | 'seconds' is not one of its keys
          """)
  void aBadProfileIsRefusedWithTheKeyAndTheValue(String json, String message) {
    assertThatThrownBy(() -> Profile.parse(json))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(message);
  }

  @Test
  void workersNeedNoProfileFile(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("a b.json"), "\uFEFF" + UNEVEN);
    SyntheticProvider provider = new SyntheticProvider();
    String pinned = provider.pin("synthetic:" + file, SourceReading.context(Txn.class, 100));
    assertThatThrownBy(
            () -> SourceReading.open("synthetic:" + file, SourceReading.context(Logged.class, 1)))
        .hasMessageContaining("cannot be read as");
    assertThatThrownBy(() -> SourceReading.open("synthetic:" + file + "?pace=no", null))
        .hasMessageContaining("unknown option 'pace=no'");
    assertThat(provider.pin("synthetic:" + UNEVEN, SourceReading.context(Txn.class, 100)))
        .isEqualTo(pinned);
    Files.delete(file);
    Source source = provider.open(pinned, SourceReading.context(Txn.class, 100));
    assertThat(source.partitions()).isEqualTo(7);
    assertThat(source.paced()).isTrue();
  }

  @Test
  void theExampleProfilesAreValid() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../profiles"))) {
      List<Path> examples = files.toList();
      assertThat(examples).isNotEmpty();
      for (Path example : examples) {
        assertThat(Profile.read(example).records()).isPositive();
      }
    }
  }
}
