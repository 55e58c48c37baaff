package takt.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.client.Batch;
import takt.client.JobReader;
import takt.client.Reading;
import takt.client.Room;
import takt.client.TaktClient;
import takt.runtime.RowReader;

/** Gives the status page a few of the latest rejects among some batches, each cut short. */
final class RejectSamples {
  private static final int ROWS = 8;
  private static final int MAX_CHARACTERS = 4_000;
  private static final long MAX_BATCHES = 20_000;
  private static final Duration STALL_LIMIT = Duration.ofSeconds(4);

  private record Reject(
      long batch, long partition, long offset, @Nullable String reason, @Nullable String record) {}

  /**
   * @param fromBatch the first that was searched; the page asks again for earlier ones
   */
  private record Sample(long fromBatch, List<Reject> rejects) {}

  private final TaktClient client;
  private final Turns readers = new Turns(2, STALL_LIMIT, "other pages are reading rejects");

  RejectSamples(TaktClient client) {
    this.client = client;
  }

  void addTo(HttpRoutes routes) {
    routes.add("GET", "/page/rejects/{name}", this::sample, "from_batch", "through_batch");
  }

  private void sample(Request request) throws IOException {
    String job = request.path("name");
    long through = request.number("through_batch", 0, Long.MAX_VALUE);
    long from = Math.max(request.number("from_batch", 0, through), through - MAX_BATCHES);
    List<Reject> rejects = new ArrayList<>();
    try (Turns.Turn unused = readers.take()) {
      Deque<Long> batches =
          lastWithRejects(job, Reading.from(from).through(through), request.room());
      while (!batches.isEmpty() && rejects.size() < ROWS) {
        addRows(job, batches.removeLast(), rejects, request.room());
      }
    }
    request.reply(200, new Sample(from, rejects));
  }

  private Deque<Long> lastWithRejects(String job, Reading range, Room room) {
    Deque<Long> batches = new ArrayDeque<>();
    try (JobReader reader = open(job, range.withoutRows(), room)) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        if (batch.rejects() > 0 && batches.add(batch.number()) && batches.size() > ROWS) {
          batches.removeFirst();
        }
      }
    }
    return batches;
  }

  private void addRows(String job, long batch, List<Reject> rejects, Room room) {
    try (Room.Part own = room.part();
        JobReader reader = open(job, Reading.from(batch).through(batch), own)) {
      RowReader row = new RowReader(reader.narrowTo("rejects"));
      byte[] rows = reader.next() == null ? null : reader.nextRows();
      for (; rows != null && rejects.size() < ROWS; rows = reader.nextRows()) {
        for (row.open(rows); rejects.size() < ROWS && row.next(); ) {
          rejects.add(
              new Reject(
                  row.getLong(0), row.getLong(1), row.getLong(2), start(row, 3), start(row, 4)));
        }
      }
    }
  }

  private JobReader open(String job, Reading reading, Room room) {
    JobReader reader = client.read(client.catalog().jobOrThrow(job), reading, room);
    reader.giveUpAfter(STALL_LIMIT);
    return reader;
  }

  private static @Nullable String start(RowReader row, int column) {
    if (row.isNull(column)) {
      return null;
    }
    byte[] utf8 = row.getUtf8(column);
    String text = new String(utf8, 0, Math.min(utf8.length, 4 * MAX_CHARACTERS), UTF_8);
    return text.length() <= MAX_CHARACTERS ? text : text.substring(0, MAX_CHARACTERS) + "…";
  }
}
