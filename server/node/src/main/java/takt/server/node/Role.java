package takt.server.node;

import java.util.Locale;
import takt.platform.metastore.MemberPorts;

/** What a node does. */
public enum Role {
  METASTORE(MemberPorts.COUNT),
  /** Its second port is the HTTP API's. */
  COORDINATOR(2),
  WORKER(1),
  KAFKA(3);

  private final int ports;

  Role(int ports) {
    this.ports = ports;
  }

  /** How many ports in a row such a node listens on. */
  public int ports() {
    return ports;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
