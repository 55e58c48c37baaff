package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A broker restarts on a disk of 150 MB, of which compacted topics take 100 and indexes 20. */
class CleanerRoomTest {
  private static final String MOUNT = "mount -t tmpfs -o size=150m disk \"$0\"";
  private static final int RECORDS_A_MB = 4;

  /** Takes the disk's folder and the ensemble. Ends with 0 once all is compacted that can be. */
  public static void main(String[] args) throws Exception {
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, failure) -> {
              System.out.println(failure);
              Runtime.getRuntime().halt(1);
            });
    Path disk = Path.of(args[0]);
    var options = new BrokerOptions(disk, 0, Ensemble.parse(args[1]), Optional.empty(), false);
    Broker first = Broker.start(options, Map.of("log.cleaner.backoff.ms", "3600000"));
    fill(options, "wide", 40, 41, Integer.MAX_VALUE, 1_000);
    fill(options, "long", 8, 57, Integer.MAX_VALUE, 1_000);
    first.close();
    var unused = Broker.start(options, Map.of("log.cleaner.backoff.ms", "100"));
    while (!isCompacted(disk, "long")) {
      assertThat(DiskReserve.of(disk)).isNotEqualTo(DiskReserve.NONE);
      Thread.sleep(1);
    }
    // The segment that cannot be compacted holds up no other log, and nor does what a cleaning
    // drops.
    fill(options, "late", 1, 9, 1, 3_600_000);
    while (!isCompacted(disk, "late")) {
      Thread.sleep(10);
    }
    Runtime.getRuntime().halt(0);
  }

  @Test
  void compactionGoesOnWithoutFillingTheDisk(@TempDir Path root) throws Exception {
    String disk = Files.createDirectory(root.resolve("disk")).toString();
    assumeTrue(
        new ProcessBuilder("sh", "-c", "unshare -rm sh -c \"$0\" \"$1\"", MOUNT, disk)
                .start()
                .waitFor()
            == 0,
        "this user cannot make a mount namespace");
    Path output = root.resolve("output");
    Process broker =
        new ProcessBuilder(
                "unshare",
                "-rm",
                "sh",
                "-c",
                MOUNT + " && exec \"$@\"",
                disk,
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:-UsePerfData",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                CleanerRoomTest.class.getName(),
                disk,
                BrokerProcesses.onFreePorts(1).toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      boolean passed = broker.waitFor(5, TimeUnit.MINUTES) && broker.exitValue() == 0;
      assertThat(passed).as(Files.readString(output)).isTrue();
    } finally {
      broker.destroyForcibly().waitFor();
    }
  }

  /** The disk has 300 MB, so input is refused under 30, and cleaning under 7.5. */
  @ParameterizedTest
  @CsvSource({
    "85, 1, 0, WRITE",
    "40, 20, 0, WAIT",
    "20, 20, 0, WAIT",
    "16, 1, 69, WRITE",
    "8, 1, 77, GIVE_UP",
    "8, 0, 0, GIVE_UP"
  })
  void aCleaningNeverWaitsWithADraftThatHoldsUpWrites(
      long freeMb, long heldMb, long draftMb, CleanerRoom.Next next) {
    assertThat(CleanerRoom.next(freeMb << 20, 300 << 20, heldMb << 20, draftMb << 20, 1 << 20))
        .isEqualTo(next);
  }

  @Test
  void anUnfinishedCompactionGivesItsRoomBackBeforeKafkaStarts(@TempDir Path root)
      throws IOException {
    var folder = new LogFolder(root);
    Path log = folder.path(Folders.LOG);
    Histories.write(log, "a=1 b=1");
    byte[] before = Folders.bytes(log);
    Path segment = KafkaSegment.path(log, 0);
    Path draft = Files.copy(segment, KafkaSegment.beside(segment, ".log.cleaned"));
    folder.takeOver();
    assertThat(draft).isEmptyFile();
    assertThat(Folders.bytes(log)).isEqualTo(before);
  }

  private static boolean isCompacted(Path disk, String topic) throws IOException {
    return SmallFiles.text(disk.resolve("topics/cleaner-offset-checkpoint"))
        .lines()
        .anyMatch(line -> line.matches(topic + " 0 [1-9]\\d*"));
  }

  private static void fill(
      BrokerOptions options, String topic, int segmentMb, int totalMb, int keys, int deleteDelayMs)
      throws Exception {
    Map<String, Object> client = Map.of("bootstrap.servers", options.self().clientAddress());
    var settings =
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.bytes",
            "" + (segmentMb << 20),
            "file.delete.delay.ms",
            "" + deleteDelayMs);
    try (Admin admin = Admin.create(client);
        var producer =
            new KafkaProducer<>(client, new IntegerSerializer(), new ByteArraySerializer())) {
      admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(settings))).all().get();
      for (int key = 0; key < totalMb * RECORDS_A_MB; key++) {
        producer.send(new ProducerRecord<>(topic, -1 - key, new byte[1])).get();
        producer
            .send(new ProducerRecord<>(topic, key % keys, new byte[(1 << 20) / RECORDS_A_MB]))
            .get();
      }
    }
  }
}
