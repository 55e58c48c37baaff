package takt.connectors.synthetic;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** One object of a profile. It notes which keys are asked for, so that it can refuse the others. */
final class ProfileKeys {
  private final JsonNode object;
  private final String place;
  private final Set<String> known = new TreeSet<>();

  ProfileKeys(JsonNode object, String place) {
    this.object = object;
    this.place = place;
    if (!object.isObject()) {
      throw error("must be a JSON object");
    }
  }

  double number(String key, double fallback, long min, long max) {
    JsonNode value = get(key);
    if (value.isMissingNode()) {
      return fallback;
    }
    if (!within(value, min, max)) {
      throw wrong(key, "a number from " + min + " to " + max);
    }
    return Double.parseDouble(value.asText());
  }

  long whole(String key, long fallback, long min, long max) {
    JsonNode value = get(key);
    if (value.isMissingNode()) {
      return fallback;
    }
    if (!within(value, min, max) || value.decimalValue().stripTrailingZeros().scale() > 0) {
      throw wrong(key, "a whole number from " + min + " to " + max);
    }
    return value.decimalValue().longValueExact();
  }

  boolean flag(String key) {
    JsonNode value = get(key);
    if (!value.isMissingNode() && !value.isBoolean()) {
      throw wrong(key, "true or false");
    }
    return value.asBoolean();
  }

  Iterable<JsonNode> list(String key) {
    JsonNode value = get(key);
    if (!value.isMissingNode() && (!value.isArray() || value.isEmpty())) {
      throw wrong(key, "a list of at least one object");
    }
    return value;
  }

  /** Refuses unknown keys, and then missing ones: a misspelt key is both. */
  void finish(String... required) {
    for (Map.Entry<String, JsonNode> entry : object.properties()) {
      if (!known.contains(entry.getKey())) {
        throw error("'" + entry.getKey() + "' is not one of its keys: " + String.join(", ", known));
      }
    }
    for (String key : required) {
      if (!object.has(key)) {
        throw error("the key " + key + " is required");
      }
    }
  }

  IllegalArgumentException error(String complaint) {
    return new IllegalArgumentException(place + ": " + complaint);
  }

  private JsonNode get(String key) {
    known.add(key);
    return object.path(key);
  }

  private static boolean within(JsonNode value, long min, long max) {
    return value.isNumber()
        && value.decimalValue().compareTo(BigDecimal.valueOf(min)) >= 0
        && value.decimalValue().compareTo(BigDecimal.valueOf(max)) <= 0;
  }

  private IllegalArgumentException wrong(String key, String wanted) {
    return error(key + " is " + object.get(key) + ", but must be " + wanted);
  }
}
