package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import takt.cli.Main;
import takt.client.TaktClient;
import takt.commands.cluster.LocalCluster;

/** One real cluster for all tests of the commands, and the means to run commands against it. */
final class Shared implements BeforeAllCallback, AfterEachCallback {
  static final int WORKERS = 2;
  private static final long PATIENCE_SECONDS = 90;
  private static LocalCluster cluster;
  private static TaktClient client;

  record Result(int exit, String out, String err) {
    String ok() {
      assertThat(exit).as(err).isZero();
      return out;
    }

    /** Without the header. */
    List<String> rows() {
      return ok().lines().skip(1).toList();
    }

    void failsWith(String... parts) {
      assertThat(exit).isNotZero();
      assertThat(err).contains(parts).doesNotContain("\tat ");
    }
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(Shared.class, key -> start());
  }

  /** Leaves the cores to the next test. */
  @Override
  public void afterEach(ExtensionContext context) {
    client.catalog().jobs().stream()
        .filter(job -> job.state().isActive())
        .forEach(job -> takt("cancel", "--name", job.spec().name()));
  }

  /** The folder stays under {@code target} until the next run, for its logs. */
  private static AutoCloseable start() {
    String fork = System.getProperty("takt.test.fork", "");
    Path folder = Path.of("target", "commands-cluster" + fork).toAbsolutePath();
    try {
      FileUtils.deleteDirectory(folder.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    cluster =
        LocalCluster.up(folder, LocalCluster.Options.workers(WORKERS).withCores(1).temporary());
    client = new TaktClient(cluster.access());
    return () -> {
      client.close();
      cluster.down();
    };
  }

  static LocalCluster cluster() {
    return cluster;
  }

  static TaktClient client() {
    return client;
  }

  static String leader() {
    return client.catalog().leader().orElseThrow().coordinator().id();
  }

  static Result takt(String command, String... arguments) {
    return takt(cluster, command, arguments);
  }

  static Result takt(LocalCluster cluster, String command, String... arguments) {
    return takt(cluster.folder(), command, arguments);
  }

  static Result takt(Path cluster, String command, String... arguments) {
    String[] all =
        Stream.concat(Stream.of(command, "--cluster", cluster.toString()), Stream.of(arguments))
            .toArray(String[]::new);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    StringWriter err = new StringWriter();
    int exit = Main.commandLine(out, all).setErr(new PrintWriter(err, true)).execute(all);
    return new Result(exit, out.toString(UTF_8), err.toString());
  }

  static CompletableFuture<Result> inBackground(String command, String... arguments) {
    return CompletableFuture.supplyAsync(
        () -> takt(command, arguments), task -> new Thread(task).start());
  }

  static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadline).as("waiting for " + what).isNegative();
      LockSupport.parkNanos(10_000_000);
    }
  }

  /** Waits until a job has committed this many batches more. */
  static void awaitBatches(String job, int more) {
    long target = client.job(job).committedBatch() + more;
    await("batch " + target + " of " + job, () -> client.job(job).committedBatch() >= target);
  }
}
