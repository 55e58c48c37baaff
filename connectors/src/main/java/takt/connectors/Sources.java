package takt.connectors;

import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import takt.api.connector.SourceProvider;

/** Finds the provider of a source address. */
public final class Sources {
  private Sources() {}

  /** The provider, among those that the class loader sees, whose scheme the address starts with. */
  public static SourceProvider providerOf(String address, ClassLoader loader) {
    List<String> known = new ArrayList<>();
    for (SourceProvider provider : ServiceLoader.load(SourceProvider.class, loader)) {
      if (address.startsWith(provider.scheme() + ":")) {
        return provider;
      }
      known.add(provider.scheme() + ":");
    }
    known.sort(null);
    // What follows the scheme may hold a password.
    throw new IllegalArgumentException(
        "unknown kind of source '"
            + address.split(":", 2)[0]
            + "': an address starts with one of "
            + String.join(" ", known));
  }
}
