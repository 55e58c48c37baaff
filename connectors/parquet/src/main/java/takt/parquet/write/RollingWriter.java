package takt.parquet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.api.connector.Rows;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.SinkContext;
import takt.parquet.place.Place;
import takt.runtime.rows.Output;

/**
 * Gathers each output's rows in a file, and commits once one is large or old enough. Until then the
 * rows are safe in the job's stored output, from which the next writer takes them again.
 */
final class RollingWriter implements ShardWriter {
  private static final Logger LOG = LoggerFactory.getLogger(RollingWriter.class);

  /** A commit without rows costs four requests, and only lets the job drop empty batches. */
  static final long IDLE_COMMIT_MS = 30_000;

  private final SinkPin pin;
  private final Place place;
  private final SinkContext context;
  private final LongSupplier nanoClock;
  private final Ledger.@Nullable Claim claim;
  private final ShardProgress claimedAt;
  private final long lastWriter;
  private final Table[] tables;
  private final List<Ledger.Move> staged = new ArrayList<>();
  private boolean hasRows;
  private boolean isFull;
  private boolean hasWarned;

  /** When the first row came, or without one, when the last commit was. */
  private long sinceNanos;

  /** One output's part in the open transaction. */
  private static final class Table {
    final ColumnType type;
    final Shredder shredder;
    @Nullable DataFile file;
    long firstBatch;
    int files;

    Table(ColumnType type, SinkPin.Precision precision) {
      this.type = type;
      shredder = new Shredder(type, precision);
    }
  }

  private RollingWriter(
      SinkPin pin,
      Place place,
      SinkContext context,
      LongSupplier nanoClock,
      Ledger.@Nullable Claim claim) {
    this.pin = pin;
    this.place = place;
    this.context = context;
    this.nanoClock = nanoClock;
    this.claim = claim;
    claimedAt = claim == null ? ShardProgress.START : claim.last().progress();
    lastWriter = claim == null ? 0 : claim.last().writer();
    tables =
        pin.tables().stream().map(type -> new Table(type, pin.precision())).toArray(Table[]::new);
    sinceNanos = nanoClock.getAsLong();
  }

  /** A submit also claims under ids that the job may once have had, only to see their progress. */
  static RollingWriter claim(SinkPin pin, Place place, SinkContext context, LongSupplier nanoClock)
      throws IOException {
    Ledger ledger = new Ledger(place, context.jobId());
    Optional<Ledger.Claim> claim = ledger.claim();
    if (claim.isEmpty() && context.jobId() == pin.job()) {
      throw new IOException(
          "%s lacks %s, which the submit has made; every worker must see the same files there, and those must stay"
              .formatted(place, ledger.folder()));
    }
    return new RollingWriter(pin, place, context, nanoClock, claim.orElse(null));
  }

  @Override
  public ShardProgress claimedAt() {
    return claimedAt;
  }

  @Override
  public OptionalLong lastWriter() {
    return OptionalLong.of(lastWriter);
  }

  @Override
  public void write(long batch, int output, Rows rows) throws IOException {
    Table table = tables[output];
    while (rows.next()) {
      try {
        table.shredder.take(rows);
        add(table, batch);
      } catch (MisfitException e) {
        reject(batch, output, rows, String.valueOf(e.getMessage()));
      }
    }
  }

  private void reject(long batch, int output, Rows row, String why) throws IOException {
    String reason = "output '%s': %s".formatted(tables[output].type.name(), why);
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn(
          "Job '{}' has rows that Parquet cannot hold, which go to {}/{}: {}",
          context.jobName(),
          place,
          Output.REJECTS,
          reason);
    }
    boolean hasOrigin = context.outputs().get(output).hasOrigin();
    Table rejects = tables[tables.length - 1];
    rejects.shredder.takeValues(
        batch,
        hasOrigin ? row.getLong(1) : -1,
        hasOrigin ? row.getLong(2) : -1,
        reason,
        new String(row.json(), UTF_8));
    add(rejects, batch);
  }

  private void add(Table table, long batch) throws IOException {
    if (!hasRows) {
      hasRows = true;
      sinceNanos = nanoClock.getAsLong();
    }
    DataFile file = table.file;
    if (file == null) {
      file = new DataFile(table.shredder, pin.compression(), pin.rollBytes());
      table.file = file;
      table.firstBatch = batch;
    }
    file.add();
    isFull |= file.sizeBytes() >= pin.rollBytes();
    // A cut at the very size would leave a tiny file for the rest of each transaction.
    if (file.sizeBytes() >= pin.rollBytes() + pin.rollBytes() / 2) {
      stage(table);
    }
  }

  private void stage(Table table) throws IOException {
    try (DataFile file = table.file) {
      table.file = null;
      if (file != null) {
        Ledger.Move names = held().namesOf(table.type.name(), table.firstBatch, table.files++);
        place.write(names.from(), file.finish());
        staged.add(names);
      }
    }
  }

  @Override
  public boolean wantsCommit() {
    long ageMs = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - sinceNanos);
    return isFull || ageMs >= (hasRows ? pin.rollMs() : Math.min(pin.rollMs(), IDLE_COMMIT_MS));
  }

  @Override
  public void commit(ShardProgress progress) throws IOException {
    for (Table table : tables) {
      stage(table);
      table.files = 0;
    }
    held().commit(progress, context.writer(), List.copyOf(staged));
    staged.clear();
    hasRows = false;
    isFull = false;
    sinceNanos = nanoClock.getAsLong();
  }

  private Ledger.Claim held() throws IOException {
    if (claim == null) {
      throw new IOException(place + " is not the sink of job '" + context.jobName() + "'");
    }
    return claim;
  }

  /** Staged files stay, since a commit that threw may count. The next claim sees to them. */
  @Override
  public void close() throws IOException {
    for (Table table : tables) {
      if (table.file != null) {
        table.file.close();
      }
    }
  }
}
