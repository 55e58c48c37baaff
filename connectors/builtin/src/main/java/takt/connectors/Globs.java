package takt.connectors;

import java.nio.file.FileSystems;
import java.nio.file.PathMatcher;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Reads the option {@code include} of a source of files. */
public final class Globs {
  /** Any number of folders. To the JDK that is at least one, unlike to a shell. */
  private static final Pattern ANY_FOLDERS = Pattern.compile("(?<=^|[/{,])\\*\\*/");

  /** Each doubles the patterns that are tried. */
  private static final int MOST_ANY_FOLDERS = 8;

  private Globs() {}

  public static PathMatcher matcher(String include) {
    try {
      return matcher(include, 0, 0);
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(
          "include is '" + include + "', which is not a pattern: " + e.getDescription(), e);
    }
  }

  /** Tries the glob with and without each "any folders" from this index on. */
  private static PathMatcher matcher(String glob, int from, int passed) {
    Matcher any = ANY_FOLDERS.matcher(glob);
    if (!any.find(from)) {
      return FileSystems.getDefault().getPathMatcher("glob:" + glob);
    } else if (passed == MOST_ANY_FOLDERS) {
      throw new PatternSyntaxException("it has over " + MOST_ANY_FOLDERS + " of **/", glob, from);
    }
    PathMatcher some = matcher(glob, any.end(), passed + 1);
    PathMatcher none =
        matcher(
            glob.substring(0, any.start()) + glob.substring(any.end()), any.start(), passed + 1);
    return path -> some.matches(path) || none.matches(path);
  }
}
