package takt.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** The stored form of a source: a record as a JSON object, with a {@code version} key first. */
public final class Pins {
  /** A method such as {@code isEmpty} is no component, and its key could not be read back. */
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE);

  private Pins() {}

  public static String write(int version, Record pin) throws IOException {
    ObjectNode object = JSON.createObjectNode().put("version", version);
    object.setAll(JSON.<ObjectNode>valueToTree(pin));
    return JSON.writeValueAsString(object);
  }

  public static int version(String pinned) throws IOException {
    return JSON.readTree(pinned).path("version").asInt();
  }

  /** Reads this version or an earlier one, whose missing keys are then zero, false or null. */
  public static <T extends Record> T read(String pinned, int version, Class<T> type)
      throws IOException {
    if (!(JSON.readTree(pinned) instanceof ObjectNode object)) {
      throw new IOException("a stored " + type.getSimpleName() + " is not a JSON object");
    }
    JsonNode found = object.remove("version");
    if (found == null || found.asInt() < 1 || found.asInt() > version) {
      throw new IOException(
          "the job's source is stored in version %s, and this Takt reads version %d: upgrade Takt"
              .formatted(found, version));
    }
    return JSON.treeToValue(object, type);
  }

  /** Sets one key of the object at a JSON pointer. The version and all else stay as they are. */
  public static String with(String pinned, String pointer, String key, Object value)
      throws IOException {
    JsonNode tree = JSON.readTree(pinned);
    ((ObjectNode) tree.at(pointer)).set(key, JSON.valueToTree(value));
    return JSON.writeValueAsString(tree);
  }

  /** Stands for a long text in {@link takt.api.connector.Source#identity}. */
  public static String fingerprint(String text) {
    CRC32C crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return "checksum " + HexFormat.of().toHexDigits((int) crc.getValue());
  }
}
