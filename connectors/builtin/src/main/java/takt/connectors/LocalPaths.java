package takt.connectors;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells paths from addresses of other storage, which would pass for oddly named local folders. */
public final class LocalPaths {
  /**
   * {@code s3://b/k}, {@code dbfs:/k}, {@code s3:b} or {@code user@host:k}; not {@code at-7:30}.
   */
  private static final Pattern REMOTE =
      Pattern.compile("\\s*([a-zA-Z][\\w+.-]*:[/\\\\]|[a-zA-Z]\\w*:(?!\\d)|[\\w.-]+@[\\w.-]+:)");

  private LocalPaths() {}

  public static boolean isOne(String text) {
    return !REMOTE.matcher(text).lookingAt();
  }

  /** The message shows only the start of an address, since the rest may hold a password. */
  public static Path of(String text) {
    Matcher remote = REMOTE.matcher(text);
    if (remote.lookingAt()) {
      throw new IllegalArgumentException(
          ("an address like '%s...' is not supported: give the path of a local or mounted file or"
                  + " folder, and start it with ./ if that is really its name")
              .formatted(remote.group(1).replaceFirst("[/\\\\]$", "")));
    }
    return Path.of(text);
  }
}
