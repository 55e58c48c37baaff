package takt.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static takt.cli.jobs.Shared.await;
import static takt.cli.jobs.Shared.client;
import static takt.cli.jobs.Shared.cluster;
import static takt.cli.jobs.Shared.takt;

import com.fasterxml.jackson.databind.JsonNode;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.Objects;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import takt.base.Fence;
import takt.base.Roster;
import takt.cli.Main;
import takt.cli.cluster.LocalCluster;
import takt.cli.cluster.LocalNode;
import takt.client.Json;
import takt.client.JobStatus;
import takt.client.TaktClient;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.engine.coordinator.Admin;
import takt.engine.coordinator.Insight;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.job.Settings;
import takt.engine.job.Submission;
import takt.engine.plan.Heartbeat;
import takt.reference.FraudLoop;
import takt.reference.Log;
import takt.reference.RefitLoop;
import takt.reference.Row;
import takt.reference.TimedLog;
import takt.reference.Weights;
import takt.server.http.HttpApi;
import takt.server.node.Role;

/** Builds users' jars, whose classes are on no class path. */
final class Jars {
  private Jars() {}

  /** A job whose {@code define} has this body, and which declares these records. */
  static Path build(Path folder, String name, String records, String body) throws IOException {
    Path classes = Files.createDirectories(folder.resolve(name));
    Path source =
        Files.writeString(
            classes.resolve("UserJob.java"),
            """
            import takt.api.*;

            public class UserJob implements Job {
              %s

              public void define(Pipeline pipeline, Options options) {
                %s
              }
            }
            """
                .formatted(records, body));
    String[] arguments = {"-proc:none", "-cp", System.getProperty("java.class.path"), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    Path jar = folder.resolve(name + ".jar");
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar));
        Stream<Path> files = Files.list(classes)) {
      out.putNextEntry(new JarEntry("META-INF/services/takt.api.Job"));
      out.write("UserJob\n".getBytes(UTF_8));
      for (Path file : files.toList()) {
        out.putNextEntry(new JarEntry(file.getFileName().toString()));
        Files.copy(file, out);
      }
    }
    return jar;
  }

  /** Counts each card's transactions in state of the given type, and marks its rows with a version. */
  static Path counter(Path folder, int version, String countType) throws IOException {
    return build(
        folder,
        "counter-" + version,
        """
        public record Txn(long txnId, long timeMs, long card, long merchant, long amountCents, int mcc, short country, byte channel, byte label) {}
        public record Seen(%s count) {}
        public record Counted(long card, long count, int version) {}
        """
            .formatted(countType),
        """
        pipeline.source(Txn.class)
            .keyBy(Txn::card)
            .map(StateSpec.of("seen", Seen.class), Counted.class, (txn, state, context) -> {
              long count = state.get() == null ? 1 : Long.parseLong("" + state.get().count()) + 1;
              state.set(new Seen(%s));
              return new Counted(txn.card(), count, %d);
            })
            .output("counts");
        """
            .formatted(countType.equals("String") ? "\"\" + count" : "count", version));
  }
}
