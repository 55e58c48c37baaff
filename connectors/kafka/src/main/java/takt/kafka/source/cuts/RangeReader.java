package takt.kafka.source.cuts;

import java.io.IOException;
import takt.api.connector.Cut;
import takt.api.connector.Position;
import takt.api.connector.RecordSink;
import takt.api.connector.SourceReader;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.fetch.Replayer;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Reads a {@link TopicRange} that follows no stored cuts, as fast as it can. Records go into the
 * batches that their timestamps name, so that state which depends on the batch's time comes out as
 * in a live job.
 */
public final class RangeReader implements SourceReader {
  private final TopicRange range;
  private final CutRules rules;
  private final Replayer records;

  public RangeReader(TopicRange range, CutRules rules, Replayer records) {
    this.range = range;
    this.rules = rules;
    this.records = records;
  }

  @Override
  public boolean isAlwaysReady() {
    return true;
  }

  @Override
  public Cut read(long batch, Position from, RecordSink into) throws IOException {
    records.prepareFor(into);
    int partition = from.partition();
    long endOffset = range.endFrom(partition, from.offset());
    long offset = from.offset();
    long roomBytes = rules.capBytes();
    TopicRecord last = null;
    while (true) {
      TopicRecord next =
          records.first(last == null ? from : new Position(partition, offset, 0), endOffset);
      if (next == null || range.endsAt(next)) {
        Position end = Marks.after(from, last, offset, 0, false);
        return new Cut(next == null ? range.atEnd(end) : end, Cut.ENDED, 0);
      }
      long due = next.timeMs() > range.submitMs() ? batch : rules.batchAt(next.timeMs());
      if (due > batch || roomBytes <= 0) {
        return new Cut(Marks.after(from, last, offset, 0, false), Math.max(due, batch + 1), 0);
      }
      next.handTo(into);
      roomBytes -= CutRules.weight(next);
      offset = next.offset() + 1;
      last = next;
    }
  }

  @Override
  public void reread(Position from, Position to, RecordSink into) throws IOException {
    records.read(from, to, into);
  }

  @Override
  public void close() {
    records.close();
  }
}
