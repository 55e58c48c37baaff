package takt.server.gateway;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.client.DecideException;
import takt.client.Decision;
import takt.client.NoRoomException;
import takt.client.Room;
import takt.client.TaktClient;
import takt.kafka.ingest.KeyedRequest;
import takt.server.http.Call;
import takt.server.http.HttpError;
import takt.server.http.Query;
import takt.server.ingest.InputRules;

/**
 * Answers {@code POST /v1/decide/NAME}. Any coordinator does so, and needs neither the lead nor the
 * others. Nothing here blocks.
 */
public final class Decide implements Call.Handler, AutoCloseable {
  public static final String PATH = "/v1/decide/";
  public static final List<String> QUERY = List.of("source", "wait_ms");

  private static final Logger LOG = LoggerFactory.getLogger(Decide.class);
  private static final long USUAL_WAIT_MS = 10_000;
  private static final long LONGEST_WAIT_MS = 60_000;

  /** What a call takes beside its record. A job has room for about 16,000 small ones. */
  private static final int CALL_BYTES = 4_000;

  /** Beyond either, calls get 429. A job that stands still leaves room for the others. */
  private static final int MAX_BYTES_A_JOB = 64 << 20;

  private static final int MAX_BYTES = 192 << 20;

  /** Each takes a thread while it looks its job up. */
  private static final int MAX_DESKS = 1_024;

  private final TaktClient client;
  private final Supplier<Room> rooms;
  private final Map<Desk.Name, Desk> desks = new ConcurrentHashMap<>();
  private final Semaphore room = new Semaphore(Math.min(MAX_BYTES, Call.MAX_WAITING * CALL_BYTES));
  private final CallCounts counts = new CallCounts();

  /** The rooms are for making answers, and must never wait. */
  public Decide(TaktClient client, Supplier<Room> rooms) {
    this.rooms = rooms;
    this.client = client;
  }

  @Override
  public void handle(Call call, byte[] body) {
    Query query = call.query(QUERY);
    long waitMs = query.number("wait_ms", USUAL_WAIT_MS, LONGEST_WAIT_MS);
    KeyedRequest request = DecideRequests.of(call::header, body);
    Desk.Name name =
        new Desk.Name(call.path().substring(PATH.length()), query.text("source").orElse(""));
    if (desks.size() >= MAX_DESKS && !desks.containsKey(name)) {
      throw HttpError.notNow("this gateway serves " + MAX_DESKS + " sources already");
    }
    Desk desk = deskOf(name);
    Runnable leave = enter(desk, call.newRoom(), body.length);
    CompletableFuture<Decision> decision = new CompletableFuture<>();
    call.await(
        waitMs,
        () -> timeout(waitMs),
        () -> {
          decision.cancel(false);
          leave.run();
        });
    var unused = decision.whenComplete((found, failure) -> answer(call, found, failure));
    while (!desk.decide(request, decision, leave)) {
      desk = deskOf(name);
    }
  }

  @Override
  public void answered(int status, long tookNanos) {
    counts.add(status, tookNanos);
  }

  /** In Prometheus's text format. */
  public String metrics() {
    return counts.text();
  }

  @Override
  public void close() {
    desks.values().forEach(Desk::close);
  }

  private Desk deskOf(Desk.Name name) {
    return desks.computeIfAbsent(
        name, its -> new Desk(client, rooms.get(), its, desk -> desks.remove(its, desk)));
  }

  /**
   * The room is given back at the second run: once the call is answered, and its append is over.
   */
  private Runnable enter(Desk desk, Room memory, int recordBytes) {
    int sizeBytes = CALL_BYTES + recordBytes;
    long memoryBytes = (long) sizeBytes + recordBytes; // The append has a copy.
    memory.reserve(memoryBytes);
    if (desk.heldBytes.addAndGet(sizeBytes) > MAX_BYTES_A_JOB || !room.tryAcquire(sizeBytes)) {
      desk.heldBytes.addAndGet(-sizeBytes);
      memory.reserve(-memoryBytes);
      throw HttpError.notNow("too many calls wait at this gateway");
    }
    AtomicBoolean isHalfDone = new AtomicBoolean();
    return () -> {
      if (isHalfDone.getAndSet(true)) {
        desk.heldBytes.addAndGet(-sizeBytes);
        room.release(sizeBytes);
        memory.reserve(-memoryBytes);
      }
    };
  }

  private static void answer(Call call, @Nullable Decision decision, @Nullable Throwable failure) {
    if (decision != null) {
      try {
        call.reply(
            decision.json(),
            Map.of(
                Decision.BATCH_HEADER, decision.batch(),
                Decision.PARTITION_HEADER, (long) decision.partition(),
                Decision.OFFSET_HEADER, decision.offset()));
      } catch (NoRoomException e) {
        call.refuse(errorOf(DecideException.ofRows(decision.batch(), e)));
      }
    } else if (!(failure instanceof CancellationException)) {
      call.refuse(errorOf(Objects.requireNonNull(failure)));
    }
  }

  private static HttpError errorOf(Throwable failure) {
    if (failure instanceof HttpError error) {
      return error;
    } else if (failure instanceof DecideException refusal) {
      return new HttpError(refusal.status(), String.valueOf(refusal.getMessage()));
    } else if (failure instanceof IOException ofAppend) {
      return InputRules.errorOf(ofAppend, true);
    }
    LOG.error("A call for a decision has failed", failure);
    return new HttpError(
        500, "this is a bug, which the coordinator's log tells more of: " + failure);
  }

  private static HttpError timeout(long waitMs) {
    return new HttpError(
        504,
        "there is no decision after "
            + waitMs
            + " ms, so the outcome is open: the record may yet be scored. Send it again with the same "
            + InputRules.KEY_HEADER);
  }
}
