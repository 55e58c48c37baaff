package takt.connectors.files;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import takt.connectors.Globs;

/** Chooses a folder's input files. What might hold input is either listed or refused by name. */
final class Listing extends SimpleFileVisitor<Path> {
  /** The list is stored with the job, in one metastore entry. */
  static final int MAX_FILES = 4096;

  private static final int MAX_NAMES_SHOWN = 5;

  /** What writers, editors and downloads leave beside the data. */
  private static final Pattern LEFTOVER =
      Pattern.compile(
          "(?is)(\\.|~\\$).*|#.*#|.*(~|\\.(tmp|temp|part|partial|crdownload|inprogress|bak|swp|lock"
              + "|_COPYING_))|thumbs\\.db|desktop\\.ini"
              + "|_+(success|failure|te?mp|temporary|logs|manifest|(common_|spark_)?metadata|delta_log"
              + "|macosx|(started|committed)(_(vacuum)?\\d+)?|(manifest|metadata)\\.json|tmp\\..*)");

  /** In a path or a glob, a name that starts with an underscore. Hadoop's tools hide those. */
  private static final Pattern UNDERSCORED = Pattern.compile("(^|/)_");

  private static final Pattern NOTE =
      Pattern.compile(
          "(?is)(readme|licen[cs]e|notice|notes?|(md5|sha\\d+)sums)(\\.(txt|md|rst))?"
              + "|.*\\.(crc|md5|sha\\d+)");

  /** Mostly notes too, but not where a pattern asks for the name. Capitals may be Maryland's MD. */
  private static final Pattern MARKUP = Pattern.compile("(?s).*\\.(md|rst)");

  private final Path folder;
  private final @Nullable PathMatcher include;
  private final boolean descends;
  private final boolean anyExtension;
  private final boolean asksByName;
  private final boolean asksForUnderscores;
  private final SortedSet<String> perhapsHidden = new TreeSet<>();
  private final SortedSet<String> names = new TreeSet<>();
  private final SortedSet<String> unknown = new TreeSet<>();
  private final SortedSet<String> nested = new TreeSet<>();

  private Listing(Path folder, @Nullable String include, boolean anyExtension) {
    this.folder = folder;
    this.anyExtension = anyExtension;
    this.asksByName = anyExtension && include != null && !include.matches("(.*/)?[*.]*");
    this.asksForUnderscores =
        include != null && UNDERSCORED.matcher(include.replaceAll("[{,]", "/")).find();
    this.descends = include == null || include.contains("/") || include.contains("**");
    this.include = include == null ? null : Globs.matcher(include);
  }

  /**
   * The input files' paths within the folder, in string order.
   *
   * @param include a glob that such a path must match, or null for all files but no subfolder
   * @param anyExtension whether the address says how to read a file whose name does not
   */
  static List<String> of(Path folder, @Nullable String include, boolean anyExtension)
      throws IOException {
    Listing found = new Listing(folder, include, anyExtension);
    Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, found);
    found.check();
    return List.copyOf(found.names);
  }

  static IllegalArgumentException unreadable(Path folder, String names) {
    return new IllegalArgumentException(
        ("cannot tell how to read %s in %s. Takt reads .csv, .tsv, .jsonl, .ndjson and .json files,"
                + " also as .gz. Unpack or convert others, read text of another name with"
                + " ?format=csv or ?format=json, or choose files with ?include=*.csv")
            .formatted(names, folder));
  }

  @Override
  public FileVisitResult preVisitDirectory(Path entry, BasicFileAttributes attributes) {
    return entry.equals(folder) || (descends && !matches(LEFTOVER, entry))
        ? FileVisitResult.CONTINUE
        : FileVisitResult.SKIP_SUBTREE;
  }

  @Override
  public FileVisitResult visitFileFailed(Path entry, IOException e) {
    boolean leftOut = !descends && !isIncluded(entry);
    if (entry.equals(folder) || !(leftOut || matches(LEFTOVER, entry))) {
      throw new IllegalArgumentException("the cluster cannot list " + entry + " (" + e + ")", e);
    }
    return FileVisitResult.CONTINUE;
  }

  @Override
  public FileVisitResult visitFile(Path entry, BasicFileAttributes attributes) {
    if (matches(LEFTOVER, entry)
        || matches(NOTE, entry)
        || (!asksByName && matches(MARKUP, entry))
        || !isIncluded(entry)) {
      return FileVisitResult.CONTINUE;
    }
    Path relative = folder.relativize(entry);
    boolean known = anyExtension || FileLayout.usualFor(relative.toString()) != null;
    if (!asksForUnderscores && UNDERSCORED.matcher(relative.toString()).find()) {
      if (attributes.size() > 0) {
        perhapsHidden.add(relative.toString());
      }
    } else if (known || attributes.size() > 0) {
      boolean unasked = include == null && relative.getNameCount() > 1;
      (unasked ? nested : known ? names : unknown).add(relative.toString());
    }
    return names.size() > MAX_FILES
            || unknown.size() + nested.size() + perhapsHidden.size() > MAX_FILES
        ? FileVisitResult.TERMINATE
        : FileVisitResult.CONTINUE;
  }

  private boolean isIncluded(Path entry) {
    return include == null || include.matches(folder.relativize(entry));
  }

  private static boolean matches(Pattern names, Path entry) {
    return names.matcher(String.valueOf(entry.getFileName())).matches();
  }

  private void check() throws IOException {
    if (names.size() > MAX_FILES) {
      throw new IllegalArgumentException(
          folder + " has more than " + MAX_FILES + " input files: join them into fewer");
    }
    if (!unknown.isEmpty()) {
      throw unreadable(folder, shown(unknown));
    }
    if (!nested.isEmpty()) {
      throw new IllegalArgumentException(
          "%s has files in subfolders: %s. Add ?include=** to read them, or ?include=* to leave them out"
              .formatted(folder, shown(nested)));
    }
    if (!perhapsHidden.isEmpty()) {
      throw new IllegalArgumentException(
          ("%s has %s, which an underscore may be meant to hide. Name it in the pattern to read"
                  + " them, as in ?include={_*,*}.csv, or leave them out, as in ?include=[!_]*.csv")
              .formatted(folder, shown(perhapsHidden)));
    }
    if (names.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no input file in %s%s; hidden and temporary files do not count"
              .formatted(folder, include == null ? "" : " that the option include matches"));
    }
    Map<Path, String> byTarget = new HashMap<>();
    for (String name : names) {
      Path file = folder.resolve(name);
      String same = Files.exists(file) ? byTarget.putIfAbsent(file.toRealPath(), name) : null;
      if (same != null) {
        throw new IllegalArgumentException(
            "%s has %s and %s, which a link makes the same file: remove the link, or choose files with ?include="
                .formatted(folder, same, name));
      }
      if (FileLayout.isGzip(name) && names.contains(FileLayout.withoutGzip(name))) {
        throw new IllegalArgumentException(
            "%s has both %s and %s, which may hold the same records: remove or rename one"
                .formatted(folder, FileLayout.withoutGzip(name), name));
      }
    }
  }

  private static String shown(SortedSet<String> names) {
    List<String> first = new ArrayList<>(names).subList(0, Math.min(MAX_NAMES_SHOWN, names.size()));
    return String.join(", ", first) + (names.size() > first.size() ? " and more" : "");
  }
}
