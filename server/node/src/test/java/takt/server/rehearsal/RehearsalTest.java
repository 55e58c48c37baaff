package takt.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import takt.api.Job;
import takt.api.Pipeline;
import takt.api.connector.Decoder;
import takt.connectors.format.Format;
import takt.engine.job.Code;
import takt.engine.job.JobLoader;
import takt.engine.job.JobSpec;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.kafka.KafkaConnection;
import takt.kafka.practice.PracticeBrokers;
import takt.platform.Access;
import takt.platform.ClusterSettings;
import takt.platform.Tls;
import takt.runtime.Programs;
import takt.server.job.LentProgram;

class RehearsalTest {
  private static final LongPredicate HANGS = ms -> ms > 60_000;

  record Order(long id, int copies, byte kind) {}

  @TempDir Path dir;

  @Test
  void commitsThroughALossWithoutTheRealClusterAndLeavesNothing() {
    Rehearsals rehearsals = new Rehearsals(access(), own());

    assertThat(rehearsals.ofEngine(1, HANGS).join()).isGreaterThanOrEqualTo(8);
    assertThat(own()).doesNotExist();
    assertThat(Rehearsal.isPlaying()).isFalse();

    assertThat(rehearsals.ofEngine(1, ms -> true).join()).isZero();
    assertThat(own()).doesNotExist();
  }

  @Test
  void aReadersRehearsalHandsItsBatchesOver() {
    AtomicInteger taken = new AtomicInteger();
    RowUse counting = taken::incrementAndGet;

    long batches =
        new Rehearsals(access(), own())
            .ofReader(reader -> counting, HANGS.or(ms -> taken.get() > 2))
            .join();

    assertThat(batches).isGreaterThanOrEqualTo(2);
    assertThat(taken).hasValueGreaterThan(2);
    assertThat(own()).doesNotExist();
  }

  @ParameterizedTest
  @EnumSource(names = {"JSON", "CSV", "BINARY"})
  @Timeout(120)
  void runsFromKafkaToKafkaInAJobsFormatAndLeavesItsTopicsAlone(Format format) throws Exception {
    Access access = access();
    Tls tls = access.tls().orElseThrow();
    try (PracticeBrokers real =
        new PracticeBrokers(PracticeBrokers.tls(tls.authority(), tls.identity()))) {
      LentProgram program = lend((pipeline, options) -> define(pipeline));
      JobSpec spec = submitted(program, real, 8, format);
      assertThat(Rehearsals.suit(spec)).isTrue();
      AtomicReference<Rehearsal> playing = new AtomicReference<>();
      playing.set(new Rehearsal(access, own(), HANGS.or(ms -> playing.get().batches.get() > 20)));

      long listed = playing.get().run(() -> new KafkaPlay(JobLikeness.of(spec).orElseThrow()));

      assertThat(listed).isGreaterThan(20);
      for (String topic : List.of("in", "out", "out.rejects", "out._batches")) {
        assertThat(real.endOffset(topic, 0)).as(topic).isZero();
      }
    }
    assertThat(own()).doesNotExist();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().matches(".*practice.*|kafka-(sink-out|fetch|seal).*")) {
        thread.join();
      }
    }
  }

  @Test
  void aNewBrokerReadsRecordsOverTls() throws IOException {
    assertThat(BrokerRehearsal.read(access().tls().orElseThrow(), 1)).isPositive();
  }

  @Test
  void leavesOutJobsWithFewPartitions() throws IOException {
    try (PracticeBrokers real = new PracticeBrokers(Map.of())) {
      assertThat(Rehearsals.suit(submitted(lend((pipeline, options) -> define(pipeline)), real, 7)))
          .isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"JSON", "CSV", "BINARY"})
  void thePracticeJobCanReadItsInput(Format format) throws IOException {
    Supplier<byte[]> records = PracticeJob.input(format);
    Decoder<PracticeJob.Sale> decoder = format.decoder(PracticeJob.Sale.class, Set.of());

    Set<PracticeJob.Sale> sales = new HashSet<>();
    for (byte[] one : Stream.generate(records).limit(100).toList()) {
      sales.add(decoder.decode(one, 0, one.length));
    }

    assertThat(sales).hasSize(100);
  }

  private void define(Pipeline pipeline) {
    pipeline.source(Order.class).output("orders");
  }

  private JobSpec submitted(LentProgram program, PracticeBrokers brokers, int partitions)
      throws IOException {
    return submitted(program, brokers, partitions, Format.JSON);
  }

  private JobSpec submitted(
      LentProgram program, PracticeBrokers brokers, int partitions, Format format)
      throws IOException {
    KafkaConnection to = brokers.connection();
    Path config =
        Files.write(
            dir.resolve("client.properties"),
            to.settings().entrySet().stream().map(Object::toString).toList());
    Submission submission =
        new Submission(
            "orders",
            "orders",
            new byte[0],
            Map.of(),
            "%s/in?config=%s&partitions=%s&format=%s".formatted(to, config, partitions, format),
            "%s/out?config=%s&key=id".formatted(to, config),
            Settings.DEFAULT);
    JobLoader.Pinned pinned = program.pin(1, submission);
    return new JobSpec(
        1,
        "orders",
        Code.untried("orders", Map.of(), 0),
        pinned.source(),
        pinned.sink(),
        Settings.DEFAULT,
        null);
  }

  private static LentProgram lend(Job job) {
    return new LentProgram(Programs.compile(job, Map.of()));
  }

  private Access access() {
    ClusterSettings settings = new ClusterSettings("127.0.0.1:1", 3, ClusterSettings.Transport.TLS);
    return Access.create(dir.resolve("keys"), settings, List.of());
  }

  private Path own() {
    return dir.resolve("rehearsal");
  }
}
