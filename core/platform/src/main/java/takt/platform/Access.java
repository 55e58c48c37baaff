package takt.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import takt.platform.ClusterSettings.Transport;

/**
 * All that it takes to find a cluster and be let in.
 *
 * @param folder the cluster's folder, if the user named the cluster by it
 */
public record Access(
    ClusterSettings settings, Secret secret, Optional<Tls> tls, Optional<Path> folder) {
  public static final String SECRET_FILE = "secret";

  /**
   * Finds a cluster by its folder, or by its metastore's {@code host:port,...}. A list needs {@code
   * TAKT_KEYS}, naming a copy of the cluster's folder, or without TLS {@code TAKT_SECRET}.
   */
  public static Access resolve(String cluster) {
    return resolve(cluster, System.getenv());
  }

  static Access resolve(String cluster, Map<String, String> environment) {
    if (Files.isDirectory(Path.of(cluster)) || !cluster.matches("[^/]+:[0-9]+(/.*)?")) {
      return open(Path.of(cluster));
    }
    String keys = environment.get("TAKT_KEYS");
    if (keys != null) {
      Access copy = open(Path.of(keys));
      return new Access(
          copy.settings.withMetastore(cluster), copy.secret, copy.tls, Optional.empty());
    }
    String secret = environment.get("TAKT_SECRET");
    if (secret == null) {
      throw new SetupException(
          "the cluster at "
              + cluster
              + " needs its secret: set TAKT_KEYS to a copy of the cluster's folder,"
              + " or TAKT_SECRET to the text of its 'secret' file");
    }
    return new Access(
        new ClusterSettings(cluster, ClusterSettings.DEFAULT_REPLICAS, Transport.LOOPBACK),
        new Secret(secret, "TAKT_SECRET"),
        Optional.empty(),
        Optional.empty());
  }

  public static boolean isCluster(Path folder) {
    return Files.exists(folder.resolve(ClusterSettings.FILE));
  }

  public static Access open(Path named) {
    Path folder = named.toAbsolutePath().normalize();
    if (!isCluster(folder)) {
      throw new SetupException(
          "no cluster in %s: it has no readable %s. Start one with: takt cluster up --dir %s"
                  .formatted(folder, ClusterSettings.FILE, named)
              + " --workers 2");
    }
    try {
      ClusterSettings settings = ClusterSettings.read(folder);
      Path secret = folder.resolve(SECRET_FILE);
      return new Access(
          settings,
          new Secret(PrivateFiles.read(secret), secret.toString()),
          settings.transport() == Transport.TLS ? Optional.of(new Tls(folder)) : Optional.empty(),
          Optional.of(folder));
    } catch (IOException e) {
      throw new SetupException("cannot read the cluster in " + folder + ": " + e, e);
    }
  }

  /**
   * Makes a new cluster's folder. Its settings are written last, so a crash leaves no cluster.
   *
   * @param hosts names for the certificate beside the metastore's, if the cluster uses TLS
   */
  public static Access create(Path folder, ClusterSettings settings, List<String> hosts) {
    if (isCluster(folder)) {
      throw new SetupException(
          folder + " already holds a cluster, whose secret would be lost; choose another folder");
    }
    try {
      PrivateFiles.createFolder(folder);
      if (settings.transport() == Transport.TLS) {
        Certificates.create(folder, settings.members(), hosts);
      }
      PrivateFiles.write(folder.resolve(SECRET_FILE), Secret.generate().token() + "\n");
      settings.write(folder);
    } catch (IOException e) {
      throw new SetupException("cannot make a cluster in " + folder + ": " + e, e);
    }
    return open(folder);
  }

  /** The metastore's {@code host:port} list. */
  public String metastore() {
    return settings.metastore();
  }

  public int replicas() {
    return settings.replicas();
  }

  /** Refuses an address on which this cluster's traffic would be exposed by accident. */
  public void requireSafeToListen(HostAndPort endpoint) {
    if (settings.transport() == Transport.LOOPBACK && !endpoint.isLoopback()) {
      throw new SetupException(
          "this cluster has no certificates, so it cannot listen on "
              + endpoint
              + "; make a cluster for several machines with: takt cluster init");
    }
  }
}
