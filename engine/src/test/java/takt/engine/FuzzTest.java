package takt.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import takt.base.DamagedException;
import takt.base.StoredFormat;
import takt.base.Wire;
import takt.engine.commit.Progress;
import takt.engine.commit.Receipt;
import takt.engine.plan.Control;
import takt.engine.plan.Heartbeat;
import takt.engine.plan.Layout;
import takt.engine.plan.Start;
import takt.engine.shuffle.Frame;

/**
 * Mangles the engine's stored records and messages. {@code -Dfuzz.rounds=N} runs longer, and {@code
 * -Dfuzz.seed=N} differently.
 */
@Timeout(120)
class FuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 1000);
  private static final int SAMPLES = 10;
  private static final long SEED = Long.getLong("fuzz.seed", 1);

  /** Room for the traces of an exception and its causes. */
  private static final long FIXED_BYTES = 128 << 10;

  /** One byte can stand for a whole small object. */
  private static final long BYTES_A_BYTE = 128;

  /** Zigzag varints: -1, 2^20, 2^31 - 1, 2^31, 2^63 - 1, and one that never ends. */
  private static final List<String> HOSTILE_NUMBERS =
      List.of(
          "01",
          "80808001",
          "feffffff0f",
          "8080808010",
          "feffffffffffffffff01",
          "ffffffffffffffffffffff");

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final SplittableRandom random = new SplittableRandom(SEED);

  static List<StoredFormat<?>> formats() {
    return Samples.FORMATS;
  }

  static Stream<Class<?>> records() {
    return Stream.<Stream<? extends Class<?>>>of(
            Samples.FORMATS.stream().map(StoredFormat::type),
            Stream.of(
                Frame.class,
                Frame.Ask.class,
                Start.class,
                Receipt.class,
                Progress.class,
                Heartbeat.class,
                Layout.class),
            Stream.of(Control.class.getClasses()).filter(Class::isRecord))
        .flatMap(types -> types);
  }

  @ParameterizedTest
  @MethodSource("formats")
  <M extends Record> void anyDamageToAStoredRecordIsNoticed(StoredFormat<M> format) {
    byte[] whole = format.encode(Samples.of(format.type(), random));
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bytes = mangle(whole);
      assertThat(decodes(bytes, format::decode))
          .as(() -> HexFormat.of().formatHex(bytes))
          .isEqualTo(Arrays.equals(bytes, whole));
    }
  }

  /** What lies behind a checksum, or in a message, which has none. */
  @ParameterizedTest
  @MethodSource("records")
  <M extends Record> void mangledFieldsGiveAValueOrDamageInBoundedMemory(Class<M> type) {
    int refused = 0;
    for (int sample = 0; sample < SAMPLES; sample++) {
      byte[] whole = Wire.encode(Samples.of(type, random));
      assertThat(Wire.encode(Wire.decode(type, whole))).isEqualTo(whole);
      for (int round = 0; round < ROUNDS / SAMPLES; round++) {
        refused += decodes(mangle(whole), bytes -> Wire.decode(type, bytes)) ? 0 : 1;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aPackedRecordThatSwellsIsRefused() {
    byte[] packed = Wire.pack(new Control.RosterIs(1, 1, new byte[20 << 20]));
    assertThatThrownBy(() -> Wire.unpack(Control.RosterIs.class, packed))
        .isInstanceOf(DamagedException.class);
  }

  /** Fails at any exception but damage, and if too much memory was taken. */
  private static boolean decodes(byte[] bytes, Consumer<byte[]> decoder) {
    long takenBytes = Long.MAX_VALUE;
    long limitBytes = FIXED_BYTES + BYTES_A_BYTE * bytes.length;
    boolean decoded = false;
    // A first call may also pay for loading classes.
    for (int call = 0; call < 2 && takenBytes > limitBytes; call++) {
      long before = THREADS.getCurrentThreadAllocatedBytes();
      try {
        decoder.accept(bytes);
        decoded = true;
      } catch (DamagedException e) {
        decoded = false;
      }
      takenBytes = THREADS.getCurrentThreadAllocatedBytes() - before;
    }
    assertThat(takenBytes)
        .as(() -> "memory for " + HexFormat.of().formatHex(bytes))
        .isLessThanOrEqualTo(limitBytes);
    return decoded;
  }

  /** Replaces a stretch, which may be empty or reach to the end, once or more. */
  private byte[] mangle(byte[] whole) {
    int start = random.nextInt(whole.length + 1);
    int end =
        random.nextInt(8) == 0 ? whole.length : Math.min(whole.length, start + random.nextInt(3));
    byte[] patch = new byte[random.nextInt(3)];
    random.nextBytes(patch);
    if (random.nextBoolean()) {
      patch = HexFormat.of().parseHex(HOSTILE_NUMBERS.get(random.nextInt(HOSTILE_NUMBERS.size())));
    }
    byte[] mangled =
        ByteBuffer.allocate(whole.length - (end - start) + patch.length)
            .put(whole, 0, start)
            .put(patch)
            .put(whole, end, whole.length - end)
            .array();
    return random.nextInt(4) == 0 ? mangle(mangled) : mangled;
  }
}
