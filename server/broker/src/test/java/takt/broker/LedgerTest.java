package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.testsupport.Fuzzer;

class LedgerTest {
  private static final RecordedLogEnd REACH = new RecordedLogEnd(Folders.TOPIC, 1, 6, 2, 4, 3);

  @TempDir Path dir;
  private byte[] whole;

  @BeforeEach
  void write() throws IOException {
    LogEndsFile ledger = new LogEndsFile(dir);
    ledger.reset(Map.of());
    ledger.change(Folders.LOG, none -> REACH);
    whole = Files.readAllBytes(dir.resolve(LogEndsFile.FILE));
  }

  @Test
  void itKeepsItsForm() {
    String head = "00000001" + "00000001" + "00".repeat(116) + "302765b7";
    String slot =
        "9d7fa1a61bc33eb09a90b893d9d5df24"
            + "0000000000000007".repeat(2)
            + "0000000000000001"
            + "0000000000000006"
            + "00000002"
            + "0000000000000004"
            + "00000003"
            + "00".repeat(60)
            + "97fdd8b3";
    assertThat(HexFormat.of().formatHex(whole)).isEqualTo(head + head + slot + slot);
  }

  @Test
  void anyOneFlippedBitIsOutlasted() throws IOException {
    for (int at = 0; at < whole.length; at++) {
      byte[] bytes = whole.clone();
      bytes[at] ^= (byte) (1 << at % 8);
      LogEndsFile ledger = load(bytes);
      assertThat(ledger.of(Folders.LOG)).isEqualTo(REACH);
      assertThat(ledger.of("other-0")).isEqualTo(RecordedLogEnd.NONE);
    }
  }

  @Test
  void aSlotThatIsGoneIsNotTakenForALogWithoutRecords() throws IOException {
    for (int length = 0; length <= whole.length / 2; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThat(load(cut).of(Folders.LOG)).isEqualTo(RecordedLogEnd.UNKNOWN);
      assertThat(load(Arrays.copyOf(cut, whole.length)).of(Folders.LOG))
          .isEqualTo(RecordedLogEnd.UNKNOWN);
    }
  }

  @Test
  void aMangledLedgerSaysWhatWasNotedOrThatItDoesNotKnow() {
    Fuzzer.Decoder read =
        bytes -> {
          RecordedLogEnd reach = load(bytes).of(Folders.LOG);
          assertThat(reach).isIn(REACH, RecordedLogEnd.UNKNOWN);
          if (!reach.isKnown()) {
            throw new EOFException();
          }
        };
    Fuzzer fuzzer = new Fuzzer(Fuzzer.WORDS, Fuzzer.TRACE_BYTES, EOFException.class);
    assertThat(fuzzer.refusals(whole, Fuzzer.ROUNDS, read)).isPositive();
  }

  private LogEndsFile load(byte[] bytes) throws IOException {
    Files.write(dir.resolve(LogEndsFile.FILE), bytes);
    LogEndsFile ledger = new LogEndsFile(dir);
    ledger.load();
    return ledger;
  }
}
