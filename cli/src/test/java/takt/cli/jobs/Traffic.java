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

/** A small synthetic log, as a source and as the plain loops read it. */
record Traffic(int seed, int seconds) {
  private static final long INTERVAL_MS = 100;

  String paced() {
    return "synthetic:" + profile();
  }

  String unpaced() {
    return paced() + "?paced=false";
  }

  String profile() {
    return """
        {"seed": %d, "partitions": 5, "cards": 500, "merchants": 50, "invalid_share": 0.01, "fraud_share": 0.05, \
        "phases": [{"seconds": %d, "rate": 1000}]}"""
        .formatted(seed, seconds);
  }

  /** The first batches. */
  Log log(long batches) {
    SyntheticLog log = new SyntheticLog(Profile.parse(profile()));
    return new TimedLog(log.partitions(), Math.min(batches, log.batches(INTERVAL_MS)), INTERVAL_MS, log::firstOffsetAt, log::read);
  }

  /** The fraud job's {@code batch,records,digest} for its first batches. */
  List<String> digests(long batches, Weights weights) {
    return FraudLoop.run(log(batches), weights, row -> {}).stream()
        .map(batch -> batch.batch() + "," + batch.records() + "," + HexFormat.of().toHexDigits(batch.digest()))
        .toList();
  }

  /** Takes the times off the lines of {@code read --batches}. */
  static List<String> withoutTimes(List<String> lines) {
    return lines.stream().map(line -> line.replaceFirst(",[0-9]+,[0-9]+$", "")).toList();
  }
}
