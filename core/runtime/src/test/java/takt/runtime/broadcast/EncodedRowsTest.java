package takt.runtime.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.Skipper;
import takt.runtime.codec.Words;

class EncodedRowsTest {
  @Test
  void theyActAsAMapAndTellTheirSize() {
    Codec longs = new Codecs().of(Long.class);
    EncodedRows rows = new EncodedRows(longs);
    Map<Long, Long> expected = new TreeMap<>();
    SplittableRandom random = new SplittableRandom(1);
    for (long step = 0; step < 50_000; step++) {
      long[] row = {random.nextLong(-1000, 1000), step};
      Words key = new Words(row, 0, 1);
      assertThat(rows.get(key)).isEqualTo(expected.remove(row[0]));
      rows.remove(key);
      if (random.nextInt(3) > 0) {
        rows.add(key, 2);
        expected.put(row[0], step);
        assertThat(rows.get(key)).isEqualTo(step);
      }
    }
    assertThat(rows.sorted(new Skipper(longs.type))).containsExactlyElementsOf(expected.values());
    assertThat(rows.sizeBytes() / expected.size()).isBetween(48L, 64L);
  }
}
