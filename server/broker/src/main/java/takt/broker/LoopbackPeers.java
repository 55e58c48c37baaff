package takt.broker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.broker.SocketLists.Ends;

/**
 * Tells whether a connection over loopback comes from this process's user or from root, who can
 * both read a broker's files anyway. Thread-safe.
 *
 * <p>One thread reads the {@link Users} of all who have asked since its last reading. Linux names a
 * socket only by its ends, which another can have once it is gone. So a reading counts for a
 * connection only if it began after that was accepted, and ended before that was reset.
 */
final class LoopbackPeers {
  private static final Logger LOG = LoggerFactory.getLogger(LoopbackPeers.class);

  /** A list that changes while it is read can skip a socket. */
  private static final int READINGS = 3;

  /** Each holds a file descriptor. Whoever asks beyond that waits for a place. */
  private static final int MOST_ASKING = 1_024;

  private record Question(Ends ends, int misses, CompletableFuture<Boolean> answer) {}

  /** A {@link SocketLookUp}, or else the {@link SocketLists}. */
  interface Users {
    /** Whether each socket is of this process's user or root. One that is not found is left out. */
    Map<Ends, Boolean> areOwners(Set<Ends> wanted) throws IOException;
  }

  private static final Users OF_SYSTEM =
      SocketLookUp.ifItWorks().orElse(listedIn(SocketLists.PROC));

  private final Users users;
  private final Predicate<InetAddress> isElsewhere;
  private final Executor reader;
  private final Semaphore places = new Semaphore(MOST_ASKING);
  private final BlockingQueue<Question> questions = new LinkedBlockingQueue<>();

  LoopbackPeers() {
    this(oneReaderWhileNeeded());
  }

  LoopbackPeers(Executor reader) {
    this(OF_SYSTEM, LoopbackPeers::isInAnotherNamespace, reader);
  }

  LoopbackPeers(Path proc, Predicate<InetAddress> isElsewhere, Executor reader) {
    this(listedIn(proc), isElsewhere, reader);
  }

  private LoopbackPeers(Users users, Predicate<InetAddress> isElsewhere, Executor reader) {
    this.users = users;
    this.isElsewhere = isElsewhere;
    this.reader = reader;
  }

  /**
   * Whether a loopback address is not this network namespace's own. Its sockets are then in no list
   * here, and only an administrator can have routed it here.
   */
  static boolean isInAnotherNamespace(InetAddress address) {
    try {
      Optional<String> refusal = refusalToBind(new InetSocketAddress(address, 0));
      // Any user can cause the other refusal, by taking all ports.
      return address.isLoopbackAddress() && refusal.isPresent() && !refusal.equals(portIsTaken());
    } catch (IOException e) {
      LOG.debug("{} counts as this namespace's, since that cannot be tried", address, e);
      return false;
    }
  }

  /** Whether what comes over a connection is the owner's. The channel must not block. */
  CompletableFuture<Boolean> mayObey(SocketChannel accepted) {
    return isReset(accepted)
        ? CompletableFuture.completedFuture(false)
        : mayAnswer(accepted.socket()).thenApply(owners -> owners && !isReset(accepted));
  }

  /** Whether an answer would reach nobody but the owner. On a reset connection it reaches none. */
  CompletableFuture<Boolean> mayAnswer(Socket accepted) {
    var ends =
        new Ends(
            new InetSocketAddress(accepted.getInetAddress(), accepted.getPort()),
            new InetSocketAddress(accepted.getLocalAddress(), accepted.getLocalPort()));
    var answer = new CompletableFuture<Boolean>();
    places.acquireUninterruptibly();
    ask(new Question(ends, 0, answer));
    return answer;
  }

  private static Users listedIn(Path proc) {
    return wanted -> SocketLists.areOwners(proc, wanted);
  }

  private void ask(Question question) {
    questions.add(question);
    reader.execute(this::answerAll);
  }

  private void answerAll() {
    List<Question> asked = new ArrayList<>();
    if (questions.drainTo(asked) == 0) {
      return;
    }
    Map<Ends, Boolean> verdicts;
    try {
      verdicts = users.areOwners(asked.stream().map(Question::ends).collect(toSet()));
    } catch (IOException | RuntimeException e) {
      LOG.warn("Connections are refused, since their users cannot be told: {}", e.toString());
      asked.forEach(question -> answer(question, false));
      return;
    }
    for (Question question : asked) {
      Boolean verdict = verdicts.get(question.ends);
      if (verdict != null) {
        answer(question, verdict);
      } else if (isElsewhere.test(question.ends.from().getAddress())) {
        answer(question, true);
      } else if (question.misses + 1 < READINGS) {
        ask(new Question(question.ends, question.misses + 1, question.answer));
      } else {
        answer(question, false);
      }
    }
  }

  private void answer(Question question, boolean verdict) {
    places.release();
    question.answer.complete(verdict);
  }

  /** A connected channel is selected for connecting only if it has an error or has been hung up. */
  private static boolean isReset(SocketChannel channel) {
    try (Selector selector = Selector.open()) {
      channel.register(selector, SelectionKey.OP_CONNECT);
      return selector.selectNow() > 0;
    } catch (IOException e) {
      LOG.debug("A connection counts as reset, since it cannot be asked", e);
      return true;
    }
  }

  /** Refusals differ only in their texts, which are in the system's language. */
  private static Optional<String> portIsTaken() throws IOException {
    try (DatagramChannel first = DatagramChannel.open()) {
      return refusalToBind(first.bind(null).getLocalAddress());
    }
  }

  private static Optional<String> refusalToBind(SocketAddress address) throws IOException {
    try (DatagramChannel socket = DatagramChannel.open()) {
      socket.bind(address);
      return Optional.empty();
    } catch (BindException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  /** A reading that has yet to begin serves all questions, so no second one need wait. */
  private static Executor oneReaderWhileNeeded() {
    return new ThreadPoolExecutor(
        0,
        1,
        10,
        SECONDS,
        new ArrayBlockingQueue<>(1),
        task -> Daemons.of("loopback-peers", task),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}
