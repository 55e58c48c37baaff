package takt.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.runtime.OutputSchema;

class CsvRowsTest {
  @Test
  void integersAreWrittenAsTheJdkWritesThem() throws IOException {
    Random random = new Random(3);
    LongStream.Builder values = LongStream.builder().add(Long.MIN_VALUE).add(Long.MAX_VALUE);
    LongStream.range(0, 10_000).forEach(four -> values.add(four).add(four * 10_001));
    LongStream.iterate(1, power -> power * 10)
        .limit(19)
        .forEach(power -> values.add(power - 1).add(power).add(-power));
    random.longs(100_000).forEach(bits -> values.add(bits >> random.nextInt(Long.SIZE)));

    ByteArrayOutputStream out = new ByteArrayOutputStream();
    CsvRows csv = new CsvRows(new OutputSchema("o", List.of()), out);
    StringBuilder expected = new StringBuilder();
    for (long value : values.build().toArray()) {
      csv.integer(value);
      expected.append(value);
    }
    csv.flush();
    assertThat(out.toString(US_ASCII)).isEqualTo(expected.toString());
  }
}
