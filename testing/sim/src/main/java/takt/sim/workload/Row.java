package takt.sim.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One output row, as a reader sees it.
 *
 * @param values each a Long, Double, Boolean, String or null; of a reject, only its origin
 */
public record Row(String output, List<? extends @Nullable Object> values) {
  public static final String REJECTS = "rejects";

  public static Row of(String output, Object... values) {
    return new Row(output, List.of(values));
  }

  public static Row reject(long batch, long partition, long offset) {
    return of(REJECTS, batch, partition, offset);
  }

  /** This row's term in its batch's digest, worked out apart from the runtime. */
  public long digest() {
    long hash = fnv(output);
    for (Object value : values) {
      hash = (hash ^ bits(value)) * 0x9E3779B97F4A7C15L;
      hash ^= hash >>> 32;
    }
    return hash;
  }

  @Override
  public String toString() {
    return output + values;
  }

  private static long bits(@Nullable Object value) {
    if (value instanceof Long number) {
      return number;
    } else if (value instanceof Double number) {
      return Double.doubleToLongBits(number);
    } else if (value instanceof Boolean flag) {
      return flag ? 1 : 0;
    }
    return value == null ? Long.MIN_VALUE : fnv((String) value);
  }

  private static long fnv(String text) {
    long hash = 0xcbf29ce484222325L;
    for (byte b : text.getBytes(UTF_8)) {
      hash = (hash ^ (b & 0xff)) * 0x100000001b3L;
    }
    return hash;
  }
}
