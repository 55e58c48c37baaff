package takt.parquet.read;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.List;
import java.util.SortedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.connectors.Globs;
import takt.parquet.place.Place;

/** Chooses a place's input files. What might hold rows is either listed or refused by name. */
final class Listing {
  /** The list is stored with the job, in one metastore entry. */
  static final int MAX_FILES = 4096;

  /** What writers leave beside the data, or have not finished. */
  private static final Pattern LEFTOVER =
      Pattern.compile(
          "(?is)(.*/)?(\\.[^/]*|_(takt|temporary|success|(common_)?metadata|(started|committed)_\\w+)"
              + "|readme(\\.\\w+)?)(/.*)?|.*(\\.(crc|tmp|inprogress)|_\\$folder\\$)");

  /** Only the table's log knows which of its files count. */
  private static final Pattern OF_TABLE =
      Pattern.compile(
          "(?s)(.*/)?((_delta_log|_spark_metadata|\\.hoodie)/.*|metadata/.*\\.metadata\\.json)");

  private static final Pattern UNDERSCORED = Pattern.compile("(?s)(.*/)?_.*");
  private static final Pattern KEY_IN_PATH = Pattern.compile("(?<=^|/)([^/=]+)=[^/]*/");

  private Listing() {}

  /**
   * The sizes of the input files, by their names.
   *
   * @param include a glob that a name must match, or null for all at any depth
   */
  static SortedMap<String, Long> of(Place place, @Nullable String include) throws IOException {
    SortedMap<String, Long> files = place.list("");
    refuse(
        files,
        OF_TABLE,
        "%s has %s, and so is a table whose log says which files count. Takt cannot read that; copy its rows to plain Parquet files",
        place);
    files.keySet().removeIf(LEFTOVER.asMatchPredicate());
    if (include == null) {
      refuse(
          files,
          UNDERSCORED,
          "%s has %s, which an underscore may be meant to hide; choose the files with ?include=",
          place);
    } else {
      PathMatcher wanted = Globs.matcher(include);
      files.keySet().removeIf(name -> !wanted.matches(Path.of(name)));
    }
    if (files.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no input file in %s%s; hidden and temporary files do not count"
              .formatted(place, include == null ? "" : " that the option include matches"));
    }
    if (files.size() > MAX_FILES) {
      throw new IllegalArgumentException(
          "%s has more than %d input files; choose some with ?include=, or join them into fewer"
              .formatted(place, MAX_FILES));
    }
    return files;
  }

  private static void refuse(
      SortedMap<String, Long> files, Pattern names, String sentence, Place place) {
    for (String name : files.keySet()) {
      if (names.matcher(name).matches()) {
        throw new IllegalArgumentException(sentence.formatted(place, name));
      }
    }
  }

  /** The columns that folders such as {@code day=7} stand for. */
  static List<String> keysInPath(String name) {
    return KEY_IN_PATH.matcher(name).results().map(found -> found.group(1)).toList();
  }
}
