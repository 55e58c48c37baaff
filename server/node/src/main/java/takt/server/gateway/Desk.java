package takt.server.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.client.Decision;
import takt.client.Room;
import takt.client.TaktClient;
import takt.client.TaktException;
import takt.engine.job.JobRecord;
import takt.kafka.ingest.KeyedRequest;
import takt.platform.Daemons;
import takt.server.http.HttpError;
import takt.server.http.Vital;

/**
 * Takes the calls for one name of a job and a source, whichever job has that name. While its {@link
 * Inlet} takes calls, they wait for nothing. Before a call is refused for good, a thread looks at
 * the metastore and the topic anew, since the caller may just have changed them. Thread-safe.
 */
final class Desk {
  private static final Duration METASTORE_PATIENCE = Duration.ofSeconds(5);

  /** The source is empty if it has no name. */
  record Name(String job, String source) {}

  private record Waiting(
      KeyedRequest request, CompletableFuture<Decision> decision, Runnable appended) {
    void refuse(Throwable why) {
      decision.completeExceptionally(why);
      appended.run();
    }
  }

  /** What its calls take of the gateway's room. */
  final AtomicLong heldBytes = new AtomicLong();

  private final TaktClient client;
  private final Room room;
  private final Name name;
  private final Consumer<Desk> unlist;
  private final List<Waiting> waiting = new ArrayList<>();
  private volatile @Nullable Inlet inlet;
  private boolean isLooking;
  private boolean closed;

  /**
   * @param unlist is called once it has no job, and takes no more calls
   */
  Desk(TaktClient client, Room room, Name name, Consumer<Desk> unlist) {
    this.client = client;
    this.room = room;
    this.name = name;
    this.unlist = unlist;
  }

  /**
   * Returns false, and does nothing, if it has been closed.
   *
   * @param appended is run once the request is no longer needed
   */
  boolean decide(KeyedRequest request, CompletableFuture<Decision> decision, Runnable appended) {
    Inlet open = inlet;
    if (open != null
        && open.isCurrent()
        && !open.doubtsKeys()
        && open.lastingRefusal(request).isEmpty()) {
      open.decide(request, decision, appended);
      return true;
    }
    synchronized (this) {
      if (!closed) {
        waiting.add(new Waiting(request, decision, appended));
        lookAgain();
      }
      return !closed;
    }
  }

  synchronized void close() {
    closed = true;
    unlist.accept(this);
    closeInlet();
  }

  private synchronized void lookAgain() {
    if (!isLooking && !closed) {
      isLooking = true;
      Daemons.start("gateway-lookup", Vital.task(this::serveWaiting));
    }
  }

  /** Calls share a look, but never one that began before they came. */
  private void serveWaiting() {
    for (List<Waiting> calls = takeWaiting(); !calls.isEmpty(); calls = takeWaiting()) {
      try {
        Inlet open = look(calls);
        for (Waiting call : calls) {
          open.lastingRefusal(call.request)
              .ifPresentOrElse(
                  call::refuse, () -> open.decide(call.request, call.decision, call.appended));
        }
      } catch (IOException | TaktException e) {
        calls.forEach(call -> call.refuse(HttpError.notNow(String.valueOf(e.getMessage()))));
      } catch (IllegalArgumentException e) {
        calls.forEach(call -> call.refuse(new HttpError(400, String.valueOf(e.getMessage()))));
      } catch (RuntimeException e) {
        calls.forEach(call -> call.refuse(e));
      }
    }
  }

  private synchronized List<Waiting> takeWaiting() {
    List<Waiting> calls = List.copyOf(waiting);
    waiting.clear();
    isLooking = !calls.isEmpty();
    Inlet open = inlet;
    if (!isLooking && (open == null || !open.isCurrent())) {
      close();
    }
    return calls;
  }

  private Inlet look(List<Waiting> calls) throws IOException {
    JobRecord job =
        client
            .catalog()
            .withPatience(METASTORE_PATIENCE)
            .latestJob(name.job)
            .orElseThrow(() -> new HttpError(404, "the cluster has no job '" + name.job + "'"));
    Inlet open = inlet;
    if (open == null || !open.isFor(job)) {
      closeInlet();
      open = Inlet.open(client, room, job, name.source, this::lookAgain);
      inlet = open;
    }
    open.catchUp(calls.stream().map(Waiting::request).toList());
    return open;
  }

  private synchronized void closeInlet() {
    Inlet open = inlet;
    inlet = null;
    if (open != null) {
      open.close();
    }
  }
}
