package takt.platform.metastore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import org.apache.zookeeper.server.auth.SASLAuthenticationProvider;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import takt.platform.Access;
import takt.platform.HostAndPort;
import takt.platform.PrivateFiles;
import takt.platform.ZooKeeperLogin;

/** How Takt runs ZooKeeper's server. Much of this is global to the JVM, so a member has its own. */
final class ServerSettings {
  private ServerSettings() {}

  /** ZooKeeper numbers its servers from 1. */
  static QuorumPeerConfig apply(Access access, int index, HostAndPort listen, Path data)
      throws IOException, QuorumPeerConfig.ConfigException {
    PrivateFiles.createFolder(data.resolve(DataFolder.FILES));
    PrivateFiles.write(data.resolve("myid"), (index + 1) + "\n");
    Properties settings = new Properties();
    List<HostAndPort> members = access.settings().members();
    for (int i = 0; i < members.size(); i++) {
      MemberPorts ports = new MemberPorts(members.get(i));
      settings.put("server." + (i + 1), ports.quorum() + ":" + ports.election().port());
    }
    settings.put("dataDir", data.toString());
    settings.put("standaloneEnabled", "false");
    settings.put("admin.enableServer", "false");
    settings.put("4lw.commands.whitelist", "ruok");
    settings.put("quorumListenOnAllIPs", "" + listen.resolve().getAddress().isAnyLocalAddress());
    timeouts(settings);
    storage(settings);
    security(settings, access, listen);

    // Keys that ZooKeeper does not know here become system properties named zookeeper.KEY.
    System.setProperty("zookeeper.jmx.log4j.disable", "true");
    QuorumPeerConfig config = new QuorumPeerConfig();
    config.parseProperties(settings);
    return config;
  }

  private static void timeouts(Properties settings) {
    settings.put("tickTime", "200");
    settings.put("syncLimit", "10"); // A silent leader or follower is given up after 2 s.
    settings.put("initLimit", "50");
    settings.put("minSessionTimeout", "1000");
    settings.put("maxSessionTimeout", "30000");
    settings.put("cnxTimeout", "1000");
    settings.put("fastleader.minNotificationInterval", "100");
    settings.put("fastleader.maxNotificationInterval", "500"); // By default it grows to a minute.
    settings.put("tcpKeepAlive", "true");
    // Closing a TLS socket to a frozen peer would otherwise wait out its timeout once more.
    settings.put("learner.closeSocketAsync", "true");
    settings.put("leader.closeSocketAsync", "true");
    settings.put("electionPortBindRetry", "0");
    // Takt has no ephemeral nodes, so a session need not be a write of its own.
    settings.put("localSessionsEnabled", "true");
    settings.put("nio.numSelectorThreads", "1");
    settings.put("nio.numWorkerThreads", "0");
    settings.put("commitProcessor.numWorkerThreads", "0");
  }

  private static void storage(Properties settings) {
    settings.put("snapCount", "20000");
    settings.put("snapSizeLimitInKb", "32768");
    settings.put("preAllocSize", "4096");
    settings.put("commitLogCount", "200");
    // A lagging member gets a snapshot: a log may have a gap where this member got one itself.
    settings.put("snapshotSizeFactor", "-1");
  }

  private static void security(Properties settings, Access access, HostAndPort listen) {
    String section = ZooKeeperLogin.section(access.secret());
    settings.put("fips-mode", "false");
    settings.put("sasl.serverconfig", section);
    settings.put("authProvider.sasl", SASLAuthenticationProvider.class.getName());
    settings.put("enforce.auth.enabled", "true");
    settings.put("enforce.auth.schemes", "sasl");
    HostAndPort clients = new MemberPorts(listen).zooKeeper();
    settings.put("clientPortAddress", clients.host());
    settings.put("clientPort", "" + clients.port());
    if (access.tls().isPresent()) {
      settings.put("sslQuorum", "true");
      access.tls().get().zooKeeperProperties("zookeeper.ssl.quorum.").forEach(System::setProperty);
    }
  }
}
