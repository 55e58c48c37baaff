package takt.runtime.state;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import takt.api.StateSpec;
import takt.runtime.Drops;
import takt.runtime.codec.KeyTypes;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;

/**
 * All that a store's chunks depend on.
 *
 * @param key says how entries are found, in words and types; an upgrade may only add constants to
 *     its enums
 * @param value the values' type, as {@link Shapes#describe} gives it
 */
public record StoreShape(String name, String key, String value, long expiryMs) {
  /** A type's name, and not a field's, which a colon follows. */
  private static final Pattern FLOATING = Pattern.compile("\"(float|double)\\??\"(?!:)");

  /** Begins the description of an enum. */
  private static final String ENUM = "{\"enum\":[";

  public static StoreShape keyed(StateSpec<?> spec, Type key, Type value) {
    return new StoreShape(
        spec.name(), Shapes.describe(key), Shapes.describe(value), spec.expiryMs());
  }

  public static StoreShape cache(String name, int slices, Type value) {
    return new StoreShape(name, slices + " slices", Shapes.describe(value), StateSpec.NEVER);
  }

  @JsonIgnore
  public boolean isCache() {
    return key.matches("[0-9]+ slices");
  }

  /** A key's description starts with its type as JSON, if it has one. */
  public boolean hasFloatingKey() {
    return FLOATING.matcher(key).find();
  }

  public boolean hasEnumKey() {
    return key.contains(ENUM);
  }

  /** The user's name for the state that this store is a part of. */
  public String owner() {
    return name.split("/", 2)[0];
  }

  /** The last batch whose writes have expired at this one. */
  long expiredAt(long batch, long intervalMs) {
    return batch - ((expiryMs - 1) / intervalMs + 1);
  }

  /**
   * Each of the key's types that would not give the older store's keys their words, with the one
   * that does.
   *
   * @throws IllegalArgumentException if more has changed than enums may
   */
  public Map<Type, Type> keptKeys(StoreShape older) {
    if (key.equals(older.key)) {
      return Map.of();
    }
    String[] stored = older.key.split(" ", -1);
    String[] own = key.split(" ", -1);
    if (stored.length != own.length) {
      throw keyChanged(older);
    }
    Map<Type, Type> kept = new LinkedHashMap<>();
    for (int i = 0; i < own.length; i++) {
      if (own[i].contains(ENUM) && stored[i].contains(ENUM)) {
        Type type = Shapes.parse(own[i]);
        Type fitting = fit(Shapes.parse(stored[i]), type);
        if (!fitting.equals(type)) {
          kept.put(type, fitting);
        }
      } else if (!own[i].equals(stored[i])) {
        throw keyChanged(older);
      }
    }
    return kept;
  }

  private Type fit(Type stored, Type own) {
    try {
      return KeyTypes.kept(stored, own);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "The key of state '%s' %s, or use a new state".formatted(name, e.getMessage()), e);
    }
  }

  private IllegalArgumentException keyChanged(StoreShape older) {
    return new IllegalArgumentException(
        "The key of state '%s' changed from %s to %s; keep it, or use a new state"
            .formatted(name, older.key, key));
  }

  /** Throws {@link IllegalArgumentException} unless this store can load the older one's chunks. */
  public void checkReplaces(StoreShape older, Drops drops) {
    if (!keptKeys(older).isEmpty()) {
      throw keyChanged(older);
    }
    if (!value.equals(older.value)) {
      Shapes.checkGrowth(owner(), Shapes.parse(older.value), Shapes.parse(value), drops);
    }
  }
}
