package takt.platform.metastore;

import takt.platform.Endpoint;

/** A member uses {@value #COUNT} ports in a row, from the one that the cluster's settings name. */
public record MemberPorts(Endpoint clients) {
  public static final int COUNT = 4;

  Endpoint quorum() {
    return clients.withPort(clients.port() + 1);
  }

  Endpoint election() {
    return clients.withPort(clients.port() + 2);
  }

  /** Where the member answers an {@link Inquiry}. */
  Endpoint inquiries() {
    return clients.withPort(clients.port() + 3);
  }
}
