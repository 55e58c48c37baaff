package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A broker without TLS, in a folder that was open to all. */
@Timeout(120)
class OtherUsersTest {
  private static final byte[] ASK_FOR_VERSIONS = {0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 0, 0, 0};
  private static final int NOBODY = 65_534;
  private static BrokerProcesses brokers;

  @BeforeAll
  static void start(@TempDir Path root) throws Exception {
    brokers = new BrokerProcesses(root, 1);
    Files.setPosixFilePermissions(
        Files.createDirectories(brokers.dir(0)), PosixFilePermissions.fromString("rwxr-xr-x"));
    brokers.start(0);
    brokers.awaitReady();
  }

  @AfterAll
  static void stop() {
    brokers.close();
  }

  @Test
  void itsFolderIsItsOwnersAlone() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(brokers.dir(0))))
        .isEqualTo("rwx------");
  }

  @Test
  void noPortAnswersAnotherUser() throws Exception {
    assumeTrue(
        System.getProperty("user.name").equals("root") && Files.exists(Path.of("/usr/bin/setpriv")),
        "only root can run a client as another user");
    var askForMetadata = new ByteArrayOutputStream();
    var out = new DataOutputStream(askForMetadata);
    out.writeByte(CatchUpServer.VERSION);
    out.writeUTF(brokers.ensemble.clusterId());
    out.writeByte(CatchUpServer.METADATA);
    Ensemble.Member member = brokers.ensemble.members().get(0);
    for (int port :
        new int[] {member.clientPort(), member.controllerPort(), member.catchUpPort()}) {
      byte[] request =
          port == member.catchUpPort() ? askForMetadata.toByteArray() : ASK_FOR_VERSIONS;
      assertThat(firstByte(0, port, request)).as("the owner's answer").hasSize(1);
      assertThat(firstByte(NOBODY, port, request)).as("another user's answer").isEmpty();
    }
  }

  private static byte[] firstByte(int user, int port, byte[] request) throws IOException {
    String client = "exec 3<>/dev/tcp/127.0.0.1/" + port + "; cat >&3; head -c 1 <&3";
    Process process =
        new ProcessBuilder("setpriv", "--reuid=" + user, "bash", "-c", client).start();
    try (var input = process.getOutputStream()) {
      input.write(request);
    }
    return process.getInputStream().readAllBytes();
  }
}
