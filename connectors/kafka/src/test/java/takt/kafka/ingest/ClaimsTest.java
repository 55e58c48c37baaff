package takt.kafka.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.kafka.ingest.ClaimEntry.Searched;
import takt.kafka.ingest.ClaimEntry.Settlement;
import takt.kafka.ingest.ClaimEntry.Tick;
import takt.testsupport.Fuzzer;

class ClaimsTest {
  private static final long KEPT_MS = ClaimAges.KEPT.toMillis();

  @TempDir private Path folder;
  private Claims claims;
  private long nextEntry;

  @BeforeEach
  void open() throws IOException {
    claims = new Claims(folder.resolve("index"));
  }

  @AfterEach
  void close() throws IOException {
    claims.close();
  }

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

  private void apply(ClaimEntry entry) throws IOException {
    long brokersTimeMs = entry instanceof Claim claim ? claim.timeMs() : 0;
    claims.apply(new ClaimTopic.Read(nextEntry++, entry, brokersTimeMs));
  }

  private void tick(int times) throws IOException {
    for (int i = 0; i < times; i++) {
      apply(claims.nextTick());
    }
  }

  private void assertTied(int name, Claim claim, Piece.Stored stored) throws IOException {
    assertThat(claims.find(name(name)))
        .usingRecursiveComparison()
        .isEqualTo(new Share(claim, 0, stored));
  }

  @Test
  void theFirstClaimHoldsUntilItIsTooOld() throws IOException {
    Claim first = claim(1, 10, 0);
    apply(first);
    apply(claim(1, 11, 0));
    apply(new Settlement(new Piece.Slot(11, 0), new Piece.Stored(0, 0)));
    assertTied(1, first, null);

    apply(settlement(10, 5));
    tick(1 + (int) ClaimAges.KEPT.dividedBy(ClaimAges.PERIOD));
    apply(claim(1, 12, 0));
    assertTied(1, first, new Piece.Stored(5, 1));

    tick(1);
    assertThat(claims.find(name(1))).isNull();
    Claim next = claim(1, 13, 0);
    apply(next);
    assertTied(1, next, null);
  }

  @Test
  void aKeyThatAnEarlierReleaseTookAgainStandsForItsLaterRequest() throws IOException {
    apply(claim(1, 10, 0));
    apply(settlement(10, 5));
    Claim daysLater = claim(1, 11, 4 * KEPT_MS);
    apply(daysLater);
    apply(settlement(11, 9));
    assertTied(1, daysLater, new Piece.Stored(9, 1));
  }

  @Test
  void aSettlementFreesTheNamesThatItsPieceLacks() throws IOException {
    apply(claim(0, 4, 10, 0));
    Piece.Stored secondAndThird = new Piece.Stored(7, 2, BitSet.valueOf(new long[] {1}));
    apply(new Settlement(new Piece.Slot(10, 0), secondAndThird));

    assertThat(claims.find(name(0))).isNull();
    assertThat(claims.find(name(1)).stored()).isEqualTo(new Piece.Stored(7, 1));
    assertThat(claims.find(name(2)).stored()).isEqualTo(new Piece.Stored(8, 1));
    assertThat(claims.find(name(3))).isNull();
  }

  @Test
  void aSettlementBelowItsPiecesFloorIsNotBelieved() throws IOException {
    apply(claim(1, 10, 0).notBefore(21));
    apply(settlement(10, 20));
    assertThat(claims.find(name(1)).stored()).isNull();
  }

  @Test
  void noClaimGrowsOldThoughAWritersAndABrokersClockJumpTogether() throws IOException {
    Claim first = claim(1, 10, 0);
    apply(first);
    apply(claim(2, 11, 2 * KEPT_MS));
    assertTied(1, first, null);
  }

  @Test
  void theTicksOfManyWritersForOnePeriodCountOnceHoweverLateTheyCome() throws IOException {
    apply(claim(1, 10, 0));
    tick(1);
    Tick ofAll = claims.nextTick();
    for (int period = 1; period < ClaimAges.PERIODS_KEPT; period++) {
      tick(1);
      apply(ofAll);
    }
    assertThat(claims.find(name(1))).isNotNull();
  }

  @Test
  void noNumberOfLaterKeysOrEntriesHasAKeyForgotten() throws IOException {
    int each = 1_000;
    int count = 600;
    for (int i = 0; i < count; i++) {
      apply(claim(i * each, each, i, 0));
      nextEntry += 1_000_000;
    }
    close();
    open();
    for (int name = 0; name < count * each; name++) {
      assertThat(claims.find(name(name)).part()).isEqualTo(name % each);
    }
  }

  @Test
  void agesOutlastARestartAndForgottenKeysGiveTheirRoomBack() throws IOException {
    apply(claim(0, 1_000, 10, 0));
    tick(100);
    Claim young = claim(1_000, 11, 0);
    apply(young);
    long beforeBytes = claims.rememberedBytes();
    close();
    open();
    tick(ClaimAges.PERIODS_KEPT - 99);
    int sweeps = 1;
    while (claims.sweep(100)) {
      sweeps++;
    }

    assertThat(sweeps).isEqualTo(11);
    assertThat(claims.find(name(0))).isNull();
    assertTied(1_000, young, null);
    assertThat(claims.rememberedBytes()).isLessThan(beforeBytes / 2);
    close();
    try (DiskTable table = new DiskTable(folder.resolve("index"))) {
      assertThat(table.sweep(new byte[0], 10, row -> false)).as("an 11th row").isNull();
    }
    open();
  }

  @Test
  void aMangledEntryIsReadOrRefused() {
    Fuzzer fuzzer = new Fuzzer(Fuzzer.WORDS, Fuzzer.TRACE_BYTES, IOException.class);
    Fuzzer.Decoder read = this::applyAll;
    for (String golden : List.of(VERSION_ONE, CLAIM, SETTLEMENT, SEARCHED, TICK)) {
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
  private static final String TICK = "02020000000000000006ffffffff0000000000000003";

  private static final Claim GOLDEN =
      Claim.of(new Piece(4, 5, 6, 7, 9), 8, List.of(new Claim.Part(new UUID(1, 2), 3, 5)));

  @Test
  void versionOneIsStillRead() throws IOException {
    assertThat(decode(HexFormat.of().parseHex(VERSION_ONE)))
        .usingRecursiveComparison()
        .isEqualTo(List.of(GOLDEN));

    byte[] settled =
        HexFormat.of().parseHex(VERSION_ONE.replace("ffffffffffffffff", "000000000000000c"));
    applyAll(settled);
    Share share = claims.find(new UUID(1, 2));
    assertThat(share.stored()).isEqualTo(new Piece.Stored(12, 5));
    assertThat(share.nextName()).isEqualTo(new UUID(6, 7));
  }

  @Test
  void versionTwoKeepsItsBytes() throws IOException {
    Piece.Slot slot = GOLDEN.piece().slot();
    Map<String, ClaimEntry> entries =
        Map.of(
            CLAIM,
            GOLDEN,
            SETTLEMENT,
            new Settlement(slot, new Piece.Stored(10, 3, BitSet.valueOf(new long[] {4}))),
            SEARCHED,
            new Searched(slot, 11),
            TICK,
            new Tick(6, 3));
    for (Map.Entry<String, ClaimEntry> each : entries.entrySet()) {
      byte[] golden = HexFormat.of().parseHex(each.getKey());
      assertThat(each.getValue().encode()).isEqualTo(golden);
      assertThat(decode(golden).get(0).encode()).isEqualTo(golden);
      golden[0] = 3;
      assertThatThrownBy(() -> decode(golden)).hasMessageContaining("version 1 or 2");
    }
  }

  private void applyAll(byte[] bytes) throws IOException {
    for (ClaimEntry entry : decode(bytes)) {
      apply(entry);
    }
  }

  private static List<ClaimEntry> decode(byte[] bytes) throws IOException {
    return ClaimEntry.decode(ByteBuffer.wrap(bytes));
  }
}
