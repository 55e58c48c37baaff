package takt.broker;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static takt.broker.CommittedMetadata.UNKNOWN;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import takt.broker.ControllerCalls.Progress;

class CommittedMetadataTest {
  private static final long END = 700;

  @Test
  void aControllerThatHasBeenReplacedIsNotBelieved() {
    assertThat(toldInEpoch4(List.of(epoch(4), epoch(5), epoch(5)))).isCompletedWithValue(UNKNOWN);
  }

  @Test
  void itsOwnVoteIsNotEnough() {
    var late = new CompletableFuture<Optional<Integer>>();
    var end = toldInEpoch4(List.of(epoch(4), late, completedFuture(Optional.empty())));
    assertThat(end).isNotDone();
    late.complete(Optional.of(5));
    assertThat(end).isCompletedWithValue(UNKNOWN);
  }

  @Test
  void aMinorityHoldsNothingUp() {
    assertThat(toldInEpoch4(List.of(epoch(4), new CompletableFuture<>(), epoch(3))))
        .isCompletedWithValue(END);
    assertThat(toldInEpoch4(List.of(epoch(5), epoch(4), epoch(4)))).isCompletedWithValue(END);
    assertThat(toldInEpoch4(List.of(epoch(4)))).isCompletedWithValue(END);
  }

  private static CompletableFuture<Long> toldInEpoch4(
      List<CompletableFuture<Optional<Integer>>> epochs) {
    return CommittedMetadata.vouchedFor(completedFuture(Optional.of(new Progress(4, END))), epochs);
  }

  private static CompletableFuture<Optional<Integer>> epoch(int epoch) {
    return completedFuture(Optional.of(epoch));
  }
}
