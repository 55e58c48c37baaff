package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.testsupport.Fuzzer;

/** Mangles what a broker reads from its disk and from the others, before Kafka starts. */
@Timeout(600)
class BrokerFuzzTest {
  private static final List<Span> SPANS = List.of(new Span(0, 4, 1), new Span(4, 8, 3));

  @TempDir Path log;

  @Test
  void aMangledAccountOfACopyIsReadOrRefused() throws IOException {
    var whole = new ByteArrayOutputStream();
    new Copy("id", 0, 0, 8, SPANS, SPANS, RecordedLogEnd.NONE).write(new DataOutputStream(whole));
    Fuzzer fuzzer = new Fuzzer(Fuzzer.WORDS, 1 << 20, IOException.class);
    Fuzzer.Decoder read = bytes -> Copy.read(new DataInputStream(new ByteArrayInputStream(bytes)));
    assertThat(fuzzer.refusals(whole.toByteArray(), Fuzzer.ROUNDS, read)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "00000000000000000000.log",
        "00000000000000000004.log",
        "leader-epoch-checkpoint",
        "seals"
      })
  void aMangledFileNeverMakesALogClaimWhatItDoesNotHold(String name) throws IOException {
    for (Span span : SPANS) {
      for (long offset = span.from(); offset < span.to(); offset += 2) {
        Folders.append(KafkaSegment.path(log, span.from()), Folders.batch(offset, span.epoch()));
      }
    }
    Epochs.write(log, 0, SPANS);
    var seal =
        new Seals.Seal(
            Files.size(KafkaSegment.path(log, 0)), 4, Seals.Seal.DERIVED, SPANS.subList(0, 1));
    new Seals(new TreeMap<>(Map.of(0L, seal))).write(log);
    Fuzzer.Decoder survey =
        bytes -> {
          Files.write(log.resolve(name), bytes);
          Copy copy = new FolderSurvey(log, false, Set.of(), 0, RecordedLogEnd.NONE).copy();
          assertThat(copy.start()).isZero();
          assertThat(copy.end()).isLessThanOrEqualTo(8);
          for (Span held : copy.held()) {
            assertThat(SPANS)
                .as(
                    () ->
                        "epoch "
                            + held.epoch()
                            + " of "
                            + held
                            + " in "
                            + HexFormat.of().formatHex(bytes))
                .anyMatch(
                    real ->
                        real.epoch() == held.epoch()
                            && real.holds(held.from())
                            && real.holds(held.to() - 1));
          }
        };
    new Fuzzer(Fuzzer.WORDS, 2 << 20)
        .refusals(Files.readAllBytes(log.resolve(name)), Fuzzer.ROUNDS / 4, survey);
  }
}
