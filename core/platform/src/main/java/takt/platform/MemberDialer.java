package takt.platform;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import takt.base.EventLoop;
import takt.base.Messenger;
import takt.base.Metastore.Change;
import takt.base.Metastore.Missing;
import takt.base.Metastore.Outcome;
import takt.base.Metastore.Read;
import takt.base.Metastore.Unreachable;
import takt.platform.MetastoreMessages.Changed;
import takt.platform.MetastoreMessages.EndAllWatches;
import takt.platform.MetastoreMessages.EndWatch;
import takt.platform.MetastoreMessages.Hello;
import takt.platform.MetastoreMessages.ListAnswer;
import takt.platform.MetastoreMessages.ListCall;
import takt.platform.MetastoreMessages.Ping;
import takt.platform.MetastoreMessages.ReadAnswer;
import takt.platform.MetastoreMessages.ReadCall;
import takt.platform.MetastoreMessages.StartWatch;
import takt.platform.MetastoreMessages.Welcome;
import takt.platform.MetastoreMessages.WriteAnswer;
import takt.platform.MetastoreMessages.WriteCall;

/** Finds a session with the {@link MetastoreService} of one of Takt's own members. */
final class MemberDialer implements Dialer {
  private static final long PING_GAP_MS = 400;

  /** Counted, not timed, so that a node that was paused itself does not blame the member. */
  private static final int PINGS_UNANSWERED = 4;

  private final EventLoop loop;
  private final Messenger messenger;
  private final List<HostAndPort> members;
  private final Listener listener;
  private final Search search;
  private final SpareSessions spares;
  private @Nullable MemberSession current;

  /** Numbers searches and calls, so that a late answer matches nothing. */
  private long lastNumber;

  private long searchNumber;
  private int denials;

  MemberDialer(EventLoop loop, Messenger messenger, List<HostAndPort> members, Listener listener) {
    this.loop = loop;
    this.messenger = messenger;
    this.members = members;
    this.listener = listener;
    search =
        new Search(loop, members, to -> messenger.send(to.toString(), new Hello(searchNumber)));
    spares = new SpareSessions(loop, messenger, members, () -> ++lastNumber, this::moveTo);
    messenger.on(Welcome.class, (from, welcome) -> welcomed(from.address(), welcome));
    messenger.on(Ping.class, (from, ping) -> ifCurrent(from.address(), s -> s.unanswered = 0));
    messenger.on(Changed.class, (from, change) -> changed(from.address(), change));
    messenger.on(
        ReadAnswer.class, (from, a) -> ifCurrent(from.address(), s -> s.answer(a.call(), a)));
    messenger.on(
        ListAnswer.class, (from, a) -> ifCurrent(from.address(), s -> s.answer(a.call(), a)));
    messenger.on(
        WriteAnswer.class, (from, a) -> ifCurrent(from.address(), s -> s.answer(a.call(), a)));
    messenger.onBroken(
        (address, refused) -> {
          search.failed(refused ? "nothing listens at " + address : "no link to " + address);
          spares.broken(address);
          ifCurrent(address, session -> drop("the link broke"));
        });
  }

  /**
   * A member hung up after the proofs. One that dies just then looks the same, so once is no proof.
   */
  void denied(String reason) {
    if (lastNumber == 0 && ++denials >= 2 * members.size()) {
      throw new SetupException("the metastore at " + members + " " + reason);
    }
  }

  private void ifCurrent(String address, Consumer<MemberSession> action) {
    if (current != null && current.address.equals(address)) {
      action.accept(current);
    }
  }

  private void welcomed(String address, Welcome welcome) {
    if (current != null) {
      spares.welcomed(address, welcome.search());
    } else if (welcome.search() == searchNumber) {
      moveTo(address);
    }
  }

  private void changed(String address, Changed change) {
    if (current != null) {
      spares.changed(address, change);
      ifCurrent(address, session -> listener.changed(change.path(), change.zxid()));
    }
  }

  /** A member that is left for being late keeps its watches, as a spare. */
  private void moveTo(String address) {
    MemberSession late = current;
    MemberSession next = new MemberSession(address);
    current = next;
    searchNumber = ++lastNumber;
    spares.sessionBegan(address);
    if (late != null) {
      late.pinger.cancel();
      search.lost(HostAndPort.parse(late.address), "another member answers sooner");
      listener.lost();
    }
    search.found(HostAndPort.parse(address));
    listener.connected(next);
  }

  @Override
  public void search() {
    if (current == null) {
      search.start();
    }
  }

  @Override
  public void drop(String reason) {
    MemberSession dropped = current;
    if (dropped != null) {
      current = null;
      dropped.pinger.cancel();
      spares.sessionEnded();
      messenger.send(dropped.address, new EndAllWatches());
      search.lost(HostAndPort.parse(dropped.address), reason);
      listener.lost();
    }
  }

  /** The sockets close with the loop. */
  @Override
  public void close() {}

  private final class MemberSession implements Session {
    final String address;
    final Map<Long, Consumer<Record>> awaited = new HashMap<>();
    EventLoop.Timer pinger;
    int unanswered;

    MemberSession(String address) {
      this.address = address;
      pinger = loop.schedule(PING_GAP_MS, this::ping);
    }

    private void ping() {
      if (++unanswered > PINGS_UNANSWERED) {
        drop("it is silent, or has no quorum");
      } else {
        messenger.send(address, new Ping());
        spares.tick();
        pinger = loop.schedule(PING_GAP_MS, this::ping);
      }
    }

    private <A> void call(LongFunction<Record> call, Class<A> answerType, Consumer<A> answer) {
      awaited.put(++lastNumber, message -> answer.accept(answerType.cast(message)));
      messenger.send(address, call.apply(lastNumber));
      spares.called();
    }

    void answer(long call, Record message) {
      Consumer<Record> answer = awaited.remove(call);
      if (answer != null) {
        spares.answered(!awaited.isEmpty());
        answer.accept(message);
      }
    }

    @Override
    public void read(String path, boolean latest, Consumer<Read> answer) {
      call(
          number -> new ReadCall(number, path, latest),
          ReadAnswer.class,
          a -> {
            Read none = a.reached() ? new Missing() : new Unreachable();
            answer.accept(a.found() != null ? a.found() : none);
          });
    }

    @Override
    public void list(String path, Consumer<Optional<List<String>>> answer) {
      call(
          number -> new ListCall(number, path),
          ListAnswer.class,
          a -> answer.accept(Optional.ofNullable(a.names())));
    }

    @Override
    public void write(List<Change> changes, Consumer<Outcome> answer) {
      call(
          number -> new WriteCall(number, changes.stream().map(EncodedChange::of).toList()),
          WriteAnswer.class,
          a -> answer.accept(a.outcome()));
    }

    @Override
    public void watch(String path) {
      messenger.send(address, new StartWatch(path));
      spares.watch(path);
    }

    @Override
    public void unwatch(String path) {
      messenger.send(address, new EndWatch(path));
      spares.unwatch(path);
    }
  }
}
