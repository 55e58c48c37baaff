package takt.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.client.NoRoomException;
import takt.client.Room;
import takt.platform.Daemons;

@Timeout(60)
class ByteBudgetTest {
  private static final long MIB = 1 << 20;
  private static final Duration FOR_EVER = Duration.ofHours(1);

  private final ByteBudget budget = new ByteBudget(160 * MIB);

  private static void isRefused(Room room, long bytes, boolean forGood) {
    assertThatThrownBy(() -> room.reserve(bytes))
        .isInstanceOfSatisfying(
            NoRoomException.class, e -> assertThat(e.isLasting()).isEqualTo(forGood));
  }

  private static CompletableFuture<Boolean> finish(ByteBudget.Share.Lease lease, Runnable work) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (lease) {
            work.run();
            return true;
          } catch (NoRoomException e) {
            return false;
          }
        },
        task -> Daemons.start("request", task));
  }

  @Test
  void whatCanNeverFitIsRefusedWithoutAWait() {
    isRefused(budget.share(FOR_EVER).lease(), 121 * MIB, true);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void largeRequestsLeaveRoomForOtherKindsAndForSmallOnes() {
    ByteBudget.Share reads = budget.share(Duration.ZERO);
    ByteBudget.Share input = budget.share(Duration.ZERO);
    reads.lease().reserve(120 * MIB);
    isRefused(reads.lease(), 3 * MIB, false);
    input.lease().reserve(30 * MIB);
    isRefused(input.lease(), 3 * MIB, false);

    IntStream.range(0, 5).forEach(i -> reads.lease().reserve(ByteBudget.SMALL_BYTES));
    isRefused(input.lease(), 1, false);
  }

  @Test
  void ofTwoThatWaitForEachOtherTheYoungerGivesWay() {
    ByteBudget.Share share = budget.share(FOR_EVER);
    var older = share.lease();
    var younger = share.lease();
    older.reserve(50 * MIB);
    younger.reserve(50 * MIB);

    var second = finish(younger, () -> younger.reserve(50 * MIB));
    assertThat(finish(older, () -> older.reserve(50 * MIB)).join()).isTrue();
    assertThat(second.join()).isFalse();
  }

  @Test
  void requestsThatGrowTogetherStayWithinItAndTheOldestEnds() {
    ByteBudget.Share share = budget.share(FOR_EVER);
    AtomicLong peakBytes = new AtomicLong();
    List<CompletableFuture<Boolean>> ends = new ArrayList<>();
    for (int seed = 0; seed < 16; seed++) {
      var lease = share.lease();
      Random random = new Random(seed);
      ends.add(
          finish(
              lease,
              () ->
                  random
                      .longs(100, 1, MIB)
                      .forEach(
                          bytes -> {
                            lease.reserve(bytes);
                            peakBytes.accumulateAndGet(budget.usedBytes(), Math::max);
                          })));
    }
    assertThat(ends.stream().map(CompletableFuture::join)).startsWith(true);
    assertThat(peakBytes.get()).isLessThanOrEqualTo(140 * MIB);
    assertThat(budget.usedBytes()).isZero();
  }

  @Test
  void aClosedLeaseHoldsNothing() {
    var lease = budget.share(Duration.ZERO).lease();
    Room.Part part = lease.part();
    part.reserve(MIB);
    lease.close();
    part.reserve(MIB);
    assertThat(budget.usedBytes()).isZero();
    part.close();
    assertThat(budget.usedBytes()).isZero();
  }
}
