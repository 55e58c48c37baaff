package takt.server.job;

import java.io.Closeable;
import java.io.IOException;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ServiceLoader;

/**
 * Registers a jar's JDBC drivers, and takes them off again. {@link DriverManager} looks for drivers
 * only once in a process, and would keep their jar for good. It lets only code of the same loader
 * remove one, so {@link JarClassLoader} defines a copy of this class, which uses only the JDK.
 */
public final class JarDrivers implements Closeable {
  /** A driver registers itself as its class is initialized. */
  public JarDrivers() {
    ServiceLoader.load(Driver.class, getClass().getClassLoader()).forEach(driver -> {});
  }

  @Override
  public void close() throws IOException {
    try {
      for (Driver driver : DriverManager.drivers().toList()) {
        if (getClass().getClassLoader().equals(driver.getClass().getClassLoader())) {
          DriverManager.deregisterDriver(driver);
        }
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }
}
