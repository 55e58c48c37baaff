package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ClusterIdChoiceTest {
  private static final long SECRET = 0x0123456789abcdefL;
  private static final long NEW_SECRET = 0x7777777777777777L;
  private static final String OURS = "takt3-0123456789abcdef";
  private static final String FOREIGN = "takt3-fedcba9876543210";

  private final List<CatchUpServer> servers = new ArrayList<>();
  private List<Ensemble.Member> members;
  @TempDir Path root;

  /** A broker that has been started, and has yet to choose. */
  private record Starting(ClusterIdChoice choice, CatchUpServer server) {
    String settle() throws IOException {
      String chosen = choice.attempt().ensemble().clusterId();
      server.settle(chosen);
      return chosen;
    }
  }

  @BeforeEach
  void findPorts() throws IOException {
    members = BrokerProcesses.onFreePorts(3).members();
  }

  @AfterEach
  void stopAll() throws IOException {
    for (CatchUpServer server : servers) {
      server.close();
    }
    servers.clear();
    // A port is free only once the thread that accepts on it has woken.
    findPorts();
  }

  @Test
  void aBrokerOfThreeIsRefusedWithOnlyItselfListed() throws IOException {
    release(0, OURS, "ledger=true\n");
    String before = Files.readString(properties(0));

    assertThatThrownBy(() -> start(0, 1, SECRET)).hasMessageContaining("--brokers lists 1");
    assertThat(properties(0)).hasContent(before);
  }

  @Test
  void aBrokerThatFoundedAClusterOfItsOwnIsRefusedByTheOthers() throws IOException {
    assertThat(start(0, 1, SECRET).settle()).isEqualTo("takt1-0123456789abcdef");
    stopAll();
    release(1, OURS, "");
    Starting alone = start(0, 3, SECRET);
    assertThatThrownBy(alone::settle).hasMessageContaining("waiting for [broker 1");

    start(1, 3, SECRET).settle();
    assertThatThrownBy(alone::settle).hasMessageContaining("belongs to the Kafka cluster takt1-");
  }

  @Test
  void brokersThatAreAddedToOneTakeItsId() throws IOException {
    String founded = start(0, 1, SECRET).settle();
    stopAll();
    Starting second = start(1, 3, SECRET);
    Starting third = start(2, 3, SECRET);
    assertThatThrownBy(second::settle).hasMessageContaining("waiting for [broker 0");

    assertThat(List.of(start(0, 3, SECRET).settle(), second.settle(), third.settle()))
        .containsOnly(founded);
  }

  /** The first lines are those of 0dc1a56 and of ef2796fd. */
  @ParameterizedTest
  @ValueSource(strings = {"", "ledger=true\n"})
  void theIdOutlivesAChangeOfTheSecretAndAnEmptyDisk(String firstLine) throws IOException {
    release(0, OURS, firstLine);
    release(1, OURS, firstLine);
    List<Starting> all =
        List.of(start(0, 3, NEW_SECRET), start(1, 3, NEW_SECRET), start(2, 3, NEW_SECRET));
    assertThatThrownBy(all.get(2)::settle).hasMessageContaining("have yet to agree");
    for (Starting each : all) {
      assertThat(each.settle()).isEqualTo(OURS);
    }
    assertThat(root.resolve("2/identity"))
        .hasContent(
            """
            version=1
            cluster.id=takt3-0123456789abcdef
            confirmed.for=takt3-7777777777777777
            crc=c7deb001
            """);

    stopAll();
    assertThat(start(1, 3, NEW_SECRET).settle()).as("with the others away").isEqualTo(OURS);
  }

  @Test
  void eitherFileRestoresTheIdThatTheSecretNoLongerGives() throws IOException {
    String founded = "takt1-0123456789abcdef";
    release(0, founded, "");
    start(0, 1, NEW_SECRET).settle();
    for (Path file : List.of(properties(0), root.resolve("0/identity"))) {
      byte[] whole = Files.readAllBytes(file);
      for (int at = 0; at < whole.length; at++) {
        byte[] damaged = whole.clone();
        damaged[at] ^= (byte) (1 << at % 2);
        Files.write(file, damaged);
        new ClusterIdChoice(options(0, 1, NEW_SECRET), folder(0)).attempt();
        assertThat(file).as("byte " + at).hasBinaryContent(whole);
      }
    }
    assertThat(properties(0)).content().contains(founded);
  }

  @Test
  void aFolderOfAnotherClusterAtTheSameAddressIsRefusedAndServesNobody() throws IOException {
    release(0, FOREIGN, "");
    release(1, OURS, "");
    Starting stranger = start(0, 3, SECRET);
    start(1, 3, SECRET).settle();

    assertThatThrownBy(stranger::settle)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("belongs to the Kafka cluster " + FOREIGN);
    assertThat(properties(0)).content().contains(FOREIGN);
    assertThat(PeerBroker.of(options(1, 3, SECRET)).get(0).state())
        .isEqualTo(PeerBroker.State.SILENT);
  }

  @Test
  void foldersThatDisagreeAfterAChangeOfTheSecretAreNotOutvoted() throws IOException {
    List<Starting> all = new ArrayList<>();
    for (int broker = 0; broker < 3; broker++) {
      release(broker, broker == 0 ? OURS : FOREIGN, "");
      all.add(start(broker, 3, NEW_SECRET));
    }
    for (Starting each : all) {
      assertThatThrownBy(each::settle).hasMessageContaining("have yet to agree");
    }
  }

  @Test
  void anOnlyBrokersFolderWithAnotherSecretAndAddressNeedsAnOperator() throws IOException {
    release(0, "takt1-fedcba9876543210", "");
    findPorts();
    Starting moved = start(0, 1, SECRET);
    assertThatThrownBy(moved::settle)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("belongs to the Kafka cluster takt1-fedcba9876543210");

    Path word = Files.createFile(root.resolve("0").resolve(ClusterIdChoice.ADOPT));
    assertThat(moved.settle()).isEqualTo("takt1-fedcba9876543210");
    assertThat(word).doesNotExist();
  }

  @Test
  void anOnlyBrokerIsRefusedAFolderOtherThanTheOneThatItHasServed() throws IOException {
    new FoundingNote(options(0, 1, SECRET)).write();
    release(0, "takt1-fedcba9876543210", "");
    assertThatThrownBy(start(0, 1, SECRET)::settle)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("takt1-fedcba9876543210, not to takt1-0123456789abcdef");

    BrokerProcesses.delete(root.resolve("0"));
    release(0, "takt1-0123456789abcdef", "");
    var afterChange = new ClusterIdChoice(options(0, 1, NEW_SECRET), folder(0));
    assertThat(afterChange.attempt().ensemble().clusterId()).isEqualTo("takt1-0123456789abcdef");
  }

  /** Leaves a folder as an earlier release does. */
  private void release(int broker, String clusterId, String firstLine) throws IOException {
    var registration = new RegisterBrokerRecord().setBrokerId(broker);
    registration
        .endPoints()
        .add(
            new RegisterBrokerRecord.BrokerEndpoint()
                .setName("CLIENT")
                .setHost(members.get(broker).host())
                .setPort(members.get(broker).clientPort()));
    Folders.addMetadata(folder(broker), 0, registration);
    Files.writeString(
        properties(broker),
        "%sversion=1\ncluster.id=%s\nnode.id=%d\ndirectory.id=%s\n"
            .formatted(firstLine, clusterId, broker, new Uuid(1, broker)));
  }

  private Starting start(int broker, int listed, long secret) throws IOException {
    BrokerOptions options = options(broker, listed, secret);
    var choice = new ClusterIdChoice(options, folder(broker));
    servers.add(new CatchUpServer(options, folder(broker), choice.standing()));
    return new Starting(choice, servers.get(servers.size() - 1));
  }

  private BrokerOptions options(int broker, int listed, long secret) {
    String derived = Ensemble.clusterId(listed, secret);
    var ensemble = new Ensemble(derived, members.subList(0, listed));
    return new BrokerOptions(root, broker, ensemble, Optional.empty(), false)
        .withDerivedId()
        .withClusterFolder(Optional.of(root));
  }

  private LogFolder folder(int broker) {
    return new LogFolder(root.resolve("" + broker));
  }

  private Path properties(int broker) {
    return folder(broker).root().resolve("meta.properties");
  }
}
