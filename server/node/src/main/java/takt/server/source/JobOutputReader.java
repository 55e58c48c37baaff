package takt.server.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.api.connector.Cut;
import takt.api.connector.InputLostException;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;
import takt.client.JobReader;
import takt.client.JsonText;
import takt.client.NotFoundException;
import takt.client.Reading;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.job.JobRecord;
import takt.runtime.RowReader;
import takt.runtime.RowSorter;

/**
 * Reads a job's batches as any client does, and sorts each, so that the rows come in the same order
 * whichever workers have made them. It is connected only while it has batches left to read.
 */
final class JobOutputReader implements SourceReader {
  /** Lost output is made again within this time as a rule. If not, a recovery tries again. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final JobOutputProvider.Range range;
  private final Supplier<TaktClient> clients;
  private final RowReader row;
  private final JsonText json;
  private volatile @Nullable TaktClient client;
  private volatile boolean isClosed;
  private @Nullable JobReader reader;
  private long nextBatch;
  private long offset;

  JobOutputReader(JobOutputProvider.Range range, Supplier<TaktClient> clients) {
    this.range = range;
    this.clients = clients;
    row = new RowReader(range.output());
    json = new JsonText(range.output(), range.output().valueColumns());
  }

  @Override
  public boolean isAlwaysReady() {
    return true;
  }

  @Override
  public Cut read(long batch, Position from, RecordSink into) throws IOException {
    Position end = copy(from, from.offset() + range.records(), into);
    return new Cut(end, end.mark() > range.to() ? Cut.ENDED : batch + 1, 0);
  }

  @Override
  public void reread(Position from, Position to, RecordSink into) throws IOException {
    var unused = copy(from, to.offset(), into);
  }

  /** Hands over whole batches until this offset is reached. */
  private Position copy(Position from, long endOffset, RecordSink into) throws IOException {
    if (from.mark() > range.to()) {
      return from;
    }
    boolean goesOn = false;
    try {
      JobReader open = reader != null && nextBatch == from.mark() ? reader : openAt(from.mark());
      offset = from.offset();
      while (offset < endOffset && nextBatch <= range.to()) {
        copyBatch(open, into);
      }
      goesOn = nextBatch <= range.to() && !isClosed;
      return new Position(from.partition(), offset, nextBatch);
    } catch (NotFoundException e) {
      throw new InputLostException(
          "the output of job '%s' is gone from batch %d on: %s"
              .formatted(range.job(), from.mark(), e.getMessage()));
    } catch (TaktException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      if (!goesOn) {
        reader = null;
        disconnect();
      }
    }
  }

  private void copyBatch(JobReader open, RecordSink into) throws IOException {
    if (open.next() == null) {
      throw new IOException(
          "this worker has not heard of batch %d of job '%s'".formatted(nextBatch, range.job()));
    }
    // The job's own batch has all of these rows in memory too.
    RowSorter sorter =
        new RowSorter(
            Set.of(range.output().name()),
            Long.MAX_VALUE,
            bytes -> () -> bytes,
            rows -> {
              for (row.open(rows); row.next(); ) {
                ByteBuffer text = json.add(row).lend();
                into.accept(
                    offset++, text.array(), text.arrayOffset() + text.position(), text.remaining());
              }
            });
    for (byte[] rows = open.nextRows(); rows != null; rows = open.nextRows()) {
      sorter.add(rows);
    }
    sorter.finish();
    nextBatch = Math.min(open.skipRun(), range.to()) + 1;
  }

  private JobReader openAt(long batch) {
    if (reader != null) {
      reader.close();
    }
    TaktClient known = client;
    TaktClient connected = known != null ? known : clients.get();
    client = connected;
    JobRecord job =
        connected
            .catalog()
            .latestJob(range.job())
            .filter(found -> found.id() == range.jobId())
            .orElseThrow(() -> new NotFoundException("the job has been deleted"));
    JobReader opened = connected.read(job, Reading.from(batch).through(range.to()));
    opened.giveUpAfter(PATIENCE);
    opened.narrowTo(range.output().name());
    reader = opened;
    nextBatch = batch;
    return opened;
  }

  private void disconnect() {
    TaktClient open = client;
    client = null;
    if (open != null) {
      open.close();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    disconnect();
  }
}
