package takt.kafka.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.fuzzer.Fuzzer;
import takt.kafka.ingest.ClaimEntry.Searched;
import takt.kafka.ingest.ClaimEntry.Settlement;

class ClaimsTest {
  private static final long KEPT_MS = Claims.KEPT.toMillis();

  private Claims claims = new Claims(new Claims.Budget(Long.MAX_VALUE, new AtomicLong()));

  private static UUID name(int number) {
    return new UUID(0, number);
  }

  private static Claim claim(int name, long producerId, long timeMs) {
    return claim(name, 1, producerId, timeMs);
  }

  private static Claim claim(int firstName, int parts, long producerId, long timeMs) {
    return Claim.of(
        new Piece(0, parts, producerId, 0, 0),
        timeMs,
        IntStream.range(0, parts)
            .mapToObj(i -> new Claim.Part(name(firstName + i), 0, 1))
            .toList());
  }

  private static Settlement settlement(long producerId, long offset) {
    return new Settlement(new Piece.Slot(producerId, 0), new Piece.Stored(offset, 1));
  }

  private void apply(long entry, Claim claim) {
    claims.apply(entry, claim, claim.timeMs());
  }

  @Test
  void theFirstClaimHoldsUntilItIsTooOld() {
    Claim first = claim(1, 10, 0);
    apply(0, first);
    apply(1, claim(1, 11, 0));
    claims.apply(1, settlement(11, 9), 0);
    assertThat(claims.find(name(1))).isEqualTo(new Share(first, 0, null));

    claims.apply(2, settlement(10, 5), 0);
    apply(3, claim(1, 12, KEPT_MS));
    assertThat(claims.find(name(1))).isEqualTo(new Share(first, 0, new Piece.Stored(5, 1)));

    Claim next = claim(1, 13, KEPT_MS + 1);
    apply(4, next);
    assertThat(claims.find(name(1))).isEqualTo(new Share(next, 0, null));
  }

  @Test
  void aSettlementFreesTheNamesThatItsPieceLacks() {
    apply(0, claim(0, 4, 10, 0));
    Piece.Stored secondAndThird = new Piece.Stored(7, 2, BitSet.valueOf(new long[] {1}));
    claims.apply(1, new Settlement(new Piece.Slot(10, 0), secondAndThird), 0);

    assertThat(claims.find(name(0))).isNull();
    assertThat(claims.find(name(1)).stored()).isEqualTo(new Piece.Stored(7, 1));
    assertThat(claims.find(name(2)).stored()).isEqualTo(new Piece.Stored(8, 1));
    assertThat(claims.find(name(3))).isNull();
  }

  @Test
  void aSettlementBelowItsPiecesFloorIsNotBelieved() {
    apply(0, claim(1, 10, 0).notBefore(21));
    claims.apply(1, settlement(10, 20), 0);
    assertThat(claims.find(name(1)).stored()).isNull();
  }

  @Test
  void aMangledEntryIsReadOrRefused() {
    Fuzzer fuzzer = new Fuzzer(Fuzzer.WORDS, Fuzzer.TRACE_BYTES, IOException.class);
    Fuzzer.Decoder read = bytes -> decode(bytes).forEach(entry -> claims.apply(0, entry, 0));
    for (String golden : List.of(VERSION_ONE, CLAIM, SETTLEMENT, SEARCHED)) {
      assertThat(fuzzer.refusals(HexFormat.of().parseHex(golden), Fuzzer.ROUNDS, read))
          .isPositive();
    }
  }

  private static final String VERSION_ONE =
      "01000000000000000100000000000000020000000000000003000000040000000500000000000000"
          + "060000000700000000000000090000000000000008ffffffffffffffff";

  private static final String CLAIM =
      "0200000000040000000500000000000000060000000700000000000000090000000000000008"
          + "00000000000000010000000000000002000000000000000300000005";

  private static final String SETTLEMENT = "0201000000000000000600000007000000000000000a0000000304";
  private static final String SEARCHED = "0202000000000000000600000007000000000000000b";

  private static final Claim GOLDEN =
      Claim.of(new Piece(4, 5, 6, 7, 9), 8, List.of(new Claim.Part(new UUID(1, 2), 3, 5)));

  @Test
  void versionOneIsStillRead() throws IOException {
    assertThat(decode(HexFormat.of().parseHex(VERSION_ONE)))
        .usingRecursiveComparison()
        .isEqualTo(List.of(GOLDEN));

    byte[] settled =
        HexFormat.of().parseHex(VERSION_ONE.replace("ffffffffffffffff", "000000000000000c"));
    decode(settled).forEach(entry -> claims.apply(0, entry, 0));
    Share share = claims.find(new UUID(1, 2));
    assertThat(share.stored()).isEqualTo(new Piece.Stored(12, 5));
    assertThat(share.nextName()).isEqualTo(new UUID(6, 7));
  }

  @Test
  void versionTwoKeepsItsBytes() throws IOException {
    Piece.Slot slot = GOLDEN.piece().slot();
    Map<String, ClaimEntry> entries =
        Map.of(
            CLAIM, GOLDEN,
            SETTLEMENT,
                new Settlement(slot, new Piece.Stored(10, 3, BitSet.valueOf(new long[] {4}))),
            SEARCHED, new Searched(slot, 11));
    for (Map.Entry<String, ClaimEntry> each : entries.entrySet()) {
      byte[] golden = HexFormat.of().parseHex(each.getKey());
      assertThat(each.getValue().encode()).isEqualTo(golden);
      assertThat(decode(golden).get(0).encode()).isEqualTo(golden);
      golden[0] = 3;
      assertThatThrownBy(() -> decode(golden)).hasMessageContaining("version 1 or 2");
    }
  }

  private static List<ClaimEntry> decode(byte[] bytes) throws IOException {
    return ClaimEntry.decode(ByteBuffer.wrap(bytes));
  }
}
