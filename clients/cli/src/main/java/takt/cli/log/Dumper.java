package takt.cli.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import takt.api.Lenient;
import takt.api.RejectedException;
import takt.api.connector.Cut;
import takt.api.connector.Decoder;
import takt.api.connector.Position;
import takt.api.connector.ReaderContext;
import takt.api.connector.Source;
import takt.api.connector.SourceReader;

/** Writes a bounded source's transactions as CSV, in the order (batch, partition, offset). */
final class Dumper {
  private static final int FLUSH_CHARS = 64 << 10;

  /** A transaction as it is decoded, valid or not. */
  record Fields(
      long txnId,
      long timeMs,
      long card,
      long merchant,
      long amountCents,
      int mcc,
      short country,
      byte channel,
      @Lenient @Nullable Byte label) {}

  private record Due(long batch, Position from) {}

  private final OutputStream out;
  private final StringBuilder text = new StringBuilder();
  private long failures;
  private @Nullable String firstFailure;

  private Dumper(OutputStream out) {
    this.out = out;
  }

  /** Returns a warning if some records could not be decoded. */
  static Optional<String> dump(Source source, OutputStream out) throws IOException {
    List<Position> starts = new ArrayList<>();
    List<Decoder<Fields>> decoders = new ArrayList<>();
    PriorityQueue<Due> queue =
        new PriorityQueue<>(
            Comparator.comparingLong(Due::batch).thenComparingInt(due -> due.from().partition()));
    for (int partition = 0; partition < source.partitions(); partition++) {
      starts.add(source.start(partition));
      decoders.add(source.decoder(partition, Fields.class));
      queue.add(new Due(0, starts.get(partition)));
    }
    Dumper dumper = new Dumper(out);
    dumper.text.append(
        "batch,partition,offset,txn_id,time_ms,card,merchant,amount_cents,mcc,country,channel,label\n");
    ReaderContext allIsDue = new ReaderContext(0, () -> Long.MAX_VALUE, () -> {});
    try (SourceReader reader = source.open(starts, allIsDue)) {
      while (!queue.isEmpty()) {
        Due due = queue.remove();
        Decoder<Fields> decoder = decoders.get(due.from().partition());
        Cut cut =
            reader.read(
                due.batch(),
                due.from(),
                (offset, bytes, start, length) -> {
                  try {
                    dumper.line(due, offset, decoder.decodeAt(offset, bytes, start, length));
                  } catch (IOException | RejectedException e) {
                    dumper.undecodable(due, offset, e);
                  }
                });
        if (cut.nextBatch() != Cut.ENDED) {
          queue.add(new Due(cut.nextBatch(), cut.end()));
        }
      }
    }
    dumper.flush();
    return Optional.ofNullable(dumper.firstFailure)
        .map(
            first ->
                "records that cannot be decoded: " + dumper.failures + "; the first is " + first);
  }

  private void undecodable(Due due, long offset, Exception why) {
    if (failures++ == 0) {
      firstFailure =
          "partition %d, offset %d: %s".formatted(due.from().partition(), offset, why.getMessage());
    }
    line(due, offset, null);
  }

  private void line(Due due, long offset, @Nullable Fields fields) {
    cell(due.batch()).cell(due.from().partition()).cell(offset);
    if (fields == null) {
      text.append(",,,,,,,,");
    } else {
      cell(fields.txnId()).cell(fields.timeMs()).cell(fields.card()).cell(fields.merchant());
      cell(fields.amountCents()).cell(fields.mcc()).cell(fields.country()).cell(fields.channel());
      text.append(Objects.toString(fields.label(), ""));
    }
    if (text.append('\n').length() >= FLUSH_CHARS) {
      flush();
    }
  }

  private Dumper cell(long value) {
    text.append(value).append(',');
    return this;
  }

  private void flush() {
    try {
      out.write(text.toString().getBytes(US_ASCII));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    text.setLength(0);
  }
}
