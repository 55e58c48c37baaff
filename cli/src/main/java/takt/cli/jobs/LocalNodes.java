package takt.cli.jobs;

import takt.client.ClusterStatus;
import takt.client.TaktClient;
import takt.platform.Access;

final class LocalNodes {
  private LocalNodes() {}

  static void requireRunning(Access access) {}

  static ClusterStatus status(TaktClient client) {
    return client.status();
  }
}
