package takt.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.connectors.synthetic.Profile;
import takt.connectors.synthetic.SyntheticLog;
import takt.connectors.synthetic.SyntheticProvider;
import takt.reference.Log;
import takt.reference.Txn;
import takt.runtime.LocalRun;
import takt.runtime.Program;

/** A synthetic log, as both the plain loops and a local run read it. */
final class SampleTransactions implements Log {
  private final SyntheticLog log;
  private final long intervalMs;
  final Source source;

  SampleTransactions(Path folder, long intervalMs, String profile) throws IOException {
    this.log = new SyntheticLog(Profile.parse(profile));
    this.intervalMs = intervalMs;
    Path file = Files.writeString(folder.resolve("profile.json"), profile);
    var context = new SourceContext("test", 1, intervalMs, Transaction.class, Set.of());
    var provider = new SyntheticProvider();
    source = provider.open(provider.pin("synthetic:" + file, context), context);
  }

  LocalRun start(Program program, int lanes) {
    return new LocalRun(program, source, intervalMs, 256, lanes);
  }

  LocalRun.Batch runNext(LocalRun run) throws IOException {
    long batch = run.nextBatch();
    return run.run(
        (partition, into) -> {
          long first = firstOffset(partition, batch);
          int count = (int) (firstOffset(partition, batch + 1) - first);
          byte[] bytes = new byte[count * Txn.BYTES];
          read(partition, first, count, bytes, 0);
          into.acceptAll(first, bytes, 0, Txn.BYTES, count);
        },
        batch >= batches() - 1);
  }

  @Override
  public int partitions() {
    return log.partitions();
  }

  @Override
  public long batches() {
    return log.batches(intervalMs);
  }

  @Override
  public long intervalMs() {
    return intervalMs;
  }

  @Override
  public long firstOffset(int partition, long batch) {
    return log.firstOffsetAt(partition, batch * intervalMs);
  }

  @Override
  public void read(int partition, long offset, int count, byte[] into, int start) {
    log.read(partition, offset, count, into, start);
  }
}
