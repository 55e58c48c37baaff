package takt.runtime.state;

import java.util.regex.Pattern;
import takt.api.StateSpec;
import takt.runtime.Drops;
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

  /** The user's name for the state that this store is a part of. */
  public String owner() {
    return name.split("/", 2)[0];
  }

  /** The last batch whose writes have expired at this one. */
  long expiredAt(long batch, long intervalMs) {
    return batch - ((expiryMs - 1) / intervalMs + 1);
  }

  /** Throws {@link IllegalArgumentException} unless this store can load the older one's chunks. */
  public void checkReplaces(StoreShape older, Drops drops) {
    if (!key.equals(older.key)) {
      throw new IllegalArgumentException(
          "The key of state '%s' changed from %s to %s; keep it, or use a new state"
              .formatted(name, older.key, key));
    }
    if (!value.equals(older.value)) {
      Shapes.checkGrowth(owner(), Shapes.parse(older.value), Shapes.parse(value), drops);
    }
  }
}
