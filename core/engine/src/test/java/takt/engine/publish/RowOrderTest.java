package takt.engine.publish;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import takt.api.connector.Logs;
import takt.api.connector.Semantics;
import takt.runtime.RowReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.Words;
import takt.runtime.rows.Output;
import takt.runtime.rows.RowEncoder;
import takt.runtime.shuffle.Envelope;

/**
 * After a restore, a publisher passes over a listed batch's rows by their count in each log. So
 * batches with equal digests must fill the logs alike, whichever revision of the job has made them.
 */
class RowOrderTest {
  private static final int ROWS = 4000;
  private static final int LOGS = 4;
  private static final int FIRST_STEP = Envelope.MAX_PARTITION + 1;
  private static final int SECOND_STEP = FIRST_STEP + 2;

  record Total(long card, float share, boolean isHigh, @Nullable String note) {}

  private record Batch(long digest, List<Integer> rowsByLog) {}

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stepsInAnotherOrderMoveNoRow(boolean withOrigin) {
    Output totals = new Output("totals", new Codecs().of(Total.class), withOrigin);

    assertAlike(
        place(totals, FIRST_STEP, RowOrderTest::total),
        place(totals, SECOND_STEP, RowOrderTest::total));
  }

  @Test
  void norDoesAnOriginThatTheRowsDoNotShow() {
    Output totals = new Output("totals", new Codecs().of(Total.class), false);

    assertAlike(
        place(totals, FIRST_STEP, RowOrderTest::total), place(totals, 0, RowOrderTest::total));
  }

  @Test
  void norARejectsReason() {
    Output rejects = new Output(Output.REJECTS, new Codecs().of(Output.Reject.class), true);

    assertThat(place(rejects, FIRST_STEP, key -> new Output.Reject("one", "" + key)))
        .isEqualTo(place(rejects, FIRST_STEP, key -> new Output.Reject("other", "" + key)));
  }

  private static Total total(int card) {
    return new Total(card, 19.99f, card % 2 == 0, card % 3 == 0 ? null : "note");
  }

  private static void assertAlike(Batch forgotten, Batch again) {
    assertThat(again.digest).isEqualTo(forgotten.digest);
    assertThat(again.rowsByLog).isEqualTo(forgotten.rowsByLog);
    for (int rows : again.rowsByLog) {
      assertThat(rows).isBetween(900, 1100);
    }
  }

  /** Each row is of another key, and all have one offset, as those of a window do. */
  private static Batch place(Output output, int partition, IntFunction<Object> rowOfKey) {
    RowEncoder encoder = new RowEncoder(output, Semantics.LATEST);
    Words records = new Words();
    for (int key = 0; key < ROWS; key++) {
      encoder.add(
          partition, 60_000, new Words(new long[] {key}, 0, 1), rowOfKey.apply(key), records);
    }
    ByteWriter bytes = new ByteWriter();
    long digest = encoder.write(7, 0, records, bytes);
    int[] rowsByLog = new int[LOGS];
    long sum = 0;
    for (RowReader row = RowReader.withPlaces(output.schema()).open(bytes.toArray());
        row.next(); ) {
      long hash = RowOrder.hash(output.withOrigin(), requireNonNull(row.places()), row);
      rowsByLog[new Logs.Spread(0, LOGS).choose(LOGS, hash)]++;
      sum += row.digest();
    }
    assertThat(sum).as("the sum of the rows' digests").isEqualTo(digest);
    return new Batch(digest, Arrays.stream(rowsByLog).boxed().toList());
  }
}
