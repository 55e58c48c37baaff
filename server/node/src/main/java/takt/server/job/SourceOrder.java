package takt.server.job;

import java.io.IOException;
import java.util.List;
import takt.api.connector.SourceProvider;
import takt.connectors.files.FilesProvider;
import takt.parquet.read.ParquetSourceProvider;
import takt.server.source.JobOutputProvider;
import takt.server.source.SeedProvider;

/**
 * Refuses sources of which one's records would overtake another's unasked.
 *
 * @param providers one for each of the job's sources, in the order of their declaration
 */
record SourceOrder(List<SourceProvider> providers) {
  /** Blocks. */
  void check(int index, String address, String pinned) throws IOException {
    SourceProvider own = providers.get(index);
    if (own instanceof SeedProvider) {
      if (!providers.subList(0, index).stream().allMatch(SeedProvider.class::isInstance)) {
        throw new IllegalArgumentException(
            "the first batch would have the records of an earlier source before the seed's; declare the seed first in the job's code");
      }
    } else if (isStored(own) && !providers.stream().allMatch(SourceOrder::isStored)) {
      if (own instanceof FilesProvider) {
        FilesProvider.requireStatedPace(address, pinned);
      } else if (!address.matches("(?s).*[?&]records=[^?]*")) {
        throw new IllegalArgumentException(
            "the records of the job's other sources would overtake this one's. Give it as --seed to read it first, or add records=N to read N a batch beside the others");
      }
    }
  }

  private static boolean isStored(SourceProvider provider) {
    return provider instanceof FilesProvider
        || provider instanceof ParquetSourceProvider
        || provider instanceof JobOutputProvider
        || provider instanceof SeedProvider;
  }
}
