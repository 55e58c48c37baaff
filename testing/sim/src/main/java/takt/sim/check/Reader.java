package takt.sim.check;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import takt.base.World;
import takt.engine.job.JobRecord;
import takt.engine.log.LogReader;
import takt.engine.log.Manifest;
import takt.engine.meta.Scope;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;
import takt.sim.workload.Row;
import takt.store.BlockRef;
import takt.store.Blocks;

/**
 * A client that follows a job's output, and shows the {@link CommitJudge} all it gets. It remembers
 * its place when its process is restarted.
 */
public final class Reader {
  private static final long POLL_MS = 200;

  /** A block that retention has removed is waited for without end, so a read starts over. */
  private static final long PATIENCE_MS = 4_000;

  /** It fetches for this long, then has rows pushed to it for as long, and so on. */
  private static final long SPAN_MS = 8_000;

  private final CommitJudge ledger;
  private long next;
  private String waitingFor = "its start";

  public Reader(CommitJudge ledger) {
    this(ledger, 0);
  }

  public Reader(CommitJudge ledger, long fromBatch) {
    this.ledger = ledger;
    next = fromBatch;
  }

  /** The program of the reader's machine. */
  public void main(World world) {
    new Session(world).read();
  }

  public long nextBatch() {
    return next;
  }

  public boolean hasReadAll() {
    return next > ledger.head().committed();
  }

  @Override
  public String toString() {
    return "a reader of " + ledger.job().name() + " at batch " + next + " waits for " + waitingFor;
  }

  private final class Session {
    private final Scope scope;
    private final Blocks blocks;
    private final List<Blocks.Request> requests = new ArrayList<>();
    private Scope reading;

    Session(World world) {
      scope = new Scope(world);
      reading = scope.child();
      blocks = RosterFollower.blocks(world);
    }

    private void read() {
      reading.close();
      requests.forEach(Blocks.Request::cancel);
      requests.clear();
      reading = scope.child();
      JobRecord job = ledger.record();
      if (job == null) {
        reading.after(POLL_MS, this::read);
        return;
      }
      reading.after(PATIENCE_MS, this::read);
      waitingFor = "the log";
      new LogReader(reading, blocks, job.id()).read(next, result -> found(job, result));
    }

    private void found(JobRecord job, LogReader.Result result) {
      if (result instanceof LogReader.Batches batches) {
        Violation.unless(!batches.manifests().isEmpty(), () -> Reader.this + ", and got nothing");
        fetch(job, batches.manifests(), 0);
        return;
      }
      if (result instanceof LogReader.NotYet && scope.millis() / SPAN_MS % 2 == 1) {
        blocks.expect(job.id()).cancel();
      }
      if (result instanceof LogReader.Trimmed trimmed) {
        next = trimmed.head().firstKept();
      }
      reading.after(POLL_MS, this::read);
    }

    private void fetch(JobRecord job, List<Manifest> manifests, int index) {
      if (index == manifests.size()) {
        read();
        return;
      }
      Manifest manifest = manifests.get(index);
      Violation.unless(
          manifest.batch() == next, () -> Reader.this + ", and got batch " + manifest.batch());
      List<Row> rows = new ArrayList<>();
      addRows(job, Unpooled.wrappedBuffer(manifest.rows()), rows);
      List<BlockRef> missing = new ArrayList<>(manifest.blocksToRead());
      Runnable maybeDone =
          () -> {
            waitingFor = missing.isEmpty() ? "the log" : "the block " + missing.get(0).id();
            if (missing.isEmpty()) {
              ledger.verify(manifest, rows);
              next = manifest.lastBatch() + 1;
              reading.execute(() -> fetch(job, manifests, index + 1));
            }
          };
      maybeDone.run();
      for (BlockRef block : manifest.blocksToRead()) {
        requests.add(
            blocks.get(
                block,
                bytes -> {
                  addRows(job, bytes, rows);
                  bytes.release();
                  missing.remove(block);
                  maybeDone.run();
                }));
      }
    }
  }

  private static void addRows(JobRecord job, ByteBuf bytes, List<Row> rows) {
    for (OutputSchema output : job.traits().outputs()) {
      int columns = output.name().equals(Row.REJECTS) ? 3 : output.columns().size();
      RowReader reader = new RowReader(output).open(bytes);
      while (reader.next()) {
        rows.add(new Row(output.name(), reader.values().subList(0, columns)));
      }
    }
  }
}
