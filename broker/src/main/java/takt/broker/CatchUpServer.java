package takt.broker;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLServerSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets other brokers read this one's logs, before Kafka starts here and while it runs. It takes one
 * request a connection and changes nothing. {@link Peer} is the other end.
 */
final class CatchUpServer implements Closeable {
  static final int VERSION = 1;
  static final int STATE = 0;
  static final int COPIES = 1;
  static final int PARTS = 2;
  static final int BYTES = 3;
  static final int ELECTION = 4;
  static final int BATCHES = 5;

  private static final Logger LOG = LoggerFactory.getLogger(CatchUpServer.class);
  private static final int MAX_CONNECTIONS = 64;
  private static final int REQUEST_TIMEOUT_MS = 5_000;

  private final String clusterId;
  private final LogFolder folder;
  private final ServerSocket listener;
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(0, MAX_CONNECTIONS, 10, TimeUnit.SECONDS, new SynchronousQueue<>());
  private volatile boolean serving;

  CatchUpServer(BrokerOptions options, LogFolder folder) throws IOException {
    this.clusterId = options.ensemble().clusterId();
    this.folder = folder;
    if (options.tls().isPresent()) {
      listener = options.tls().get().context().getServerSocketFactory().createServerSocket();
      ((SSLServerSocket) listener).setNeedClientAuth(true);
    } else {
      listener = new ServerSocket();
    }
    listener.setReuseAddress(true);
    listener.bind(new InetSocketAddress(options.self().host(), options.self().catchUpPort()));
    threads.execute(this::accept);
  }

  /** From now on, tells those who ask that Kafka serves clients here. */
  void announceServing() {
    serving = true;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        try {
          threads.execute(() -> serve(socket));
        } catch (RejectedExecutionException tooMany) {
          socket.close();
        }
      } catch (IOException e) {
        LOG.debug("Could not accept a connection", e);
      }
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setSoTimeout(REQUEST_TIMEOUT_MS);
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
      if (in.readByte() != VERSION || !in.readUTF().equals(clusterId)) {
        return;
      }
      switch (in.readByte()) {
        case STATE -> out.writeBoolean(serving);
        case COPIES -> sendCopies(folder.copies(in.readBoolean()), out);
        case PARTS -> sendParts(folder.parts(in.readUTF()), out);
        case BYTES -> sendBytes(in, out);
        case ELECTION -> out.writeInt(folder.electionEpoch());
        case BATCHES ->
            folder.batches(in.readUTF(), in.readUTF(), in.readLong(), in.readLong(), out);
        default -> throw new IOException("unknown request");
      }
      out.flush();
    } catch (IOException e) {
      LOG.debug("A request from {} failed", socket.getRemoteSocketAddress(), e);
    }
  }

  private static void sendCopies(Map<String, LogFolder.Copy> copies, DataOutputStream out)
      throws IOException {
    out.writeInt(copies.size());
    for (var entry : copies.entrySet()) {
      out.writeUTF(entry.getKey());
      out.writeUTF(entry.getValue().topic());
      out.writeInt(entry.getValue().end().epoch());
      out.writeLong(entry.getValue().end().offset());
    }
  }

  private static void sendParts(List<String> parts, DataOutputStream out) throws IOException {
    out.writeInt(parts.size());
    for (String part : parts) {
      out.writeUTF(part);
    }
  }

  /** Sends a file, less the start that the other side already has. */
  private void sendBytes(DataInputStream in, DataOutputStream out) throws IOException {
    try (FileChannel file = FileChannel.open(folder.part(in.readUTF(), in.readUTF()))) {
      long held = in.readLong();
      int checksum = in.readInt();
      long size = file.size();
      boolean agrees = held > 0 && held <= size && LogFolder.tailChecksum(file, held) == checksum;
      long from = agrees ? held : 0;
      out.writeLong(from);
      out.writeLong(size);
      Channels.newInputStream(file.position(from)).transferTo(out);
    }
  }
}
