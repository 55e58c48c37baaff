package takt.cli.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import takt.client.TaktException;
import takt.connectors.LocalPaths;
import takt.engine.job.Submission;
import takt.runtime.Drops;

/** Which program to run, and its options. */
@SuppressWarnings("NullAway.Init")
final class CodeOptions {
  @Parameters(
      paramLabel = "JOB",
      arity = "0..1",
      description = "A built-in job, such as fraud or refit, or the path of a jar.")
  @Nullable String job;

  @Option(
      names = "--option",
      paramLabel = "KEY=VALUE",
      description = "An option that the job reads. May be repeated.")
  Map<String, String> options = new TreeMap<>();

  @Option(
      names = "--iterations",
      paramLabel = "N",
      description = "Short for --option iterations=N.")
  @Nullable String iterations;

  @Option(names = "--slices", paramLabel = "N", description = "Short for --option slices=N.")
  @Nullable String slices;

  @Option(
      names = "--drop",
      paramLabel = "NAME",
      description =
          "A STATE, STATE.FIELD, OUTPUT or PARAMETER of the earlier code that this code lacks, an OPTION that is to take its default, or a skip joined/... that is to end. May be repeated.")
  List<String> drops = new ArrayList<>();

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  boolean isGiven() {
    return job != null;
  }

  String name() {
    return isJar() ? String.valueOf(Path.of(job()).getFileName()) : job();
  }

  /** Empty for a built-in job. */
  byte[] jar() throws IOException {
    if (!isJar()) {
      return new byte[0];
    }
    Path file = LocalPaths.of(job());
    if (!Files.isRegularFile(file) || Files.size(file) == 0) {
      throw new TaktException(
          "there is no jar at " + file.toAbsolutePath() + "; build it, or correct the path");
    }
    Submission.checkJarSize(Files.size(file));
    return Files.readAllBytes(file);
  }

  Map<String, String> options() {
    Map<String, String> all = new TreeMap<>(options);
    putOnce(all, "iterations", iterations);
    putOnce(all, "slices", slices);
    putOnce(all, Drops.OPTION, drops.isEmpty() ? null : String.join(",", drops));
    return all;
  }

  private boolean isJar() {
    return job().endsWith(".jar") || job().contains("/");
  }

  private String job() {
    if (job == null) {
      throw new ParameterException(
          spec.commandLine(),
          "give JOB: a built-in job, such as fraud or refit, or the path of a jar");
    }
    return job;
  }

  private static void putOnce(Map<String, String> all, String name, @Nullable String value) {
    if (value != null && all.put(name, value) != null) {
      throw new TaktException("both --" + name + " and --option give " + name + "; drop one");
    }
  }
}
