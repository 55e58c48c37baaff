package takt.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.kafka.source.ScriptedPartition;

/** A reader that fetches a backlog does not cost its worker its place. */
@Timeout(60)
class BacklogFetchesTest extends ScriptedPartition {
  /** Its worker would otherwise be left out, and the next would begin the same batch anew. */
  @Test
  void aReaderIsPatientWhileItFetchesABacklog() throws Exception {
    timesMs.addAll(Collections.nCopies(100, clock.get()));
    cutUntil(reader::isPatient, 0);
    cutUntil(() -> batches.size() == 101 && !reader.isPatient());
    assertThat(batches.subList(1, 101)).containsOnly(2L);
  }

  @Test
  void soItIsWhileItPassesOverAnAbortedTransaction() throws Exception {
    aborted = true;
    timesMs.addAll(Collections.nCopies(100, clock.get()));
    cutUntil(() -> reader.isPatient() || fetchesAtEnd.get() > 1, 0);
    assertThat(reader.isPatient()).isTrue();
  }

  /** Over a slow link, it would otherwise be left out before its fetches had shrunk again. */
  @Test
  void aNewReaderAsksForNoMoreThanTheLastOneCouldGet() throws Exception {
    pausesAll = true;
    pause();
    cutUntil(() -> askedBytes < Fetches.limitBytes(1), 0);
    reader.close();
    paused = false;
    // The old reader never fetched from this offset.
    at = new Position(0, 5, at.mark() % (1L << 41));
    reader = source.open(List.of(at), new ReaderContext(ORIGIN_MS, clock::get, () -> {}, 1));
    cutUntil(() -> firstAskedBytesAtFive > 0, 0);
    assertThat(firstAskedBytesAtFive).isLessThan(Fetches.limitBytes(1));
  }
}
