package takt.connectors;

import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Function;
import takt.api.connector.SinkProvider;
import takt.api.connector.SourceProvider;

/** Picks the connector for an address, or for its scheme alone. */
public final class Providers {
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
    for (P provider : all) {
      if (schemeOf.apply(provider).equals(scheme)) {
        return provider;
      }
    }
    List<String> known = all.stream().map(each -> schemeOf.apply(each) + ":").sorted().toList();
    throw new IllegalArgumentException(
        "there is no connector for '%s'; %s one of %s"
            .formatted(scheme, rule, String.join(" ", known)));
  }
}
