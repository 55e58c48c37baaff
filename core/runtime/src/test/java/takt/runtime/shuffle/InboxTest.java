package takt.runtime.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.runtime.DamagedDataException;
import takt.runtime.Routing;
import takt.runtime.ShuffleBuffer;
import takt.runtime.codec.Words;

class InboxTest {
  private static final Edge[] EDGES = {new Edge(0, 1, 0, 1), new Edge(1, 1, 1, 1)};
  private static final ByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);

  private final Router router = new Router(EDGES, HEAP);
  private final Inbox inbox = new Inbox(EDGES);

  @Test
  void recordsComeInOrderOfOriginHoweverTheyWereCutIntoShuffleBuffers() {
    int inOriginRanges = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      List<long[]> records = records(random, random.nextInt(12_000));
      inbox.load(shuffleBuffers(random, records), 1, 1);
      Arrivals arrivals = inbox.arrivals(0);
      List<long[]> got = new ArrayList<>();
      int turns = 0;
      for (; arrivals.next(); turns++) {
        addRecords(arrivals, got);
      }
      assertThat(Arrays.deepEquals(got.toArray(), records.toArray())).as("seed " + seed).isTrue();
      inOriginRanges += turns > 1 ? 1 : 0;
    }
    assertThat(inOriginRanges).isGreaterThan(20);
  }

  @Test
  void thoseWithTheLeastOfAllOriginsComeFirst() {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      List<long[]> records = records(random, random.nextInt(400));
      long[] notice = {Long.MIN_VALUE, Envelope.header(0, 0, 0, 4), 7, 7};
      records.addAll(0, Collections.nCopies(1 + random.nextInt(100), notice));
      inbox.load(shuffleBuffers(random, records), 1, 1);
      Arrivals arrivals = inbox.arrivals(0);
      List<long[]> got = new ArrayList<>();
      while (arrivals.next()) {
        addRecords(arrivals, got);
      }
      assertThat(Arrays.deepEquals(got.toArray(), records.toArray())).as("seed " + seed).isTrue();
    }
  }

  private static void addRecords(Arrivals arrivals, List<long[]> into) {
    for (int i = 0; i < arrivals.count(); i++) {
      int start = arrivals.start(i);
      int end = start + Envelope.words(arrivals.words()[start + 1]);
      into.add(Arrays.copyOfRange(arrivals.words(), start, end));
    }
  }

  @Test
  void aHugeBatchForSeveralOperatorsIsNeverUnpackedWhole() {
    int records = 400_000;
    Words tape = new Words();
    for (int offset = 0; offset < records; offset++) {
      tape.add(offset);
      tape.add(Envelope.header(0, offset % 2, 0, 8));
      tape.addZeros(6);
      if (offset % 1000 == 999) {
        router.add(tape, new Routing(new int[1], 1), Router.Diversion.NONE);
        tape.clear();
      }
    }
    List<ShuffleBuffer> shuffleBuffers = new ArrayList<>();
    router.flush(shuffleBuffers);

    inbox.load(shuffleBuffers, 1, 2);
    for (int operator = 0; operator < 2; operator++) {
      Arrivals arrivals = inbox.arrivals(operator);
      LongStream.Builder offsets = LongStream.builder();
      while (arrivals.next()) {
        assertThat(arrivals.words().length).isLessThan(records);
        for (int i = 0; i < arrivals.count(); i++) {
          offsets.add(arrivals.words()[arrivals.start(i)]);
        }
      }
      assertThat(offsets.build().toArray())
          .isEqualTo(LongStream.iterate(operator, at -> at < records, at -> at + 2).toArray());
    }
  }

  @Test
  void aDamagedShuffleBufferIsReportedOrReadToItsEnd() {
    int reported = 0;
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<ShuffleBuffer> shuffleBuffers = shuffleBuffers(random, records(random, 4000));
      var bytes = shuffleBuffers.get(random.nextInt(shuffleBuffers.size())).bytes();
      bytes.setByte(random.nextInt(Math.min(40, bytes.readableBytes())), random.nextInt());
      try {
        inbox.load(shuffleBuffers, 1, 1);
        for (int turns = 0; inbox.arrivals(0).next(); turns++) {
          assertThat(turns).isLessThan(4000);
        }
      } catch (DamagedDataException e) {
        reported++;
      }
    }
    assertThat(reported).isGreaterThan(40);
  }

  /** In order. Some runs have paths, so that origins repeat, and some have sizes that vary. */
  private static List<long[]> records(Random random, int count) {
    int pathWords = random.nextInt(2);
    int repeats = pathWords == 0 ? 1 : 1 << random.nextInt(13);
    int sizes = 1 + 3 * random.nextInt(2);
    int partition = 0;
    long offset = 0;
    List<long[]> records = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      if (i % repeats == 0 && random.nextInt(700) == 0) {
        partition += 1 + random.nextInt(3);
        offset = random.nextLong() >> random.nextInt(1, 60);
      }
      offset += i % repeats == 0 ? 1 + random.nextInt(20) : 0;
      long[] record = random.longs(6 + random.nextInt(sizes)).toArray();
      record[0] = offset;
      record[1] = Envelope.header(partition, 0, pathWords, record.length);
      record[2] = i;
      records.add(record);
    }
    return records;
  }

  private List<ShuffleBuffer> shuffleBuffers(Random random, List<long[]> records) {
    int senders = 1 + random.nextInt(20);
    boolean byPartition = random.nextBoolean();
    List<List<long[]>> shares = new ArrayList<>();
    for (int i = 0; i < senders; i++) {
      shares.add(new ArrayList<>());
    }
    for (long[] record : records) {
      int sender = byPartition ? Envelope.partition(record[1]) : random.nextInt(senders);
      shares.get(sender % senders).add(record);
    }
    if (random.nextInt(6) == 0) {
      shares.get(0).sort(Comparator.comparingLong(record -> record[3]));
    }
    List<ShuffleBuffer> shuffleBuffers = new ArrayList<>();
    Words tape = new Words();
    for (List<long[]> share : shares) {
      for (int i = 0; i < share.size(); i++) {
        tape.add(share.get(i), 0, share.get(i).length);
        if (i == share.size() - 1 || random.nextInt(150) == 0) {
          // Among many lanes, buffer segments are in bits.
          router.add(tape, new Routing(new int[1], i % 3 == 0 ? 600 : 1), Router.Diversion.NONE);
          tape.clear();
          if (i == share.size() - 1 || random.nextInt(3) == 0) {
            router.flush(shuffleBuffers);
          }
        }
      }
    }
    Collections.shuffle(shuffleBuffers, random);
    return shuffleBuffers;
  }
}
