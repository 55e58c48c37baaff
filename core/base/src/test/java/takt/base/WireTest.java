package takt.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireTest {
  record Everything(
      long big,
      int small,
      boolean flag,
      String text,
      byte[] bytes,
      int[] ints,
      long[] longs,
      BitSet bits,
      ByteBuf buffer,
      Roster.Standing standing,
      @Nullable Fence maybe,
      List<List<Fence>> nested,
      Map<String, Fence> named) {}

  record Numbers(long big, int small, String text, @Nullable Fence maybe) {}

  record Named(Map<String, Fence> named) {}

  record Bytes(byte[] bytes) {}

  record Small(int value) {}

  record Positive(int value) {
    Positive {
      if (value <= 0) {
        throw new IllegalArgumentException("not positive");
      }
    }
  }

  record Unsupported(double value) {}

  @Test
  void everyKindOfComponentComesBackAsItWas() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 500; i++) {
      Everything value = any(random, 20_000);
      Everything back = Wire.decode(Everything.class, Wire.encode(value));
      assertThat(back)
          .usingRecursiveComparison()
          .withEqualsForType(ByteBuf::equals, ByteBuf.class)
          .withEqualsForType(Arrays::equals, byte[].class)
          .isEqualTo(value);
      assertThat(value.buffer().refCnt()).as("only lent").isOne();
    }
  }

  @Test
  void theBytesAreFixed() {
    assertThat(HexFormat.of().formatHex(Wire.encode(new Numbers(-1, 64, "é", new Fence(1, 2)))))
        .isEqualTo("01" + "8001" + "04c3a9" + "020204");
    Numbers extremes = new Numbers(Long.MIN_VALUE, Integer.MAX_VALUE, "", null);
    assertThat(Wire.decode(Numbers.class, Wire.encode(extremes))).isEqualTo(extremes);
  }

  @Test
  void equalMapsGiveEqualBytes() {
    Map<String, Fence> one = new LinkedHashMap<>();
    Map<String, Fence> other = new LinkedHashMap<>();
    List.of("a", "b").forEach(key -> one.put(key, Fence.NONE));
    List.of("b", "a").forEach(key -> other.put(key, Fence.NONE));
    assertThat(Wire.encode(new Named(one))).isEqualTo(Wire.encode(new Named(other)));
  }

  @Test
  void bytesThatAreCutShortOrTooLongAreDamage() {
    byte[] whole = Wire.encode(any(new SplittableRandom(2), 50));
    for (int length = 0; length < whole.length + 3; length++) {
      byte[] other = Arrays.copyOf(whole, length);
      if (length != whole.length) {
        assertThatThrownBy(() -> Wire.decode(Everything.class, other))
            .isInstanceOf(DamagedException.class);
      }
    }
  }

  @Test
  void mangledBytesGiveAValueOrDamageAndNoOtherFailure() {
    SplittableRandom random = new SplittableRandom(3);
    int damaged = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = Wire.encode(any(random, 8));
      for (int hits = random.nextInt(1, 4); hits > 0; hits--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        assertThat(Wire.decode(Everything.class, bytes).standing()).isNotNull();
      } catch (DamagedException e) {
        damaged++;
      }
    }
    assertThat(damaged).isBetween(1, 19_999);
  }

  @Test
  void impossibleValuesAreDamage() {
    byte[] huge = Wire.encode(new Small(Integer.MAX_VALUE));
    assertThatThrownBy(() -> Wire.decode(Bytes.class, huge)).hasMessageContaining("a length of");
    assertThatThrownBy(() -> Wire.decode(Small.class, HexFormat.of().parseHex("8080808020")))
        .hasMessageContaining("32 bits");
    assertThatThrownBy(() -> Wire.decode(Positive.class, Wire.encode(new Small(0))))
        .isInstanceOf(DamagedException.class);
  }

  @Test
  void aTypeWithNoWireFormIsRefusedByName() {
    assertThatThrownBy(() -> Wire.encode(new Unsupported(1))).hasMessageContaining("double");
  }

  @Test
  void packingShrinksRegularRecordsAndNoticesDamage() {
    Bytes zeros = new Bytes(new byte[100_000]);
    byte[] packed = Wire.pack(zeros);
    assertThat(packed).hasSizeLessThan(1000);
    assertThat(Wire.unpack(Bytes.class, packed).bytes()).isEqualTo(zeros.bytes());
    packed[packed.length - 1] ^= 1;
    assertThatThrownBy(() -> Wire.unpack(Bytes.class, packed)).isInstanceOf(DamagedException.class);
    assertThatThrownBy(() -> Wire.unpack(Bytes.class, Wire.pack(new Bytes(new byte[17 << 20]))))
        .isInstanceOf(DamagedException.class);
  }

  private static Everything any(SplittableRandom random, int mostBytes) {
    byte[] bytes = new byte[random.nextInt(mostBytes)];
    random.nextBytes(bytes);
    Fence fence = new Fence(random.nextLong() >> random.nextInt(64), random.nextInt());
    return new Everything(
        random.nextLong() >> random.nextInt(64),
        random.nextInt() >> random.nextInt(32),
        random.nextBoolean(),
        "é\0🙂".repeat(random.nextInt(3)),
        bytes,
        random.ints(random.nextInt(4)).toArray(),
        random.longs(random.nextInt(4)).toArray(),
        BitSet.valueOf(new long[] {random.nextLong()}),
        Unpooled.copiedBuffer(new byte[1], bytes).skipBytes(1),
        Roster.Standing.values()[random.nextInt(4)],
        random.nextBoolean() ? fence : null,
        Stream.generate(() -> List.of(fence, Fence.NONE)).limit(random.nextInt(3)).toList(),
        random.nextBoolean() ? Map.of() : Map.of("b", fence, "a", Fence.NONE));
  }
}
