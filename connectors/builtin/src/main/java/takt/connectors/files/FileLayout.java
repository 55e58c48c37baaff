package takt.connectors.files;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** How a file's text is split into records and values. The constants' names are stored. */
public enum FileLayout {
  JSON_LINES('\n'),
  COMMAS(','),
  SEMICOLONS(';'),
  TABS('\t'),
  BARS('|');

  static final String GZIP = ".gz";

  private final char delimiter;

  FileLayout(char delimiter) {
    this.delimiter = delimiter;
  }

  char delimiter() {
    return delimiter;
  }

  boolean isCsv() {
    return this != JSON_LINES;
  }

  public static FileLayout separatedBy(char delimiter) {
    return Arrays.stream(values())
        .filter(each -> each.delimiter == delimiter)
        .findFirst()
        .orElseThrow();
  }

  static boolean isGzip(String name) {
    return name.toLowerCase(Locale.ROOT).endsWith(GZIP);
  }

  static String withoutGzip(String name) {
    return isGzip(name) ? name.substring(0, name.length() - GZIP.length()) : name;
  }

  /** The layout that is usual for a file of this name, or null if the name does not say. */
  public static @Nullable FileLayout usualFor(String name) {
    String plain = withoutGzip(name).toLowerCase(Locale.ROOT);
    return switch (plain.substring(Math.max(0, plain.lastIndexOf('.')))) {
      case ".csv" -> COMMAS;
      case ".tsv", ".tab" -> TABS;
      case ".psv" -> BARS;
      case ".jsonl", ".ndjson", ".json" -> JSON_LINES;
      default -> null;
    };
  }
}
