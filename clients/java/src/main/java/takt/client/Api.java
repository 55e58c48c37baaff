package takt.client;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import takt.base.DamagedException;
import takt.engine.job.Export;
import takt.engine.job.FirstValues;
import takt.engine.job.Settings;
import takt.engine.job.SinkRoute;
import takt.engine.job.Submission;
import takt.runtime.Drops;

/** The bodies of the HTTP API, which docs/http-api.md describes. What is null has a default. */
public final class Api {
  /** Ties a change to one job, so that a later job of the same name refuses it. */
  public static final String JOB_ID_HEADER = "Takt-Job-Id";

  private Api() {}

  /** The answer to a {@link Submit}, with what the user should know of the job's sources. */
  public record Submitted(
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<String> notices) {}

  /**
   * Starts a job.
   *
   * @param job a built-in job's name, or the jar's file name
   * @param sources addresses by the names of sources
   * @param sinks addresses by the names of outputs
   * @param token makes the request safe to repeat
   * @param from an {@link Export} in its stored form
   * @param fromArchive where that was read, if it describes an archive
   * @param parameters their first values, each as a string of JSON
   * @param parameterFiles likewise, for file parameters
   * @param shadowOf the name of a live job
   */
  public record Submit(
      @Nullable String name,
      @Nullable String job,
      @Nullable Map<String, String> options,
      @Nullable String source,
      @Nullable String sink,
      @Nullable Long batchMs,
      @Nullable Integer group,
      @Nullable Integer keyGroups,
      @Nullable Long checkpointMs,
      @Nullable Long retainMs,
      Settings.@Nullable Shuffling shuffle,
      @Nullable Boolean fullRecovery,
      @Nullable String spread,
      Settings.@Nullable Twin twin,
      @Nullable String token,
      byte @Nullable [] jar,
      byte @Nullable [] from,
      @Nullable Map<String, String> sources,
      @Nullable Map<String, String> sinks,
      @Nullable String archive,
      @Nullable String fromArchive,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean originalStopped,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, String> parameters,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable Map<String, byte[]> parameterFiles,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable String shadowOf) {

    static Submit of(Submission submission, String token) {
      Settings settings = submission.settings();
      return new Submit(
          submission.name(),
          submission.code(),
          submission.options(),
          submission.source(),
          submission.sink(),
          settings.intervalMs(),
          settings.group(),
          settings.keyGroups(),
          settings.checkpointMs(),
          settings.retainMs(),
          settings.shuffling(),
          !settings.partialRecovery(),
          settings.spreadText(),
          settings.twin(),
          token,
          submission.jar(),
          submission.from() == null ? null : Export.FORMAT.encode(submission.from()),
          submission.sources(),
          submission.sinks(),
          submission.archive(),
          submission.fromArchive(),
          submission.originalStopped() ? true : null,
          submission.values().json(),
          submission.values().files(),
          submission.shadowOf());
    }

    public Submission toSubmission() {
      Settings usual = Settings.DEFAULT;
      return new Submission(
          required(name, "name"),
          required(job, "job"),
          requireNonNullElse(jar, new byte[0]),
          checked(options),
          sources == null ? required(source, "source") : requireNonNullElse(source, ""),
          requireNonNullElse(sink, "store"),
          new Settings(
              requireNonNullElse(batchMs, usual.intervalMs()),
              requireNonNullElse(group, usual.group()),
              requireNonNullElse(keyGroups, usual.keyGroups()),
              requireNonNullElse(checkpointMs, usual.checkpointMs()),
              requireNonNullElse(retainMs, usual.retainMs()),
              requireNonNullElse(shuffle, usual.shuffling()),
              !requireNonNullElse(fullRecovery, false),
              Settings.parseSpread(requireNonNullElse(spread, "auto")),
              requireNonNullElse(twin, usual.twin())),
          requireNonNullElse(token, ""),
          from == null ? null : export(from),
          checked("sources", sources),
          checked("sinks", sinks),
          requireNonNullElse(archive, ""),
          requireNonNullElse(fromArchive, ""),
          requireNonNullElse(originalStopped, false),
          new FirstValues(
              checked("parameters", parameters), checked("parameter_files", parameterFiles)),
          requireNonNullElse(shadowOf, ""));
    }

    private static Export export(byte[] bytes) {
      try {
        return Export.FORMAT.decode(bytes);
      } catch (DamagedException e) {
        throw new IllegalArgumentException("'from': " + e.getMessage(), e);
      }
    }

    /** Leaves out the addresses, which may hold passwords. */
    @Override
    public String toString() {
      return "submit " + name;
    }
  }

  /** Gives a job other code. */
  public record Upgrade(
      @Nullable String job, @Nullable Map<String, String> options, byte @Nullable [] jar) {}

  /**
   * Promotes a shadow.
   *
   * @param drop the states, outputs, parameters and skips that only the live job has, and is to
   *     lose
   * @param store the new outputs that are to stay out of the live job's sink
   */
  public record Promote(@Nullable List<String> drop, @Nullable List<String> store) {
    /** As an upgrade takes them. */
    public Map<String, String> options() {
      Map<String, String> options = new TreeMap<>();
      if (drop != null && !drop.isEmpty()) {
        options.put(Drops.OPTION, String.join(",", drop));
      }
      if (store != null && !store.isEmpty()) {
        options.put(SinkRoute.STORED_OPTION, String.join(",", store));
      }
      return options;
    }
  }

  /** The value of a file parameter. */
  public record ParameterFile(byte @Nullable [] file) {}

  /** Changes how long a job's output is kept. */
  public record Retain(@Nullable Long retainMs) {}

  /** Rejects a record that is not committed yet. */
  public record Skip(@Nullable String record) {}

  /** New addresses, by name. The empty name is of the source or sink that has none. */
  public record Reconnect(
      @Nullable Map<String, String> sources, @Nullable Map<String, String> sinks) {}

  /** Names the refit whose weights a job is to score with. */
  public record Weights(@Nullable String refit) {}

  /** A value to try: its JSON as text, or a file. */
  public record Trial(@Nullable String json, byte @Nullable [] file) {}

  /** The first batch that has a parameter's new value. */
  public record Applied(long fromBatch) {}

  /** The body of every answer that is not a success. */
  public record Problem(String error) {}

  public static <T> T required(@Nullable T value, String key) {
    if (value == null) {
      throw new IllegalArgumentException("the request lacks '" + key + "'");
    }
    return value;
  }

  public static Map<String, String> checked(@Nullable Map<String, String> options) {
    return checked("options", options);
  }

  private static <V> Map<String, V> checked(String key, @Nullable Map<String, V> values) {
    Map<String, V> given = requireNonNullElse(values, Map.of());
    given.forEach((name, value) -> required(value, key + "." + name));
    return given;
  }
}
