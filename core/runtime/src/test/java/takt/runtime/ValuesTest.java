package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import takt.api.connector.Semantics;
import takt.runtime.codec.ByteReader;
import takt.runtime.codec.ByteWriter;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Codecs;
import takt.runtime.codec.ColumnPacker;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Words;

class ValuesTest {
  private enum Colour {
    RED,
    GREEN {},
    BLUE
  }

  private record Nothing() {}

  private record Flat(
      boolean flag, byte b, short s, char c, int i, long l, float f, double d, Colour colour) {}

  private record Everything(
      Flat flat,
      Nothing nothing,
      String text,
      Integer boxed,
      Float real,
      boolean[] flags,
      byte[] bytes,
      short[] shorts,
      char[] chars,
      int[] ints,
      float[] floats,
      double[] doubles,
      long[][] table,
      Colour[] colours,
      List<List<String>> lists,
      List<Flat> flats,
      Instant time,
      BigDecimal amount,
      Map<Long, BigDecimal> byNumber,
      Map<Colour, List<Instant>> byColour) {}

  private final Random random = new Random(1);

  private <T> T orNull(T value) {
    return random.nextInt(4) == 0 ? null : value;
  }

  private String text() {
    int limit = random.nextBoolean() ? 0x100 : 0x10000;
    return random
        .ints(random.nextInt(20), 0, limit)
        .collect(StringBuilder::new, (to, c) -> to.append((char) c), StringBuilder::append)
        .toString();
  }

  private Flat flat() {
    long bits = random.nextLong();
    return new Flat(
        bits < 0,
        (byte) bits,
        (short) bits,
        (char) bits,
        (int) bits,
        bits,
        -random.nextFloat(),
        random.nextGaussian(),
        orNull(Colour.values()[random.nextInt(3)]));
  }

  private Everything everything() {
    int n = random.nextInt(70);
    byte[] bytes = new byte[n];
    random.nextBytes(bytes);
    boolean[] flags = new boolean[n];
    List<Flat> flats = new ArrayList<>();
    for (int i = 0; i < n; i++) {
      flags[i] = bytes[i] < 0;
      flats.add(orNull(flat()));
    }
    return new Everything(
        orNull(flat()),
        orNull(new Nothing()),
        orNull(text()),
        orNull(random.nextInt()),
        orNull(random.nextFloat()),
        orNull(flags),
        orNull(bytes),
        new short[] {-1, 2, (short) n, Short.MIN_VALUE, 5},
        orNull(text().toCharArray()),
        orNull(random.ints(n).toArray()),
        new float[] {-0f, 1.5f, n},
        random.doubles(n % 3).toArray(),
        new long[][] {orNull(random.longs(n).toArray()), {}},
        new Colour[] {orNull(Colour.GREEN), Colour.BLUE},
        Arrays.asList(orNull(Arrays.asList(text(), null)), List.of()),
        flats,
        orNull(instant()),
        orNull(decimal()),
        orNull(Map.of(random.nextLong(), decimal(), -1L, decimal())),
        Collections.singletonMap(Colour.GREEN, orNull(List.of(instant()))));
  }

  private Instant instant() {
    return Instant.ofEpochSecond(random.nextLong() >> 12, random.nextInt(1_000_000_000));
  }

  private BigDecimal decimal() {
    BigInteger digits = new BigInteger(random.nextInt(200), random);
    return new BigDecimal(random.nextBoolean() ? digits : digits.negate(), random.nextInt(30) - 5);
  }

  @Test
  void equalMapsHaveEqualWordsAndAreReadInTheOrderOfTheirKeys() {
    record Counts(Map<String, Integer> byName) {}
    Codec codec = new Codecs().of(Counts.class);
    Map<String, Integer> backward = new TreeMap<>(Collections.reverseOrder());
    backward.putAll(Map.of("a", 1, "b", 2));
    long[] words = encode(codec, new Counts(backward));
    assertThat(words).containsExactly(1, 2, 3, 0x6100000002L, 0x6200000002L, 2, 3, 1, 2);
    assertThat(((Counts) codec.read(new Words(words, 0, words.length))).byName().keySet())
        .containsExactly("a", "b");
    assertThat(encode(new Codecs().of(BigDecimal.class), new BigDecimal("-19.90")))
        .containsExactly(2L << 32 | 1, -1990);
    assertThat(encode(new Codecs().of(Instant.class), Instant.ofEpochSecond(5, 6)))
        .containsExactly(5, 6);
  }

  private static long[] encode(Codec codec, Object value) {
    Words words = new Words();
    codec.write(value, words);
    return Arrays.copyOf(words.array, words.size);
  }

  @Test
  void everyKindOfValueComesBackAsItWas() {
    Codec codec = new Codecs().of(Everything.class);
    for (int i = 0; i < 100; i++) {
      Everything value = everything();
      long[] words = encode(codec, value);
      Words in = new Words(words, 0, words.length);
      assertThat(codec.read(in)).usingRecursiveComparison().isEqualTo(value);
      assertThat(in.at).isEqualTo(words.length);
    }
  }

  @Test
  void aTypesDescriptionAloneReadsAndWritesTheSameWords() {
    Codec codec = new Codecs().of(Everything.class);
    var described = Shapes.parse(Shapes.describe(codec.type));
    for (int i = 0; i < 100; i++) {
      long[] words = encode(codec, everything());
      String json = Trees.toJson(Trees.read(described, new Words(words, 0, words.length)));
      Words again = new Words();
      Trees.fromJson("value", described, json, Semantics.LATEST, again);
      assertThat(Arrays.copyOf(again.array, again.size)).isEqualTo(words);
    }
  }

  @Test
  void textIsEncodedAsTheFormatSays() {
    Codec codec = new Codecs().of(String.class);
    String alphabet = "a?>@\0\u00bf\u00ff\u0100\u013f\ud83d\ude00";
    for (int i = 0; i < 5000; i++) {
      char[] chars = new char[random.nextInt(30)];
      int kinds = 1 + random.nextInt(alphabet.length());
      for (int at = 0; at < chars.length; at++) {
        chars[at] = random.nextInt(4) > 0 ? 'x' : alphabet.charAt(random.nextInt(kinds));
      }
      String text = new String(chars);
      boolean wide = text.chars().anyMatch(c -> c > 0xFF);
      long[] words = new long[(4 + chars.length * (wide ? 2 : 1) + 7) / 8];
      ByteBuffer bytes = ByteBuffer.allocate(8 * words.length).order(ByteOrder.LITTLE_ENDIAN);
      bytes.putInt(2 * chars.length + (wide ? 1 : 0));
      for (char c : chars) {
        bytes = wide ? bytes.putChar(c) : bytes.put((byte) c);
      }
      bytes.rewind().asLongBuffer().get(words);
      assertThat(encode(codec, text)).isEqualTo(words);
    }
  }

  @Test
  void allNansAreTheSameKey() {
    Codec codec = new Codecs().of(Double.class);
    assertThat(encode(codec, Double.longBitsToDouble(0xFFF8000000000001L)))
        .isEqualTo(encode(codec, Double.NaN));
  }

  private record Chain(long id, Chain next) {}

  private record Lookup(Flat flat, Map<Double, Long> counts) {}

  @Test
  void aClassThatIsNoValueIsRefusedByItsPlace() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Codecs().of(Chain.class))
        .withMessageContaining("Chain.next makes Chain contain itself");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Codecs().of(Lookup.class))
        .withMessageContaining("Lookup.counts is a Map, whose keys must be");
  }

  @Test
  void columnsOfAnyWidthAndPatternUnpackExactly() {
    for (int round = 0; round < 3000; round++) {
      long[] values = new long[1 + random.nextInt(200)];
      long value = random.nextLong() >> random.nextInt(64);
      for (int i = 0; i < values.length; i++) {
        long noise = random.nextLong() >>> round;
        value = round % 3 == 0 ? value + noise : value;
        values[i] = round % 5 == 0 && random.nextBoolean() ? 0 : value + noise;
      }
      ByteWriter out = new ByteWriter();
      new ColumnPacker().pack(values, 0, 1, values.length, out);
      ByteReader in =
          new ByteReader("test").load(Unpooled.wrappedBuffer(out.toArray()), 0, out.size());
      long[] back = new long[values.length];
      new ColumnPacker().unpack(in, back, 0, 1, back.length);
      assertThat(back).isEqualTo(values);
      assertThat(in.remaining()).isZero();
    }
  }
}
