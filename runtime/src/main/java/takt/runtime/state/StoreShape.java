package takt.runtime.state;

import java.util.regex.Pattern;
import takt.api.StateSpec;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;

/**
 * All that a store's chunks depend on.
 *
 * @param key says how entries are found; no upgrade may change it
 * @param value the values' type, as {@link Shapes#describe} gives it
 */
public record StoreShape(String name, String key, String value, long expiryMs) {
  /** A type's name, and not a field's, which a colon follows. */
  private static final Pattern FLOATING = Pattern.compile("\"(float|double)\\??\"(?!:)");

  public static StoreShape keyed(StateSpec<?> spec, Type key, Type value) {
    return new StoreShape(
        spec.name(), Shapes.describe(key), Shapes.describe(value), spec.expiryMs());
  }

  public static StoreShape cache(String name, int slices, Type value) {
    return new StoreShape(name, slices + " slices", Shapes.describe(value), StateSpec.NEVER);
  }

  /** A key's description starts with its type as JSON, if it has one. */
  public boolean hasFloatingKey() {
    return FLOATING.matcher(key).find();
  }

  /** Throws {@link IllegalArgumentException} unless this store can load the older one's chunks. */
  public void checkReplaces(StoreShape older) {
    if (!key.equals(older.key)) {
      throw new IllegalArgumentException(
          "The key of state '%s' changed from %s to %s; keep it, or use a new state"
              .formatted(name, older.key, key));
    }
    // Expired keys are freed at no fixed time, so some would come back and others would not.
    if (expiryMs > older.expiryMs) {
      throw new IllegalArgumentException(
          "State '%s' expired after %d ms, and an upgrade may only shorten that"
              .formatted(name, older.expiryMs));
    }
    if (!value.equals(older.value)) {
      Shapes.checkGrowth("State " + name, Shapes.parse(older.value), Shapes.parse(value));
    }
  }
}
