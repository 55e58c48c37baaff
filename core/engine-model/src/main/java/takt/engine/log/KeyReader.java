package takt.engine.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.base.Messenger;
import takt.base.World;
import takt.engine.meta.Scope;

/**
 * Finds a worker that has a key's live state, without a coordinator. It asks the one that last
 * answered, which names the owner if it is not that itself. Each refusal without a name, and each
 * pause, has two more asked, so a search also reaches a partner. Used on the loop.
 */
public final class KeyReader {
  /** After this long the caller should look whether the job still runs the same code. */
  public static final long PATIENCE_MS = 1_000;

  private static final long NEXT_WORKER_MS = 60;
  private static final int MAX_KNOWN_JOBS = 1_000;

  private final World world;
  private final Messenger messenger;
  private final Map<Long, Search> searches = new HashMap<>();
  private final Map<Long, String> lastOwnerOfJob = new HashMap<>();

  public KeyReader(World world, Messenger messenger) {
    this.world = world;
    this.messenger = messenger;
    messenger.on(
        KeyRead.Answer.class,
        (from, answer) -> with(answer.ticket(), search -> search.found(from.address(), answer)));
    messenger.on(
        KeyRead.NotHere.class,
        (from, refusal) -> with(refusal.ticket(), search -> search.goOn(refusal.owner())));
  }

  /**
   * @param workers the addresses of all that may have it
   * @param done gets null if none has answered within {@link #PATIENCE_MS}
   */
  public void read(
      KeyRead.Query query, List<String> workers, Consumer<KeyRead.@Nullable Answer> done) {
    Search search = new Search(new KeyRead.Ask(world.random().nextLong(), query), workers, done);
    searches.put(search.ask.ticket(), search);
    search.scope.after(PATIENCE_MS, () -> search.end(null));
    search.goOn(lastOwnerOfJob.get(query.job()));
    search.widenLater();
  }

  private void with(long ticket, Consumer<Search> action) {
    Search search = searches.get(ticket);
    if (search != null) {
      action.accept(search);
    }
  }

  private final class Search {
    final Scope scope = new Scope(world);
    final KeyRead.Ask ask;
    private final Consumer<KeyRead.@Nullable Answer> done;
    private final Deque<String> others;
    private final Set<String> asked = new HashSet<>();

    Search(KeyRead.Ask ask, List<String> workers, Consumer<KeyRead.@Nullable Answer> done) {
      this.ask = ask;
      this.done = done;
      others = new ArrayDeque<>(workers);
    }

    void goOn(@Nullable String likely) {
      if (likely != null) {
        maybeAsk(likely);
      } else {
        // From both ends, since partners may be in the two halves of the list.
        while (!others.isEmpty() && !maybeAsk(others.removeFirst())) {}
        while (!others.isEmpty() && !maybeAsk(others.removeLast())) {}
      }
    }

    void widenLater() {
      scope.after(
          NEXT_WORKER_MS,
          () -> {
            goOn(null);
            widenLater();
          });
    }

    private boolean maybeAsk(String worker) {
      boolean isNew = asked.add(worker);
      if (isNew) {
        messenger.send(worker, ask);
      }
      return isNew;
    }

    void found(String owner, KeyRead.Answer answer) {
      if (lastOwnerOfJob.size() >= MAX_KNOWN_JOBS) {
        lastOwnerOfJob.clear();
      }
      lastOwnerOfJob.put(ask.query().job(), owner);
      end(answer);
    }

    void end(KeyRead.@Nullable Answer answer) {
      scope.close();
      searches.remove(ask.ticket());
      done.accept(answer);
    }
  }
}
