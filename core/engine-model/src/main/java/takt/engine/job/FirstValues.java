package takt.engine.job;

import java.util.Map;
import takt.runtime.ParameterFiles;

/**
 * The values that a submit gives a job's parameters, from its first batch on.
 *
 * @param json by the parameter's name
 * @param files likewise, for file parameters
 */
public record FirstValues(Map<String, String> json, Map<String, byte[]> files) {
  public static final FirstValues NONE = new FirstValues(Map.of(), Map.of());

  public FirstValues {
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      if (json.containsKey(file.getKey())) {
        throw new IllegalArgumentException(
            "the parameter '%s' is given both a value and a file".formatted(file.getKey()));
      }
      if (file.getValue().length > ParameterFiles.MAX_BYTES) {
        throw new IllegalArgumentException(
            "the file for the parameter '%s' has more than 64 MiB".formatted(file.getKey()));
      }
    }
  }

  public boolean isEmpty() {
    return json.isEmpty() && files.isEmpty();
  }

  long fileBytes() {
    return files.values().stream().mapToLong(file -> file.length).sum();
  }
}
