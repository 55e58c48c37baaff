package takt.testsupport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Mangles bytes, and watches a decoder take them. {@code -Dfuzz.rounds=N} runs longer, and {@code
 * -Dfuzz.seed=N} differently.
 */
public final class Fuzzer {
  public interface Decoder {
    void decode(byte[] bytes) throws Exception;
  }

  public static final int ROUNDS = Integer.getInteger("fuzz.rounds", 1000);

  /** Zigzag varints: -1, 2^20, 2^31 - 1, 2^31, 2^63 - 1, and one that never ends. */
  public static final List<byte[]> NUMBERS =
      hex("01 80808001 feffffff0f 8080808010 feffffffffffffffff01 ffffffffffffffffffffff");

  /** Big-endian: -1, the highest and lowest int, 2^28, and the highest long. */
  public static final List<byte[]> WORDS =
      hex("ffffffff 7fffffff 80000000 10000000 7fffffffffffffff");

  /** What upsets readers of CSV and JSON. */
  public static final List<byte[]> TEXT =
      Stream.concat(
              hex("ffffff7f ffffffff 00000010 c0 eda080 efbbbf 00").stream(),
              Stream.of(
                      "\"",
                      "\\",
                      "\\u",
                      "\\ud800",
                      ",",
                      "\n",
                      "null",
                      "-",
                      ".",
                      ".0",
                      "e2",
                      "e999999999",
                      "e-999999999",
                      "9".repeat(19),
                      "0".repeat(2_000),
                      "[".repeat(2_000),
                      "{\"a\":".repeat(2_000))
                  .map(text -> text.getBytes(UTF_8)))
          .toList();

  /** Room for the traces of an exception and its causes. */
  public static final long TRACE_BYTES = 128 << 10;

  /** One byte can stand for a whole small object. */
  private static final long BYTES_A_BYTE = 128;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  public final SplittableRandom random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
  private final List<byte[]> hostile;
  private final long fixedBytes;
  private final List<Class<?>> damage;

  /**
   * @param hostile what is most likely to upset the format
   * @param fixedBytes the memory that a decoder may take for any input
   * @param damage the exceptions that it may throw
   */
  public Fuzzer(List<byte[]> hostile, long fixedBytes, Class<?>... damage) {
    this.hostile = hostile;
    this.fixedBytes = fixedBytes;
    this.damage = List.of(damage);
  }

  private static List<byte[]> hex(String words) {
    return List.of(words.split(" ")).stream().map(HexFormat.of()::parseHex).toList();
  }

  /** How many mangled forms of some good bytes a decoder refuses. */
  public int refusals(byte[] whole, int rounds, Decoder decoder) {
    if (!decodes(whole, decoder)) {
      throw new AssertionError("the good bytes are refused");
    }
    int refused = 0;
    for (int round = 0; round < rounds; round++) {
      refused += decodes(mangle(whole), decoder) ? 0 : 1;
    }
    return refused;
  }

  /** Fails at any exception but damage, and if too much memory was taken. */
  public boolean decodes(byte[] bytes, Decoder decoder) {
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
    if (takenBytes > limitBytes) {
      throw new AssertionError(
          takenBytes + " bytes of memory for " + HexFormat.of().formatHex(bytes));
    }
    return decoded;
  }

  /** Replaces a range, which may be empty or reach to the end, once or more. */
  public byte[] mangle(byte[] whole) {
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
