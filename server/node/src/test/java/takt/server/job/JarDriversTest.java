package takt.server.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import takt.api.connector.Semantics;

class JarDriversTest {
  private static final String DRIVER =
      """
      import java.sql.*;
      public class Own implements Driver {
        static {
          try { DriverManager.registerDriver(new Own()); } catch (SQLException e) { throw new Error(e); }
        }
        public Connection connect(String url, java.util.Properties info) { return null; }
        public boolean acceptsURL(String url) { return true; }
        public DriverPropertyInfo[] getPropertyInfo(String url, java.util.Properties info) { return null; }
        public int getMajorVersion() { return 1; }
        public int getMinorVersion() { return 0; }
        public boolean jdbcCompliant() { return false; }
        public java.util.logging.Logger getParentLogger() { return null; }

        public static class Count implements java.util.function.LongSupplier {
          public long getAsLong() { return DriverManager.drivers().count(); }
        }
      }
      """;

  @Test
  void eachLoadingOfAJarHasItsDriversUntilItIsClosed(@TempDir Path dir) throws Exception {
    String source = Files.writeString(dir.resolve("Own.java"), DRIVER).toString();
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source))
        .isZero();
    ByteArrayOutputStream jar = new ByteArrayOutputStream();
    try (JarOutputStream out = new JarOutputStream(jar)) {
      out.putNextEntry(new JarEntry("META-INF/services/java.sql.Driver"));
      out.write("Own".getBytes(UTF_8));
      for (String name : new String[] {"Own.class", "Own$Count.class"}) {
        out.putNextEntry(new JarEntry(name));
        Files.copy(dir.resolve(name), out);
      }
    }
    for (int loading = 0; loading < 2; loading++) {
      LongSupplier drivers;
      try (JarClassLoader classes =
          JarClassLoader.open("own", jar.toByteArray(), Semantics.LATEST, dir)) {
        drivers = (LongSupplier) classes.loadClass("Own$Count").getConstructor().newInstance();
        assertThat(drivers.getAsLong()).isOne();
      }
      assertThat(drivers.getAsLong()).isZero();
    }
  }
}
