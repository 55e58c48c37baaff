package takt.engine.job;

import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a user asks to run.
 *
 * @param code a built-in job's name, or the jar's file name
 * @param jar empty for a built-in job
 * @param source the address of the source without a name; may be empty
 * @param sink the address for the outputs that are not in {@code sinks}
 * @param token tells a repeat of this request from another with the same name; may be empty
 * @param from the export to go on from, if any
 * @param sources addresses by the names of sources
 * @param sinks addresses by the names of outputs
 * @param archive the address of the archive that the job is to keep, or empty
 * @param fromArchive the address of the archive that {@code from} describes, or empty
 * @param originalStopped the operator's word that the archived job can commit no more
 * @param shadowOf the name of the live job, if this one is to be its shadow; else empty
 */
public record Submission(
    String name,
    String code,
    byte[] jar,
    Map<String, String> options,
    String source,
    String sink,
    Settings settings,
    String token,
    @Nullable Export from,
    Map<String, String> sources,
    Map<String, String> sinks,
    String archive,
    String fromArchive,
    boolean originalStopped,
    FirstValues values,
    String shadowOf) {
  public static final int MAX_JAR_BYTES = 128 << 20;

  public Submission {
    checkName(name);
    if (token.length() > 100) {
      throw new IllegalArgumentException("a token has at most 100 characters");
    }
    checkJarSize(jar.length);
    if (jar.length + values.fileBytes() > MAX_JAR_BYTES) {
      throw new IllegalArgumentException(
          "the jar and the parameters' files have %d bytes; the limit for a submit is %d"
              .formatted(jar.length + values.fileBytes(), MAX_JAR_BYTES));
    }
    if (!values.isEmpty() && from != null && from.growth() != null) {
      throw new IllegalArgumentException(
          "a job from an archive must first make the archived job's batches again, with their values; use 'takt set' once it runs");
    }
  }

  public Submission(
      String name,
      String code,
      byte[] jar,
      Map<String, String> options,
      String source,
      String sink,
      Settings settings) {
    this(name, code, jar, options, source, sink, settings, "", null);
  }

  public Submission(
      String name,
      String code,
      byte[] jar,
      Map<String, String> options,
      String source,
      String sink,
      Settings settings,
      String token,
      @Nullable Export from) {
    this(
        name,
        code,
        jar,
        options,
        source,
        sink,
        settings,
        token,
        from,
        Map.of(),
        Map.of(),
        "",
        "",
        false,
        FirstValues.NONE,
        "");
  }

  /** The address is empty unless the export describes an archive there. */
  public Submission startingFrom(Export export, String address) {
    return edit(
        draft -> {
          draft.from = export;
          draft.fromArchive = address;
        });
  }

  public Submission withOriginalStopped(boolean isStopped) {
    return edit(draft -> draft.originalStopped = isStopped);
  }

  public Submission withArchive(String address) {
    return edit(draft -> draft.archive = address);
  }

  public Submission withSources(Map<String, String> named) {
    return edit(draft -> draft.sources = named);
  }

  public Submission withSinks(Map<String, String> named) {
    return edit(draft -> draft.sinks = named);
  }

  public Submission withValues(FirstValues given) {
    return edit(draft -> draft.values = given);
  }

  /** The shadow of the live job with this name, or no shadow if that is empty. */
  public Submission shadowing(String live) {
    return edit(draft -> draft.shadowOf = live);
  }

  public static void checkName(String name) {
    checkName("a job", name);
  }

  /** The same rule for the name of something else, such as "a token". */
  public static void checkName(String of, String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,99}")) {
      throw new IllegalArgumentException(
          of
              + "'s name has 1 to 100 letters, digits, dots, dashes and underscores, and starts with a letter or digit");
    }
  }

  public static void checkJarSize(long sizeBytes) {
    if (sizeBytes > MAX_JAR_BYTES) {
      throw new IllegalArgumentException(
          "the jar has " + sizeBytes + " bytes; the limit is " + MAX_JAR_BYTES);
    }
  }

  /** Leaves out the addresses, which may hold passwords. */
  @Override
  public String toString() {
    return name;
  }

  private Submission edit(Consumer<Draft> change) {
    Draft draft = new Draft();
    change.accept(draft);
    return draft.finish();
  }

  /** A copy whose components can be changed. */
  private final class Draft {
    @Nullable Export from = Submission.this.from;
    Map<String, String> sources = Submission.this.sources;
    Map<String, String> sinks = Submission.this.sinks;
    String archive = Submission.this.archive;
    String fromArchive = Submission.this.fromArchive;
    boolean originalStopped = Submission.this.originalStopped;
    FirstValues values = Submission.this.values;
    String shadowOf = Submission.this.shadowOf;

    Submission finish() {
      return new Submission(
          name,
          code,
          jar,
          options,
          source,
          sink,
          settings,
          token,
          from,
          sources,
          sinks,
          archive,
          fromArchive,
          originalStopped,
          values,
          shadowOf);
    }
  }
}
