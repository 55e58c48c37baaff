package takt.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Mangles bytes, and watches a decoder take them. {@code -Dfuzz.rounds=N} runs longer, and {@code
 * -Dfuzz.seed=N} differently.
 */
final class Fuzzer {
  interface Decoder {
    void decode(byte[] bytes) throws Exception;
  }

  static final int ROUNDS = Integer.getInteger("fuzz.rounds", 1000);

  /** Zigzag varints: -1, 2^20, 2^31 - 1, 2^31, 2^63 - 1, and one that never ends. */
  static final List<byte[]> NUMBERS =
      hex("01 80808001 feffffff0f 8080808010 feffffffffffffffff01 ffffffffffffffffffffff");

  /** Room for the traces of an exception and its causes. */
  static final long TRACE_BYTES = 128 << 10;

  /** One byte can stand for a whole small object. */
  private static final long BYTES_A_BYTE = 128;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  private final List<byte[]> hostile;
  private final long fixedBytes;
  private final List<Class<?>> damage;

  /**
   * @param hostile what is most likely to upset the format
   * @param fixedBytes the memory that a decoder may take for any input
   * @param damage the exceptions that it may throw
   */
  Fuzzer(List<byte[]> hostile, long fixedBytes, Class<?>... damage) {
    this.hostile = hostile;
    this.fixedBytes = fixedBytes;
    this.damage = List.of(damage);
  }

  static List<byte[]> hex(String words) {
    return List.of(words.split(" ")).stream().map(HexFormat.of()::parseHex).toList();
  }

  /** How many mangled forms of some good bytes a decoder refuses. */
  int refusals(byte[] whole, int rounds, Decoder decoder) {
    assertThat(decodes(whole, decoder)).isTrue();
    int refused = 0;
    for (int round = 0; round < rounds; round++) {
      refused += decodes(mangle(whole), decoder) ? 0 : 1;
    }
    return refused;
  }

  /** Fails at any exception but damage, and if too much memory was taken. */
  boolean decodes(byte[] bytes, Decoder decoder) {
    long takenBytes = Long.MAX_VALUE;
    long limitBytes = fixedBytes + BYTES_A_BYTE * bytes.length;
    boolean decoded = false;
    // A first call may also pay for loading classes.
    for (int call = 0; call < 2 && takenBytes > limitBytes; call++) {
      long before = THREADS.getCurrentThreadAllocatedBytes();
      try {
        decoder.decode(bytes);
        decoded = true;
      } catch (Exception | OutOfMemoryError | StackOverflowError e) {
        if (damage.stream().noneMatch(type -> type.isInstance(e))) {
          throw new AssertionError("no clear error for " + HexFormat.of().formatHex(bytes), e);
        }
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
  byte[] mangle(byte[] whole) {
    int start = random.nextInt(whole.length + 1);
    int end =
        random.nextInt(8) == 0 ? whole.length : Math.min(whole.length, start + random.nextInt(3));
    byte[] patch = new byte[random.nextInt(3)];
    random.nextBytes(patch);
    if (random.nextBoolean()) {
      patch = hostile.get(random.nextInt(hostile.size()));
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
