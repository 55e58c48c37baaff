package takt.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * The file in a log's folder that keeps its rank for {@link Choice}. Kafka forgets an epoch in
 * which it led without writing, as it starts again or follows another leader.
 */
final class Rank {
  static final int NONE = Choice.rankOf(Span.NO_EPOCH);

  private static final String FILE = "rank";

  /** The number stands twice, so that damage shows. */
  private static final Pattern FORM = Pattern.compile("version 1\n(\\d{1,9}) \\1\n");

  private Rank() {}

  static int read(Path log) throws IOException {
    var text = FORM.matcher(Disk.text(log.resolve(FILE)));
    return text.matches() ? Integer.parseInt(text.group(1)) : NONE;
  }

  /** Durable on return. */
  static synchronized void raise(Path log, int rank) throws IOException {
    if (rank > read(log)) {
      Disk.write(log.resolve(FILE), "version 1\n" + rank + " " + rank + "\n");
    }
  }
}
