package takt.platform.metastore;

import takt.platform.HostAndPort;

/**
 * A member uses {@value #COUNT} ports in a row.
 *
 * @param service the one that the cluster's settings name, for nodes, clients and inquiries
 */
public record MemberPorts(HostAndPort service) {
  public static final int COUNT = 4;

  HostAndPort quorum() {
    return service.withPort(service.port() + 1);
  }

  HostAndPort election() {
    return service.withPort(service.port() + 2);
  }

  /** ZooKeeper's port for clients. Only the member itself uses it, so it is always on loopback. */
  HostAndPort zooKeeper() {
    int port = service.port() + 3;
    return service.isLoopback() ? service.withPort(port) : HostAndPort.loopback(port);
  }
}
