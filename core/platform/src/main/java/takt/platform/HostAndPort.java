package takt.platform;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host and a port, written {@code host:port}, or {@code [::1]:port}. */
public record HostAndPort(String host, int port) {
  public static final String LOOPBACK = "127.0.0.1";

  private static final Pattern FORM =
      Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([\\w.-]+)):([0-9]{1,5})");

  public HostAndPort {
    if (port < 0 || port > 65_535) {
      throw new SetupException("port " + port + " of " + host + " is not between 0 and 65535");
    }
  }

  public static HostAndPort loopback(int port) {
    return new HostAndPort(LOOPBACK, port);
  }

  public static HostAndPort parse(String text) {
    Matcher parts = FORM.matcher(text.strip());
    if (!parts.matches()) {
      throw new SetupException("'" + text + "' is not an address; write it as host:port");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return new HostAndPort(host, Integer.parseInt(parts.group(3)));
  }

  public static List<HostAndPort> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(HostAndPort::parse).toList();
  }

  public HostAndPort withPort(int other) {
    return new HostAndPort(host, other);
  }

  /** Looks the host up, which may block. The result is unresolved if the name is unknown. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  public boolean isLoopback() {
    InetSocketAddress address = resolve();
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
