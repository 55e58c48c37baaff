package takt.server.rehearsal;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import takt.api.Context;
import takt.api.Options;
import takt.api.Pipeline;
import takt.api.State;
import takt.api.StateSpec;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticProvider;
import takt.engine.job.Endpoint;
import takt.engine.job.JobLoader;
import takt.engine.job.JobSpec;
import takt.engine.job.LoadedJob;
import takt.engine.job.Submission;
import takt.runtime.Program;
import takt.runtime.Programs;

/**
 * The job of a rehearsal, with two keyed stages and an output. It is the only job that this loader
 * knows. A submission's source is a synthetic log's profile.
 */
final class PracticeJob implements JobLoader {
  private static final StateSpec<Tally> BY_BUYER =
      StateSpec.of("buyers", Tally.class).expiringAfter(Duration.ofDays(1));
  private static final StateSpec<Tally> BY_SELLER =
      StateSpec.of("sellers", Tally.class).expiringAfter(Duration.ofDays(1));

  record Sale(
      long id,
      long timeMs,
      long buyer,
      long seller,
      long cents,
      int kind,
      short country,
      byte channel,
      byte label) {}

  record Tally(long sales, long cents) {}

  record Counted(long id, long seller, long cents, long sales) {}

  private record Loaded(Program program, Source source) implements LoadedJob {
    @Override
    public void close() throws IOException {
      source.close();
    }
  }

  /** Shared by all nodes and rounds, so that its own classes are compiled only once. */
  private final Program program = Programs.compile(PracticeJob::define, Map.of());

  @Override
  public Pinned pin(long jobId, Submission submission) throws IOException {
    String pinned = SyntheticProvider.pin(Profile.parse(submission.source()), true);
    return new Pinned(new Endpoint("synthetic", "synthetic", pinned), Endpoint.STORE);
  }

  @Override
  public LoadedJob load(JobSpec spec, byte[] jar) throws IOException {
    SourceContext context =
        new SourceContext(
            spec.name(), spec.id(), spec.settings().intervalMs(), Sale.class, Set.of());
    return new Loaded(program, new SyntheticProvider().open(spec.source().pinned(), context));
  }

  private static void define(Pipeline pipeline, Options options) {
    pipeline
        .source(Sale.class)
        .keyBy(Sale::buyer)
        .map(BY_BUYER, Counted.class, PracticeJob::countBuyer)
        .keyBy(Counted::seller)
        .map(BY_SELLER, Counted.class, PracticeJob::countSeller)
        .outputWithOrigin("counted");
  }

  private static Counted countBuyer(Sale sale, State<Tally> tally, Context context) {
    return new Counted(sale.id(), sale.seller(), sale.cents(), add(tally, sale.cents()));
  }

  private static Counted countSeller(Counted sale, State<Tally> tally, Context context) {
    return new Counted(sale.id(), sale.seller(), sale.cents(), add(tally, sale.cents()));
  }

  private static long add(State<Tally> state, long cents) {
    Tally before = state.orElse(new Tally(0, 0));
    state.set(new Tally(before.sales() + 1, before.cents() + cents));
    return before.sales();
  }
}
