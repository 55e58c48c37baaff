package takt.engine.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import takt.api.connector.LogException;
import takt.api.connector.Logs.Tip;
import takt.base.Metastore;

class AppendProgressTest {
  /** A Kafka sink's most partitions, and its plan if it has inherited rows in them all. */
  private static final int LOGS = 20_000;

  private static final String PLAN = "p".repeat(169_000);
  private static final long ROWS = 1L << 40;

  @Test
  void theWidestSinkFitsTheMetastoreWithATrillionRowsInEachLog() throws Exception {
    List<Tip> tips =
        IntStream.range(0, LOGS)
            .mapToObj(log -> new Tip(ROWS, ROWS, Long.MIN_VALUE + log % 3, ROWS, ROWS, 9))
            .toList();
    long[] entries = new long[LOGS];
    Arrays.fill(entries, ROWS);

    byte[] stored =
        AppendProgress.FORMAT.encode(
            AppendProgress.opening(PLAN, 0, tips)
                .with(new AppendProgress.Mark(ROWS, entries), tips)
                .withNotices(
                    IntStream.range(0, LOGS)
                        .boxed()
                        .collect(Collectors.toMap(log -> log, log -> 1_000_000L))));

    assertThat(stored.length).isLessThan(Metastore.MAX_WRITE_BYTES - 1_000);
    assertThat(AppendProgress.FORMAT.decode(stored).reached().tips()).isEqualTo(tips);
  }

  @Test
  void aSinkThatWouldOutgrowItIsRefusedWhileItIsEmpty() {
    assertThatThrownBy(
            () -> AppendProgress.opening("", 0, Collections.nCopies(30_000, new Tip(0, 0, 0))))
        .isInstanceOfSatisfying(
            LogException.class, e -> assertThat(e.kind()).isEqualTo(LogException.Kind.LOST))
        .hasMessageContaining("30000 logs");
  }

  @Test
  void tipsOfVersion1KeepTheirIdentities() {
    var tips =
        List.of(
            new AppendProgress.StoredTip(1, 2, -77, 0, 0, 0),
            new AppendProgress.StoredTip(3, 4, 1, 0, 0, 0));
    long[] none = {};
    var mark = new AppendProgress.Mark(0, new long[2]);
    var old = new AppendProgress("", 0, mark, tips, 0, false, none, null, none, null);

    assertThat(old.withTip(1, new Tip(5, 6, 88)).reached().tips())
        .containsExactly(new Tip(1, 2, -77), new Tip(5, 6, 88));
  }
}
