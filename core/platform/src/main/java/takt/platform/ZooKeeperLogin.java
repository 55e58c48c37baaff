package takt.platform;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.server.auth.DigestLoginModule;
import org.jspecify.annotations.Nullable;

/**
 * Gives ZooKeeper a password made from the secret, for its SASL challenge and response. ZooKeeper
 * asks only the JVM's one JAAS configuration, so this adds sections to whatever that was.
 */
public final class ZooKeeperLogin extends Configuration {
  public static final String USER = "takt";
  private static final Map<String, Map<String, String>> SECTIONS = new ConcurrentHashMap<>();

  private final Configuration previous;

  private ZooKeeperLogin(Configuration previous) {
    this.previous = previous;
  }

  /** The name of a section that serves both to prove the secret and to check it. */
  public static synchronized String section(Secret secret) {
    Configuration current = Configuration.getConfiguration();
    if (!(current instanceof ZooKeeperLogin)) {
      Configuration.setConfiguration(new ZooKeeperLogin(current));
    }
    String name = "Takt" + secret.password("zookeeper section").substring(0, 16);
    String password = password(secret);
    SECTIONS.put(name, Map.of("username", USER, "password", password, "user_" + USER, password));
    return name;
  }

  public static String password(Secret secret) {
    return secret.password("zookeeper");
  }

  @Override
  public AppConfigurationEntry @Nullable [] getAppConfigurationEntry(String name) {
    Map<String, String> options = SECTIONS.get(name);
    if (options == null) {
      return previous.getAppConfigurationEntry(name);
    }
    return new AppConfigurationEntry[] {
      new AppConfigurationEntry(
          DigestLoginModule.class.getName(), LoginModuleControlFlag.REQUIRED, options)
    };
  }
}
