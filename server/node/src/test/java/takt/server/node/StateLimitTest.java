package takt.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.engine.worker.StateFiles;

class StateLimitTest {
  /** An idle worker, the guard's reserves, and the unused end of a slab. */
  private static final long WITHOUT_STATE_BYTES = 45 << 20;

  /** Tables that lose a third in turn are five sixths full on average. */
  @ParameterizedTest
  @ValueSource(longs = {160, 200, 250, 300, 700, 2048, 8192, 31 << 10})
  void stateAtItsLimitDoesNotFillTheHeap(long heapMb) {
    long heapBytes = heapMb << 20;
    assertThat(StateFiles.limitBytes(heapBytes) * 6 / 5 + WITHOUT_STATE_BYTES)
        .isLessThan(HeapGuard.fullBytes(heapBytes, 1))
        .isLessThan(HeapGuard.fullBytes(heapBytes, 8));
  }
}
