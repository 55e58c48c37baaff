package takt.server.job;

import static takt.connectors.Providers.scheme;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import takt.connectors.LocalPaths;
import takt.engine.job.Endpoint;
import takt.server.source.SeedProvider;

/** What can be said of a source's or a sink's address without asking its connector. */
public final class Addresses {
  /** The schemes whose addresses are {@code scheme:PATH?options}. */
  private static final List<String> PATH_SCHEMES = List.of("files", "synthetic");

  private static final Pattern CONFIG_FILE =
      Pattern.compile("(?:(?<=[?&]config=)|(?<=[?&]cuts_config=))[^&]+");

  private Addresses() {}

  /** Resolves a relative path in the address, since the cluster has another working directory. */
  public static String absolute(String address, Path workingDirectory) {
    String scheme = scheme(address);
    if (address.startsWith(SeedProvider.SPENT)) {
      return SeedProvider.SPENT
          + absolute(address.substring(SeedProvider.SPENT.length()), workingDirectory);
    }
    if (scheme.equals("kafka")) {
      return CONFIG_FILE
          .matcher(address)
          .replaceAll(
              file ->
                  Matcher.quoteReplacement(
                      workingDirectory.resolve(LocalPaths.of(file.group())).toString()));
    }
    int start = scheme.length() + 1;
    int question = address.lastIndexOf('?');
    int end = question < 0 ? address.length() : question;
    if (start >= end || isInline(address) || !hasPath(scheme, address.substring(start, end))) {
      return address;
    }
    String path = workingDirectory.resolve(LocalPaths.of(address.substring(start, end))).toString();
    // The options start at the last question mark, which must not be the folder's own.
    String options = question < 0 && path.contains("?") ? "?" : address.substring(end);
    return scheme + ":" + path + options;
  }

  static Endpoint.Member member(String name, String address, String pinned) {
    return new Endpoint.Member(name, scheme(address), label(address), pinned);
  }

  /** Says which of several sources or sinks a connector has refused. */
  static IllegalArgumentException naming(String kind, String name, IllegalArgumentException e) {
    return name.isEmpty()
        ? e
        : new IllegalArgumentException("%s '%s': %s".formatted(kind, name, e.getMessage()), e);
  }

  private static boolean hasPath(String scheme, String target) {
    return PATH_SCHEMES.contains(scheme) || (scheme.equals("parquet") && LocalPaths.isOne(target));
  }

  private static boolean isInline(String address) {
    return address.startsWith("synthetic:{");
  }

  /** The address without the parts that may hold a password. */
  static String label(String address) {
    if (isInline(address)) {
      return scheme(address) + ":{...}";
    }
    if (PATH_SCHEMES.contains(scheme(address))) {
      return address;
    }
    String place = address.split("[?;#]", 2)[0];
    int at = address.lastIndexOf('@');
    if (at >= place.length()) {
      return scheme(address) + ":"; // There is no telling where a password ends.
    }
    return at < 0 ? place : scheme(address) + "://" + place.substring(at + 1);
  }
}
