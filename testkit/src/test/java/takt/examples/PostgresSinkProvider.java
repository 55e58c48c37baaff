package takt.examples;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.OptionalLong;
import java.util.Properties;
import takt.api.connector.Rows;
import takt.api.connector.ShardProgress;
import takt.api.connector.ShardWriter;
import takt.api.connector.Sink;
import takt.api.connector.SinkContext;
import takt.api.connector.SinkContext.Column;
import takt.api.connector.SinkProvider;

/**
 * Serves {@code postgres:FILE}, and writes a job's first output to a table of the same name. The
 * file has the JDBC {@code url}, {@code user} and {@code password}. It is read anew for each
 * connection, so a password can change.
 */
public final class PostgresSinkProvider implements SinkProvider {
  private static final String VERSION = "1 ";

  @Override
  public String scheme() {
    return "postgres";
  }

  @Override
  public String pin(String address, SinkContext job) throws IOException {
    String file = address.substring("postgres:".length());
    SinkContext.Output output = job.outputs().get(0);
    String columns =
        output.columns().stream()
            .map(column -> quote(column.name()) + " " + sqlType(column))
            .collect(joining(", "));
    try (Connection db = connect(file);
        Statement sql = db.createStatement()) {
      sql.execute("create table if not exists " + quote(output.name()) + " (" + columns + ")");
      sql.execute(
          "create table if not exists takt_progress (job bigint primary key, writer bigint, next_batch bigint, filled_by bigint default 0)");
    } catch (SQLException e) {
      throw new IOException("cannot prepare PostgreSQL: " + e.getMessage(), e);
    }
    return VERSION + file;
  }

  /** The table may be an exported job's, whose code had fewer columns. */
  @Override
  public String pinFrom(String address, String facts, SinkContext job) throws IOException {
    return widen(pin(address, job), job, job);
  }

  @Override
  public String widen(String pinned, SinkContext before, SinkContext after) throws IOException {
    SinkContext.Output output = after.outputs().get(0);
    try (Connection db = connect(pinned.substring(VERSION.length()));
        Statement sql = db.createStatement()) {
      for (Column column : output.columns()) {
        sql.execute(
            "alter table %s add column if not exists %s %s"
                .formatted(quote(output.name()), quote(column.name()), sqlType(column)));
      }
    } catch (SQLException e) {
      throw new IOException("cannot add columns in PostgreSQL: " + e.getMessage(), e);
    }
    return pinned;
  }

  @Override
  public Sink open(String pinned, SinkContext job) {
    return shard -> new Writer(connect(pinned.substring(VERSION.length())), job);
  }

  private static Connection connect(String file) throws IOException {
    Properties settings = new Properties();
    settings.setProperty("reWriteBatchedInserts", "true");
    settings.setProperty("socketTimeout", "60");
    // A writer that freezes in a commit must not keep its successor out for good.
    settings.setProperty("options", "-c idle_in_transaction_session_timeout=30s");
    try (Reader in = Files.newBufferedReader(Path.of(file))) {
      settings.load(in);
      return DriverManager.getConnection(settings.getProperty("url"), settings);
    } catch (SQLException e) {
      throw new IOException("cannot reach PostgreSQL: " + e.getMessage(), e);
    }
  }

  private static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  private static String sqlType(Column column) {
    return switch (column.type()) {
      case INTEGER -> "bigint";
      case DOUBLE -> "double precision";
      case BOOLEAN -> "boolean";
      case TEXT, JSON -> "text";
    };
  }

  private static final class Writer implements ShardWriter {
    private final Connection db;
    private final List<Column> columns;
    private final PreparedStatement insert;
    private final PreparedStatement advance;
    private final ShardProgress claimedAt;
    private final long filledBy;

    /**
     * Raising the writer's number fences all earlier writers, and waits for one that is committing.
     */
    Writer(Connection db, SinkContext job) throws IOException {
      this.db = db;
      columns = job.outputs().get(0).columns();
      try (PreparedStatement claim =
          db.prepareStatement(
              "insert into takt_progress values (?, 1, 0) on conflict (job) do update set writer = takt_progress.writer + 1 returning writer, next_batch, filled_by")) {
        claim.setLong(1, job.jobId());
        ResultSet found = claim.executeQuery();
        found.next();
        claimedAt = new ShardProgress(found.getLong(2), found.getLong(2));
        filledBy = found.getLong(3);
        advance =
            db.prepareStatement(
                "update takt_progress set next_batch = ?, filled_by = ? where job = ? and writer = ?");
        advance.setLong(2, job.writer());
        advance.setLong(3, job.jobId());
        advance.setLong(4, found.getLong(1));
        insert =
            db.prepareStatement(
                "insert into %s (%s) values (%s)"
                    .formatted(
                        quote(job.outputs().get(0).name()),
                        columns.stream().map(column -> quote(column.name())).collect(joining(", ")),
                        columns.stream().map(column -> "?").collect(joining(", "))));
        db.setAutoCommit(false);
      } catch (SQLException e) {
        close();
        throw new IOException(e.getMessage(), e);
      }
    }

    @Override
    public ShardProgress claimedAt() {
      return claimedAt;
    }

    @Override
    public OptionalLong lastWriter() {
      return OptionalLong.of(filledBy);
    }

    @Override
    public void write(long batch, int output, Rows rows) throws IOException {
      try {
        while (output == 0 && rows.next()) {
          for (int i = 0; i < columns.size(); i++) {
            insert.setObject(i + 1, rows.isNull(i) ? null : cell(rows, i));
          }
          insert.addBatch();
        }
        insert.executeBatch();
      } catch (SQLException e) {
        throw new IOException(e.getMessage(), e);
      }
    }

    private Object cell(Rows rows, int column) {
      return switch (columns.get(column).type()) {
        case INTEGER -> Long.valueOf(rows.getLong(column));
        case DOUBLE -> Double.valueOf(rows.getDouble(column));
        case BOOLEAN -> Boolean.valueOf(rows.getBoolean(column));
        // PostgreSQL's text cannot hold a NUL.
        case TEXT, JSON -> rows.getText(column).replace('\0', '\uFFFD');
      };
    }

    /** The rows and the progress are one transaction, which only the latest writer can commit. */
    @Override
    public void commit(ShardProgress progress) throws IOException {
      try {
        advance.setLong(1, progress.nextBatch());
        if (advance.executeUpdate() != 1) {
          throw new IOException("another writer has taken over");
        }
        db.commit();
      } catch (SQLException e) {
        throw new IOException(e.getMessage(), e);
      }
    }

    @Override
    public void close() throws IOException {
      try {
        db.close();
      } catch (SQLException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
  }
}
