package takt.server.source;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.client.JobReader;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.connectors.PathAddress;
import takt.connectors.Pins;
import takt.connectors.format.DecodeException;
import takt.connectors.format.FieldNames;
import takt.connectors.format.InputField;
import takt.engine.job.Endpoint;
import takt.engine.job.JobRecord;
import takt.engine.job.JobState;
import takt.engine.log.Head;
import takt.platform.Access;
import takt.runtime.OutputSchema;

/** Serves {@code job:NAME/OUTPUT?OPTIONS}: the rows that a job has committed by the submit. */
public final class JobOutputProvider implements SourceProvider {
  public static final String SCHEME = "job";

  private static final int VERSION = 1;
  private static final List<String> OPTIONS = List.of("records", "from_batch", "to_batch");

  /** Where retention is at work, this part of the kept batches is left as a head start. */
  private static final int HEAD_START_DIVISOR = 10;

  /**
   * The batches to read, as users count them.
   *
   * @param records a batch takes whole ones of those until it has this many rows
   */
  record Range(String job, long jobId, OutputSchema output, long from, long to, int records) {}

  private final Supplier<TaktClient> clients;

  public JobOutputProvider() {
    this(
        () -> {
          throw new IllegalArgumentException("a job's output can be read only on its cluster");
        });
  }

  private JobOutputProvider(Supplier<TaktClient> clients) {
    this.clients = clients;
  }

  public static JobOutputProvider on(Access cluster) {
    return new JobOutputProvider(() -> new TaktClient(cluster));
  }

  @Override
  public String scheme() {
    return SCHEME;
  }

  @Override
  public String pin(String address, SourceContext context) throws IOException {
    return pinFrom(address, "", context);
  }

  @Override
  public String facts(String pinned) {
    return pinned;
  }

  @Override
  public String repin(String pinned, String address, SourceContext context) throws IOException {
    return pinFrom(address, pinned, context);
  }

  @Override
  public String pinFrom(String address, String facts, SourceContext context) throws IOException {
    PathAddress parsed = PathAddress.parse(address, OPTIONS);
    String[] names = parsed.target().split("/", -1);
    if (names.length != 2) {
      throw new IllegalArgumentException("give a job's output as job:NAME/OUTPUT");
    }
    Optional<Range> exported =
        facts.isEmpty() ? Optional.empty() : Optional.of(Pins.read(facts, VERSION, Range.class));
    try (TaktClient client = clients.get()) {
      JobRecord job = client.catalog().jobOrThrow(names[0]);
      if (job.spec().sink().equals(Endpoint.DISCARD)) {
        throw new IllegalArgumentException(
            "job '%s' keeps no rows, as its sink is 'discard'".formatted(names[0]));
      }
      OutputSchema output = JobReader.outputOf(job, names[1]);
      Head head = client.catalog().head(job);
      long last = head.shownCommitted(job.mode());
      if (last < job.spec().firstBatch()) {
        throw new IllegalArgumentException(
            "job '%s' has committed no batch yet".formatted(names[0]));
      }
      long kept = Math.max(job.spec().firstBatch(), head.firstKept() - head.shownZero(job.mode()));
      boolean expires = kept > job.spec().firstBatch() && job.state() != JobState.FINISHED;
      long usualFrom = expires ? kept + (last - kept) / HEAD_START_DIVISOR : kept;
      Range range =
          new Range(
              names[0],
              job.id(),
              exported.map(Range::output).filter(was -> was.name().equals(names[1])).orElse(output),
              batch(parsed, "from_batch", exported.map(Range::from).orElse(usualFrom)),
              batch(parsed, "to_batch", exported.map(Range::to).orElse(last)),
              parsed.number("records", 10_000, 1, 10_000_000));
      if ((exported.isEmpty() && range.from() < kept)
          || range.from() > range.to()
          || range.to() > last) {
        throw new IllegalArgumentException(
            "job '%s' has the batches %d to %d, and not %d to %d"
                .formatted(names[0], kept, last, range.from(), range.to()));
      }
      requireColumns(range, context);
      return Pins.write(VERSION, range);
    } catch (TaktException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static long batch(PathAddress address, String option, long usual) {
    String text = address.options().getOrDefault(option, "" + usual);
    if (!text.matches("[0-9]{1,18}")) {
      throw new IllegalArgumentException(
          "%s is '%s', but must be a batch's number".formatted(option, text));
    }
    return Long.parseLong(text);
  }

  private static void requireColumns(Range range, SourceContext context) {
    try {
      var unused =
          new FieldNames(InputField.of(context), context.semantics())
              .columns(
                  range.output().forSink().columns().stream()
                      .map(column -> column.name())
                      .toList());
    } catch (DecodeException e) {
      throw new IllegalArgumentException(
          "output '%s' of job '%s' does not fit the job's records: %s"
              .formatted(range.output().name(), range.job(), e.getMessage()),
          e);
    }
  }

  @Override
  public Source open(String pinned, SourceContext context) throws IOException {
    return new JobOutputSource(Pins.read(pinned, VERSION, Range.class), context, clients);
  }
}
