package takt.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The expected values are worked out from the jobs' definitions, in the comments. */
class ReferenceTest {
  private static final long DAY_MS = 86_400_000;

  private static Txn txn(long timeMs, long card, long merchant, long cents, long country) {
    return new Txn(1, timeMs, card, merchant, cents, 5411, country, 0, 0);
  }

  private static int score(FraudLoop loop, long batch, Txn txn) {
    return ((FraudRow.Decision) loop.next(batch, 0, 0, txn)).score();
  }

  /** Weights under which the score is one feature. */
  private static Weights only(int feature) {
    long[] weights = new long[PackedFeatures.COUNT];
    weights[feature] = 1000;
    return Weights.DEFAULT.changedFrom(0, weights);
  }

  @Test
  void scoresFollowTheCardsAndTheMerchantsHistory() {
    FraudLoop loop = new FraudLoop(100, Weights.DEFAULT);
    // spike 10, surge 1: (20000 + 35000 + 900) / 1000
    assertThat(score(loop, 0, txn(0, 7, 9, 1000, 840))).isEqualTo(55);
    // velocity 1, spike 50, travel, repeat, online, risky trade; risk 690, so share 1000 / 22 = 45;
    // surge 2: 20000 + 55000 + 175000 + 280000 - 35000 + 45000 + 110000 + 18000 + 1800
    FraudRow second = loop.next(0, 0, 1, new Txn(2, 59_999, 7, 9, 5000, 7995, 276, 2, 0));
    assertThat(second).isEqualTo(new FraudRow.Decision(0, 0, 1, 2, 669));
    assertThat(((FraudRow.Decision) second).decision()).isEqualTo("REVIEW");
    // The next window. velocity 1, spike 10 of an average of 1500, repeat, share 1000 / 23, surge
    // 0:
    // 20000 + 55000 + 35000 - 35000 + 17200
    assertThat(score(loop, 100, txn(60_000, 7, 9, 1500, 276))).isEqualTo(92);
  }

  @Test
  void velocityCountsTheLastFourTimesOnEitherSide() {
    FraudLoop loop = new FraudLoop(100, only(PackedFeatures.VELOCITY));
    List<Integer> scores =
        List.of(50L, 40L, 30L, 20L, 10L, 0L, 60_020L).stream()
            .map(timeMs -> score(loop, 0, txn(timeMs, 1, 1, 1, 1)))
            .toList();
    assertThat(scores).containsExactly(0, 1, 2, 3, 4, 4, 1);
  }

  @Test
  void aCardIsForgottenAfterExactlyThirtyDays() {
    FraudLoop loop = new FraudLoop(DAY_MS, only(PackedFeatures.REPEAT));
    List<Integer> scores =
        List.of(0, 29, 58, 88).stream().map(day -> score(loop, day, txn(0, 1, 1, 1, 1))).toList();
    assertThat(scores).containsExactly(0, 1, 1, 0);
  }

  @Test
  void anInvalidRecordChangesNoStateAndOnlyTheRefitChecksTheLabel() {
    FraudLoop loop = new FraudLoop(100, only(PackedFeatures.REPEAT));
    assertThat(loop.next(0, 1, 2, txn(0, 1, 1, 0, 1))).isEqualTo(new FraudRow.Reject(0, 1, 2));
    Txn badLabel = new Txn(1, 0, 1, 1, 1, 1, 1, 0, 7);
    assertThat(score(loop, 0, badLabel)).isZero();
    RefitLoop refit = new RefitLoop(100, 1);
    refit.load(0, 0, 0, badLabel);
    assertThat(refit.rejects()).hasSize(1);
    assertThat(refit.iterate().n()).isZero();
  }

  @Test
  void weightsChangeAtTheGivenBatch() {
    FraudLoop loop =
        new FraudLoop(100, only(PackedFeatures.ONE).changedFrom(5, 7000, 0, 0, 0, 0, 0, 0, 0, 0));
    assertThat(score(loop, 4, txn(0, 1, 1, 1, 1))).isEqualTo(1);
    assertThat(score(loop, 5, txn(0, 1, 1, 1, 1))).isEqualTo(7);
  }

  @Test
  void theRefitStepsAgainstTheGradientOfItsSlice() {
    RefitLoop refit = new RefitLoop(100, 2);
    refit.load(0, 0, 0, txn(0, 1, 1, 100, 1));
    // All is zero at first, so err is 0.5, and u is 1, spike 0.1 and surge 0.01.
    RefitLoop.Model first = refit.iterate();
    assertThat(first.theta())
        .containsExactly(
            -0.25, 0, -0.5 * 838861 / 16777216, 0, 0, 0, 0, 0, -0.5 * 83886 / 16777216);
    assertThat(first.weights()).containsExactly(775_000, 0, -25, 0, 0, 0, 0, 0, -2);
    RefitLoop.Model second = refit.iterate();
    assertThat(second.n()).isZero();
    assertThat(second.theta()).isEqualTo(first.theta());
  }

  @Test
  void textHashesAsFnv1a() {
    assertThat(Digest.ofText("foobar")).isEqualTo(0x85944171F73967E8L);
  }

  @Test
  void allCoresGiveTheSingleLoopsDigests() {
    Log log =
        new TimedLog(5, 60, 1000, (p, ms) -> Math.min(ms, 55_000) * p / 5, ReferenceTest::fill);
    Weights weights = Weights.DEFAULT.changedFrom(30, 9, 90_000, 4000, 1, 2, 3, 4, 500, 600);
    List<BatchResult> expected = FraudLoop.run(log, weights, row -> {});
    assertThat(expected.stream().mapToLong(BatchResult::records).sum()).isEqualTo(110_000);
    assertThat(ParallelFraud.run(log, weights, 7001)).isEqualTo(expected);
    assertThat(FraudLoop.run(log, Weights.DEFAULT, row -> {})).isNotEqualTo(expected);
  }

  private static void fill(int partition, long offset, int count, byte[] into, int start) {
    ByteBuffer out = ByteBuffer.wrap(into).order(ByteOrder.LITTLE_ENDIAN).position(start);
    for (long next = offset; next < offset + count; next++) {
      SplittableRandom random = new SplittableRandom(next * 31 + partition);
      out.putLong(next).putLong(random.nextLong(200_000));
      out.putLong(random.nextLong(1 + random.nextLong(50_000))).putLong(random.nextLong(300));
      out.putLong(random.nextLong(500)).putInt(7990 + random.nextInt(8));
      out.putShort((short) random.nextInt(3)).put((byte) random.nextInt(3)).put((byte) 0);
    }
  }
}
