package takt.server.rehearsal;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.kafka.KafkaConnection;
import takt.kafka.Likeness;
import takt.kafka.practice.PracticeBrokers;
import takt.kafka.practice.PracticeFeed;
import takt.server.job.LentProgram;

/**
 * The {@link PracticeJob} from and to {@link PracticeBrokers}, with a real job's formats, keys and
 * TLS. It goes on until the compilers have little left to do.
 *
 * <p>A compiler leaves out each path that it has not seen, and the code is slow again once that is
 * taken. So empty batches, full ones and a lost worker all come early.
 */
final class KafkaPlay implements Play {
  private static final String NAME = "practice";

  /** Two pairs. No more, since the compiler gets only the time that they leave. */
  private static final int WORKERS = 4;

  private static final int INPUTS = 4;
  private static final int OUTPUTS = 2;
  private static final long INTERVAL_MS = 100;

  /** How many record batches are fed at each look in an interval. These are taken in turn. */
  private static final int[] FEED = {1, 0, 0, 0, 1, 0, 6, 0, 0, 0};

  /** So many come at once, one time. A partition's rows then take several writes. */
  private static final int BURST = 100;

  private static final long BATCHES_BEFORE_THE_LOSS = 10;
  private static final long TURN_MS = 2000;

  /** A process that takes less of a core is done compiling, or its machine is crowded. */
  private static final double QUIET_SHARE = 0.6;

  private final JobLikeness job;
  private final LentProgram program = new LentProgram(PracticeJob.compile());

  KafkaPlay(JobLikeness job) {
    this.job = job;
  }

  @Override
  public LentProgram program() {
    return program;
  }

  @Override
  public int workers() {
    return WORKERS;
  }

  @Override
  public void perform(Rehearsal rehearsal) throws IOException {
    Map<String, String> settings =
        rehearsal
            .tls()
            .filter(tls -> job.usesTls())
            .map(tls -> PracticeBrokers.tls(tls.authority(), tls.identity()))
            .orElse(Map.of());
    PracticeBrokers brokers = rehearsal.closingLast(new PracticeBrokers(settings));
    PracticeFeed feed =
        new PracticeFeed(brokers, "in", INPUTS, PracticeJob.input(job.source().format()));
    rehearsal.submit(submission(brokers.connection(), rehearsal.dir.resolve("client.properties")));
    AtomicLong batches = rehearsal.batches;
    rehearsal.atEachLook(
        () -> {
          batches.set(
              job.sink() == null
                  ? rehearsal.client().job(NAME).committedBatch() + 1
                  : brokers.endOffset("out._batches", 0));
          feed.append(
              batches.get() == 0
                  ? 0
                  : FEED[(int) (rehearsal.elapsedMs() / INTERVAL_MS % FEED.length)]);
        });
    rehearsal.await(() -> batches.get() > 0);
    feed.append(BURST);
    rehearsal.await(
        () ->
            batches.get() >= BATCHES_BEFORE_THE_LOSS && rehearsal.client().job(NAME).records() > 0);
    rehearsal.restartWorker(0);
    playWhileBusy(rehearsal);
  }

  private static void playWhileBusy(Rehearsal rehearsal) {
    for (boolean isBusy = true; isBusy; ) {
      long endMs = rehearsal.elapsedMs() + TURN_MS;
      long cpuMs = cpuMs();
      rehearsal.await(() -> rehearsal.elapsedMs() >= endMs);
      isBusy = cpuMs() - cpuMs > QUIET_SHARE * TURN_MS;
    }
  }

  private static long cpuMs() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  private Submission submission(KafkaConnection brokers, Path settingsFile) throws IOException {
    Properties properties = new Properties();
    properties.putAll(brokers.settings());
    try (Writer out = Files.newBufferedWriter(settingsFile)) {
      properties.store(out, null);
    }
    String address = "%s/%s?config=%s&partitions=%s&format=%s%s";
    Likeness in = job.source();
    Likeness out = job.sink();
    Settings settings =
        new Settings(
                INTERVAL_MS,
                Settings.AUTOMATIC,
                Rehearsal.KEY_GROUPS,
                TURN_MS / 2,
                Settings.DAY_MS,
                Settings.Shuffling.GRID,
                true)
            .withTwin(Settings.Twin.ON)
            .withSpread(Settings.ALL_WORKERS);
    return new Submission(
        NAME,
        NAME,
        new byte[0],
        Map.of(),
        address.formatted(brokers, "in", settingsFile, INPUTS, in.format(), in.options()),
        out == null
            ? "store"
            : address.formatted(brokers, "out", settingsFile, OUTPUTS, out.format(), out.options()),
        settings);
  }
}
