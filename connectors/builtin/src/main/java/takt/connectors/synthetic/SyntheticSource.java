package takt.connectors.synthetic;

import static takt.connectors.synthetic.SyntheticLog.BLOCK_RECORDS;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.RecordSink;
import takt.api.connector.Source;
import takt.api.connector.SourceContext;
import takt.api.connector.SourceReader;
import takt.connectors.Pins;
import takt.connectors.format.Format;

/** A synthetic log as a job's source. It ends with the batch in which the last phase ends. */
public final class SyntheticSource implements Source {
  private final SyntheticLog log;
  private final boolean paced;
  private final SourceContext context;

  public SyntheticSource(SyntheticLog log, boolean paced, SourceContext context) {
    this.log = log;
    this.paced = paced;
    this.context = context;
  }

  @Override
  public int partitions() {
    return log.partitions();
  }

  @Override
  public Map<String, String> identity() {
    return Map.of("profile", "one with " + Pins.fingerprint(log.profile().json()));
  }

  @Override
  public boolean paced() {
    return paced;
  }

  @Override
  public boolean cutsRepeatably() {
    return true;
  }

  @Override
  public boolean hasArrivalTimes() {
    return true;
  }

  @Override
  public boolean bounded() {
    return true;
  }

  @Override
  public OptionalLong estimatedRecords() {
    return OptionalLong.of(log.profile().records());
  }

  @Override
  public OptionalLong expectedRate() {
    Profile.Phase first = log.profile().phases().get(0);
    return OptionalLong.of(first.records() * 1000 / Math.max(1, first.durationMs()));
  }

  /** Its own first batches, which a reader can make at any time. */
  @Override
  public Optional<Source> forDryRun() {
    return Optional.of(this);
  }

  @Override
  public <T> Decoder<T> decoder(int partition, Class<T> type) {
    return Format.BINARY.decoder(type, context.optionalFields());
  }

  @Override
  public SourceReader open(List<Position> from, ReaderContext reader) {
    return new Reader();
  }

  private final class Reader implements SourceReader {
    private final byte[] block = new byte[BLOCK_RECORDS * SyntheticLog.RECORD_BYTES];
    private final long intervalMs = context.intervalMs();
    private final long lastBatch = log.batches(intervalMs) - 1;

    @Override
    public boolean isAlwaysReady() {
      return !paced;
    }

    @Override
    public Cut read(long batch, Position from, RecordSink into) {
      int partition = from.partition();
      long end = log.firstOffsetAt(partition, (batch + 1) * intervalMs);
      Position to = new Position(partition, end, 0);
      reread(from, to, into);
      long nextBatch;
      if (end < log.endOffset(partition)) {
        nextBatch = log.logTimeMicros(partition, end) / 1000 / intervalMs;
      } else {
        nextBatch = batch < lastBatch ? lastBatch : Cut.ENDED;
      }
      return new Cut(to, nextBatch, 0);
    }

    @Override
    public void reread(Position from, Position to, RecordSink into) {
      for (long offset = from.offset(); offset < to.offset(); offset += BLOCK_RECORDS) {
        int count = (int) Math.min(BLOCK_RECORDS, to.offset() - offset);
        log.read(from.partition(), offset, count, block, 0);
        into.acceptAll(offset, block, 0, SyntheticLog.RECORD_BYTES, count);
      }
    }
  }
}
