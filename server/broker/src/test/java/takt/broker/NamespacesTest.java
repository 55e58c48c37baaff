package takt.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class NamespacesTest {
  private static final String NARROW_LOOPBACK =
      "ip link set lo up && ip addr del 127.0.0.1/8 dev lo && ip addr add 127.0.0.1/24 dev lo";

  /** Prints whether each address is another namespace's. */
  public static void main(String[] addresses) throws IOException {
    for (String address : addresses) {
      System.out.println(LoopbackPeers.isInAnotherNamespace(InetAddress.getByName(address)));
    }
  }

  /** The system's errors come in that language, where it is installed. */
  @Test
  void anotherNamespacesAddressIsKnownInAnyLanguage() throws Exception {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "unshare -rn sh -c \"$0\"", NARROW_LOOPBACK)
                .start()
                .waitFor()
            == 0,
        "this user cannot make a network namespace");
    Process probe =
        new ProcessBuilder(
                "unshare",
                "-rn",
                "sh",
                "-c",
                NARROW_LOOPBACK + " && LC_ALL=C.UTF-8 LANGUAGE=de \"$0\" \"$@\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                NamespacesTest.class.getName(),
                "127.0.0.5",
                "127.0.1.1")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();

    assertThat(new String(probe.getInputStream().readAllBytes(), UTF_8)).endsWith("false\ntrue\n");
  }
}
