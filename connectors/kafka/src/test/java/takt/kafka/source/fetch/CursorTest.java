package takt.kafka.source.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Reads from a model of a broker's log, which finds a batch by its offsets as Kafka does. */
public class CursorTest {
  public static final Cursor.GapRule ONLY_COPY = gaps -> Optional.empty();

  private static final int BATCHES_A_SEGMENT = 5;

  /** Each record's value is its true offset. */
  private static final class Copy {
    final List<byte[]> batches = new ArrayList<>();
    final List<Long> bases = new ArrayList<>();
    final List<Long> offsets = new ArrayList<>();
    long end;

    Copy(long seed, boolean gaps) {
      Random random = new Random(seed);
      int usualCount = 1 << random.nextInt(3);
      for (int i = 0; i < 3 * BATCHES_A_SEGMENT; i++) {
        long base = end + (gaps ? random.nextInt(3) : 0);
        end = base + (random.nextInt(4) == 0 ? 1 + random.nextInt(9) : usualCount);
        LongStream.range(base, end).forEach(offsets::add);
        SimpleRecord[] records =
            LongStream.range(base, end)
                .mapToObj(at -> new SimpleRecord(0, ByteBuffer.allocate(8).putLong(at).array()))
                .toArray(SimpleRecord[]::new);
        ByteBuffer bytes = MemoryRecords.withRecords(base, Compression.NONE, records).buffer();
        batches.add(Utils.toArray(bytes));
        bases.add(base);
      }
    }

    PartitionData fetch(long offset, int limitBytes) {
      int first = 0;
      while (first + BATCHES_A_SEGMENT < batches.size()
          && bases.get(first + BATCHES_A_SEGMENT) <= offset) {
        first += BATCHES_A_SEGMENT;
      }
      while (first < batches.size() && lastOffset(batches.get(first)) < offset) {
        first++;
      }
      var out = new ByteArrayOutputStream();
      int segmentEnd = (first / BATCHES_A_SEGMENT + 1) * BATCHES_A_SEGMENT;
      for (int i = first; offset < end && i < Math.min(segmentEnd, batches.size()); i++) {
        out.writeBytes(batches.get(i));
      }
      int size = out.size() == 0 ? 0 : Math.max(limitBytes, batches.get(first).length);
      ByteBuffer bytes = ByteBuffer.wrap(out.toByteArray(), 0, Math.min(size, out.size()));
      return new PartitionData()
          .setLastStableOffset(end)
          .setLogStartOffset(0)
          .setRecords(MemoryRecords.readableRecords(bytes));
    }

    private static long lastOffset(byte[] batch) {
      return ByteBuffer.wrap(batch).getLong(0) + ByteBuffer.wrap(batch).getInt(23);
    }
  }

  @Test
  void noFlippedBitOfABatchSkipsRepeatsOrRenumbersARecord() {
    Random random = new Random(1);
    int flaws = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      Copy sound = new Copy(seed, false);
      Copy damaged = new Copy(seed, false);
      byte[] batch = damaged.batches.get(random.nextInt(damaged.batches.size()));
      batch[random.nextInt(4) > 0 ? 7 : random.nextInt(batch.length)] ^=
          (byte) (1 << random.nextInt(8));
      long from = random.nextInt((int) sound.end);
      flaws += assertReadsAll(new Cursor(0, from, false, 50 << random.nextInt(5)), damaged, sound);
    }
    assertThat(flaws).isGreaterThan(5_000);
  }

  @Test
  void aSoundCopyHasNoFlawWhereverAReadStartsAndACompactedOneMayHaveGaps() {
    for (int seed = 0; seed < 200; seed++) {
      boolean gaps = seed % 2 == 0;
      Copy copy = new Copy(seed, gaps);
      for (long from = 0; from <= copy.end; from++) {
        assertThat(assertReadsAll(new Cursor(0, from, gaps, 50 << seed % 5), copy, copy)).isZero();
      }
    }
  }

  @Test
  void aGapIsNamedAsOneAndIsNeverPassedUnlessAccepted() {
    Copy copy = new Copy(0, true);
    long missing =
        LongStream.range(0, copy.end).filter(at -> !copy.offsets.contains(at)).min().orElseThrow();
    long after = copy.offsets.stream().filter(at -> at > missing).findFirst().orElseThrow();
    assertThat(firstFlaw(copy, false).gap).isEqualTo(new Cursor.Gap(missing, after - 1));
  }

  @Test
  void anOffsetThatIsFarTooHighIsNoGapEvenWhereGapsAreAccepted() {
    for (int index = 0; index < 3 * BATCHES_A_SEGMENT; index++) {
      Copy damaged = new Copy(0, false);
      damaged.batches.get(index)[5] ^= 1;
      assertThat(firstFlaw(damaged, false).gap).isNull();
      assertThat(firstFlaw(damaged, true).gap).isNull();
    }
  }

  private static Cursor.Flaw firstFlaw(Copy copy, boolean gaps) {
    Cursor cursor = new Cursor(0, 0, gaps, 1 << 10);
    try {
      while (cursor.offset() < copy.end) {
        cursor.advance(
            copy.fetch(cursor.fetchOffset(), cursor.limitBytes()), 0, new Unpacker(), ONLY_COPY);
      }
    } catch (Cursor.Flaw flaw) {
      return flaw;
    }
    throw new AssertionError("the cursor has passed the end, at " + cursor.offset());
  }

  /** Reads the second copy only after a flaw in the first, and counts those. */
  private static int assertReadsAll(Cursor cursor, Copy first, Copy second) {
    long from = cursor.offset();
    List<Long> read = new ArrayList<>();
    int flaws = 0;
    Copy copy = first;
    for (int fetches = 0; cursor.offset() < second.end && fetches < 1_000; fetches++) {
      long before = cursor.fetchOffset();
      try {
        PartitionData answer = copy.fetch(before, cursor.limitBytes());
        for (TopicRecord message : cursor.advance(answer, 0, new Unpacker(), ONLY_COPY)) {
          assertThat(ByteBuffer.wrap(message.bytes()).getLong(message.start()))
              .isEqualTo(message.offset());
          read.add(message.offset());
        }
        copy = cursor.fetchOffset() == before ? copy : first;
      } catch (Cursor.Flaw flaw) {
        flaws++;
        copy = second;
      }
    }
    assertThat(read).isEqualTo(second.offsets.stream().filter(at -> at >= from).toList());
    return flaws;
  }
}
