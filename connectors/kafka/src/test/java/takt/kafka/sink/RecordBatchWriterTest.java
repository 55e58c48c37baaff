package takt.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import takt.api.Headers;

class RecordBatchWriterTest {
  @Test
  void kafkaReadsWhatWasCompressedWhateverTheRecordsAreLike() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      List<byte[]> values = new ArrayList<>();
      while (values.size() < 8000) {
        int kind = random.nextInt(2 + seed % 4);
        int count = kind == 4 ? 1 : random.nextInt(3000);
        Stream.generate(() -> value(kind, random)).limit(count).forEach(values::add);
      }

      var expected = values.iterator();
      for (var record : compressed(values).records()) {
        assertThat(record.value()).as("seed %d", seed).isEqualTo(ByteBuffer.wrap(expected.next()));
      }
      assertThat(expected).isExhausted();
    }
  }

  /** The native decoder holds a block to the format's rules for its end. */
  @Test
  void everyDecoderTakesABlockWhereverItEnds() {
    Random random = new Random(1);
    for (int size = 1; size < 3000; size++) {
      byte[] raw = new byte[size + AlikeRecords.SLACK_BYTES];
      for (int changes = random.nextInt(1 + size / (1 + size % 40)); changes > 0; changes--) {
        raw[random.nextInt(size)] = (byte) random.nextInt();
      }
      int step = 7 + random.nextInt(300);
      int[] starts = Stream.iterate(0, at -> at + step).limit(size).mapToInt(at -> at).toArray();
      byte[] block = new byte[2 * raw.length];

      int length = new AlikeRecords().compress(raw, size, starts, 1 + (size - 1) / step, block);

      for (var factory : List.of(LZ4Factory.fastestInstance(), LZ4Factory.safeInstance())) {
        byte[] back = factory.safeDecompressor().decompress(block, 0, length, size);
        assertThat(ByteBuffer.wrap(back)).isEqualTo(ByteBuffer.wrap(raw, 0, size));
      }
    }
  }

  @Test
  void recordsThatRepeatOutOfStepAreStillCompressed() {
    Random random = new Random(1);
    List<String> words = Stream.generate(() -> "" + random.nextLong()).limit(20).toList();
    List<byte[]> values =
        Stream.generate(() -> random.ints(9, 0, 20).mapToObj(words::get).toList())
            .map(some -> some.toString().getBytes(UTF_8))
            .limit(5000)
            .toList();

    int rawBytes = values.stream().mapToInt(value -> value.length).sum();
    assertThat(compressed(values).sizeInBytes()).isLessThan(rawBytes / 3);
  }

  private static byte[] value(int kind, Random random) {
    return switch (kind) {
      case 0 ->
          "{\"id\":%d,\"flagged\":%b,\"sum\":%d}"
              .formatted(random.nextInt(1 << 20), random.nextBoolean(), random.nextInt(200))
              .getBytes(UTF_8);
      case 1 -> new byte[random.nextInt(2)];
      case 2 -> new byte[600];
      case 3 -> noise(random.nextInt(300), random);
      default -> noise(random.nextInt(300_000), random);
    };
  }

  private static byte[] noise(int length, Random random) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static MemoryRecords compressed(List<byte[]> values) {
    var writer = new RecordBatchWriter(Compression.lz4().build(), RecordBatchWriter.spell(null));
    values.forEach(value -> writer.add(null, ByteBuffer.wrap(value), -1, Headers.NONE));
    return writer.finish();
  }
}
