package takt.platform;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import takt.base.Metastore.Change;
import takt.base.Metastore.Outcome;
import takt.base.Metastore.Read;

/**
 * Keeps at most one session with the metastore. A session counts once its member has written
 * through a quorum. The member then has all that was committed before, so nothing read from it is
 * older than what an earlier session saw. Everything here happens on the loop.
 */
interface Dialer {
  long UNPLACED = -1;

  /** Looks for a session, unless there is one or the search is under way. */
  void search();

  /** Gives up the current session. */
  void drop(String reason);

  void close();

  /** Calls are sent once, in order. None is answered after the session is lost. */
  interface Session {
    void read(String path, boolean latest, Consumer<Read> answer);

    void list(String path, Consumer<Optional<List<String>>> answer);

    void write(List<Change> changes, Consumer<Outcome> answer);

    /**
     * Reports a change once the watch stands, since earlier ones were missed, and then each one.
     */
    void watch(String path);

    void unwatch(String path);
  }

  /** Hears of sessions. */
  interface Listener {
    void connected(Session session);

    void lost();

    /**
     * @param zxid the change's place among all writes, the same on every member; {@link #UNPLACED}
     *     if a change may only have been missed
     */
    void changed(String path, long zxid);
  }
}
