package takt.broker;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets other brokers read this one's logs, before Kafka starts here and while it runs. It takes one
 * request a connection, of which only {@link #ROOM} and {@link #CLOCK} can be repeated, and changes
 * nothing. {@link PeerBroker} is the other end.
 */
final class CatchUpServer implements Closeable {
  static final int VERSION = 3;
  static final int METADATA = 1;
  static final int COPY = 2;
  static final int READ = 3;
  static final int VOTE = 4;
  static final int ROOM = 5;
  static final int STANDING = 6;
  static final int CLOCK = 7;

  private static final Logger LOG = LoggerFactory.getLogger(CatchUpServer.class);
  private static final int REQUEST_TIMEOUT_MS = 5_000;

  /** Of those that read the disk. A further one is closed, and its broker asks again. */
  private static final int MAX_READERS = 64;

  private final BrokerOptions options;
  private final LogFolder folder;
  private final Optional<SSLSocketFactory> tls;
  private final Optional<LoopbackPeers> peers;
  private final ServerSocket listener = new ServerSocket();
  private final Semaphore readers = new Semaphore(MAX_READERS);

  /** The lobby and the readers bound their number, but for those that are just ending. */
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          0, 2 * Lobby.MOST_WAITING, 10, TimeUnit.SECONDS, new SynchronousQueue<>());

  private final Lobby lobby;
  private final CompletableFuture<Void> accepting;
  private volatile BrokerStatus standing;
  private volatile BooleanSupplier serving = () -> false;
  private volatile boolean leaving;

  /** For a broker that knows its cluster's id. */
  CatchUpServer(BrokerOptions options, LogFolder folder) throws IOException {
    this(options, folder, new BrokerStatus(options.index(), options.ensemble().clusterId(), true));
  }

  CatchUpServer(BrokerOptions options, LogFolder folder, BrokerStatus standing) throws IOException {
    this.options = options;
    this.standing = standing;
    this.folder = folder;
    tls = options.tls().map(each -> each.context().getSocketFactory());
    peers = options.ownersOnly();
    listener.setReuseAddress(true);
    listener.bind(
        new InetSocketAddress(options.self().host(), options.self().catchUpPort()), Lobby.BACKLOG);
    lobby = new Lobby();
    accepting = CompletableFuture.runAsync(this::accept, threads);
  }

  /** Sets what those who ask are told: whether Kafka serves clients here. */
  void announce(BooleanSupplier serving) {
    this.serving = serving;
  }

  /** Sets whether they are told that this broker means to stop Kafka for a repair. */
  void announceLeaving(boolean leaving) {
    this.leaving = leaving;
  }

  /** From now on, the brokers of that cluster may read the logs. */
  void settle(String clusterId) {
    standing = new BrokerStatus(options.index(), clusterId, true);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    // The port is free only once the thread that waits for a connection has woken.
    accepting.exceptionally(failure -> null).join();
    lobby.close();
    threads.shutdownNow();
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        lobby.enter(socket, socket.getInetAddress(), socket);
        try {
          threads.execute(() -> serve(socket));
        } catch (RejectedExecutionException tooMany) {
          lobby.leave(socket);
          socket.close();
        }
      } catch (IOException e) {
        LOG.debug("Could not accept a connection", e);
      }
    }
  }

  private void serve(Socket accepted) {
    try (accepted;
        Socket socket = secured(accepted)) {
      accepted.setTcpNoDelay(true);
      socket.setSoTimeout(REQUEST_TIMEOUT_MS);
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      if (in.readByte() != VERSION || isClients(socket)) {
        return;
      }
      String named = in.readUTF();
      int request = in.readByte();
      BrokerStatus now = standing.with(serving.getAsBoolean(), leaving);
      if (!(now.settled() && named.equals(now.clusterId()))
          && !(request == STANDING && Ensemble.haveOneOrigin(named, options.givenId()))) {
        return;
      }
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
      switch (request) {
        case STANDING -> now.write(out);
        case CLOCK -> tellClocks(in, out);
        case ROOM -> tellRoom(accepted, in, out);
        default -> admitReader(accepted, request, in, out);
      }
      out.flush();
    } catch (IOException e) {
      LOG.debug("A request from {} failed", accepted.getRemoteSocketAddress(), e);
    } finally {
      lobby.leave(accepted);
    }
  }

  private static void tellClocks(DataInputStream in, DataOutputStream out) throws IOException {
    do {
      out.writeLong(System.currentTimeMillis());
      out.writeLong(StampClock.OF_PROCESS.promisedMs());
      out.flush();
    } while (in.read() == CLOCK);
  }

  /** Without TLS the asker is unknown, so it stays in the lobby, which ends its connection. */
  private void tellRoom(Socket accepted, DataInputStream in, DataOutputStream out)
      throws IOException {
    if (tls.isPresent()) {
      lobby.leave(accepted);
    }
    do {
      out.writeByte(serving.getAsBoolean() ? DiskReserve.of(folder.root()).ordinal() : 0);
      out.flush();
    } while (in.read() == ROOM && !listener.isClosed());
  }

  /** A resumed session shows no certificate, and a JDK may resume one that another port began. */
  private static boolean isClients(Socket socket) throws IOException {
    return socket instanceof SSLSocket secured
        && ClientPrincipals.isClient(secured.getSession().getPeerPrincipal().getName());
  }

  /** TLS lies over a plain socket, which the lobby can close without waiting for its peer. */
  private Socket secured(Socket accepted) throws IOException {
    if (tls.isEmpty()) {
      return accepted;
    }
    var socket = (SSLSocket) tls.get().createSocket(accepted, InputStream.nullInputStream(), true);
    socket.setNeedClientAuth(true);
    return socket;
  }

  private void admitReader(Socket accepted, int request, DataInputStream in, DataOutputStream out)
      throws IOException {
    if (peers.isPresent() && !peers.get().mayAnswer(accepted).join()) {
      throw new IOException("it is another user's");
    }
    lobby.leave(accepted);
    if (!readers.tryAcquire()) {
      throw new IOException("too many requests");
    }
    try {
      read(request, in, out);
    } finally {
      readers.release();
    }
  }

  private void read(int request, DataInputStream in, DataOutputStream out) throws IOException {
    switch (request) {
      case METADATA -> folder.metadata().write(out);
      case COPY -> folder.copy(in.readUTF(), in.readBoolean()).write(out);
      case READ -> sendBatches(in, out);
      case VOTE -> {
        Vote vote = folder.vote();
        out.writeInt(vote.epoch());
        out.writeInt(vote.leader());
      }
      default -> throw new IOException("unknown request");
    }
  }

  /** Sends pieces with their lengths, a zero, and then the offset that was reached. */
  private void sendBatches(DataInputStream in, DataOutputStream out) throws IOException {
    OutputStream pieces =
        new OutputStream() {
          @Override
          public void write(int one) throws IOException {
            write(new byte[] {(byte) one}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int from, int length) throws IOException {
            out.writeInt(length);
            out.write(bytes, from, length);
          }
        };
    long reached = folder.read(in.readUTF(), in.readLong(), in.readLong(), pieces);
    out.writeInt(0);
    out.writeLong(reached);
  }
}
