package takt.commands.cluster;

import takt.server.node.Role;

/** A node of a {@link LocalCluster}. {@code port} is the first of those that its role needs. */
public record LocalNode(Role role, int index, int port) {
  /** Such as {@code worker-3}. It is also the name of the node's folder. */
  public String id() {
    return role + "-" + index;
  }
}
