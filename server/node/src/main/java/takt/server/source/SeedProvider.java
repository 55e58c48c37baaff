package takt.server.source;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceProvider;
import takt.api.connector.SourceReader;
import takt.connectors.Pins;
import takt.connectors.Providers;

/**
 * Serves {@code seed:ADDRESS}: a bounded source that is read whole in the job's first batch, and
 * never looked at again. All that the job asks of it later is in its pin.
 */
public final class SeedProvider implements SourceProvider {
  public static final String SCHEME = "seed";

  /** A seed that a job from an export has had, and need not be given again. */
  public static final String SPENT = SCHEME + ":";

  private static final int VERSION = 1;

  /**
   * @param scheme that of the source itself, or empty if the job has no way to it
   */
  record Seed(String scheme, String pinned, int partitions, Map<String, String> identity) {}

  private final Function<String, SourceProvider> providers;

  public SeedProvider() {
    this(Providers::source);
  }

  /**
   * @param providers gives the job's own for an address
   */
  public SeedProvider(Function<String, SourceProvider> providers) {
    this.providers = providers;
  }

  @Override
  public String scheme() {
    return SCHEME;
  }

  @Override
  public String pin(String address, SourceContext context) throws IOException {
    String own = address.substring(SPENT.length());
    SourceProvider provider = providers.apply(own);
    String pinned = provider.pin(own, context);
    try (Source source = provider.open(pinned, context)) {
      if (!isAtHand(source)) {
        throw new IllegalArgumentException(
            "a seed must be there whole at submit, as files:, parquet: and job: are");
      }
      return Pins.write(
          VERSION,
          new Seed(
              provider.scheme(), pinned, source.partitions(), new TreeMap<>(source.identity())));
    }
  }

  private static boolean isAtHand(Source source) throws IOException {
    if (!source.bounded()
        || source.paced()
        || !source.cutsRepeatably()
        || IntStream.range(0, source.partitions()).anyMatch(p -> source.start(p).offset() != 0)) {
      return false;
    }
    try (SourceReader reader = source.open(List.of(), new ReaderContext(0, () -> 0, () -> {}))) {
      return reader.isAlwaysReady();
    }
  }

  @Override
  public String facts(String pinned) throws IOException {
    Seed seed = Pins.read(pinned, VERSION, Seed.class);
    return Pins.write(VERSION, new Seed("", "", seed.partitions(), seed.identity()));
  }

  @Override
  public String pinFrom(String address, String facts, SourceContext context) throws IOException {
    return address.equals(SPENT) && !facts.isEmpty() ? facts : pin(address, context);
  }

  @Override
  public Source open(String pinned, SourceContext context) throws IOException {
    Seed seed = Pins.read(pinned, VERSION, Seed.class);
    return new SeedSource(seed, () -> providers.apply(seed.scheme()).open(seed.pinned(), context));
  }
}
