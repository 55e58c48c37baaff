package takt.cli.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;
import takt.engine.job.FirstValues;
import takt.runtime.ParameterFiles;

/** The options that give a new job's parameters their values. */
final class ValueOptions {
  @Option(
      names = "--set",
      paramLabel = "PARAMETER=JSON",
      order = 4,
      description = "A parameter's value from the first batch on. PARAMETER=@FILE reads the JSON.")
  List<String> values = new ArrayList<>();

  @Option(
      names = "--set-file",
      paramLabel = "PARAMETER=FILE",
      order = 4,
      description = "Likewise for a file parameter, such as a model, of up to 64 MiB.")
  List<String> files = new ArrayList<>();

  FirstValues read() throws IOException {
    Map<String, String> json = byName("--set", values);
    for (Map.Entry<String, String> value : json.entrySet()) {
      if (value.getValue().startsWith("@")) {
        value.setValue(
            Files.readString(checked(Path.of(value.getValue().substring(1))))
                .replaceFirst("^\uFEFF", ""));
      }
    }
    Map<String, byte[]> contents = new TreeMap<>();
    for (Map.Entry<String, String> file : byName("--set-file", files).entrySet()) {
      contents.put(file.getKey(), Files.readAllBytes(checked(Path.of(file.getValue()))));
    }
    return new FirstValues(json, contents);
  }

  static Path checked(Path file) throws IOException {
    if (!Files.isRegularFile(file) || Files.size(file) > ParameterFiles.MAX_BYTES) {
      throw new IllegalArgumentException(file + " is not a file of up to 64 MiB");
    }
    return file;
  }

  private static Map<String, String> byName(String flag, List<String> given) {
    Map<String, String> all = new TreeMap<>();
    for (String text : given) {
      String[] parts = text.split("=", 2);
      if (parts.length < 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
        throw new IllegalArgumentException(flag + " takes a parameter's name, '=' and its value");
      }
      if (all.put(parts[0], parts[1]) != null) {
        throw new IllegalArgumentException("%s %s is given twice".formatted(flag, parts[0]));
      }
    }
    return all;
  }
}
