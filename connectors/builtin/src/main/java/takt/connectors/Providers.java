package takt.connectors;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Function;
import takt.api.connector.SinkProvider;
import takt.api.connector.SourceProvider;

/** Picks the connector for an address, or for its scheme alone. */
public final class Providers {
  /**
   * These have always been Takt's own. For any other, a jar's connector, which is a proxy, comes
   * first, since its job may be older than Takt's connector.
   */
  private static final List<String> FIRST_SCHEMES = List.of("files", "synthetic", "kafka");

  private Providers() {}

  /** Among Takt's own. */
  public static SourceProvider source(String address) {
    var own = ServiceLoader.load(SourceProvider.class, Providers.class.getClassLoader());
    return source(own.stream().map(ServiceLoader.Provider::get).toList(), address);
  }

  public static SourceProvider source(List<SourceProvider> all, String address) {
    return pick(all, SourceProvider::scheme, address, "a source's address starts with");
  }

  public static SinkProvider sink(List<SinkProvider> all, String address) {
    return pick(
        all,
        SinkProvider::scheme,
        address,
        "a sink is store or discard, or its address starts with");
  }

  public static String scheme(String address) {
    return address.split(":", 2)[0];
  }

  /** The message leaves out what follows the scheme, which may hold a password. */
  private static <P> P pick(
      List<P> all, Function<P, String> schemeOf, String address, String rule) {
    String scheme = scheme(address);
    List<P> found = all.stream().filter(each -> schemeOf.apply(each).equals(scheme)).toList();
    if (!found.isEmpty()) {
      return found.stream()
          .filter(each -> !FIRST_SCHEMES.contains(scheme) && Proxy.isProxyClass(each.getClass()))
          .findFirst()
          .orElse(found.get(0));
    }
    List<String> known = all.stream().map(each -> schemeOf.apply(each) + ":").sorted().toList();
    throw new IllegalArgumentException(
        "there is no connector for '%s'; %s one of %s"
            .formatted(scheme, rule, String.join(" ", known)));
  }
}
