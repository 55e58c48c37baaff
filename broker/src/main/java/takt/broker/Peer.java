package takt.broker;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import javax.net.SocketFactory;

/** Another broker's {@link CatchUpServer}. */
final class Peer implements Mender.Donor {
  /** What a broker's process is doing. */
  enum State {
    SILENT,
    STARTING,
    SERVING
  }

  private static final int ANSWER_TIMEOUT_MS = 1_500;
  private static final int DISK_TIMEOUT_MS = 60_000;

  private final String clusterId;
  private final int index;
  private final Ensemble.Member member;
  private final SocketFactory sockets;

  Peer(Ensemble ensemble, int index, Optional<BrokerTls> tls) throws IOException {
    this.clusterId = ensemble.clusterId();
    this.index = index;
    this.member = ensemble.members().get(index);
    this.sockets =
        tls.isPresent() ? tls.get().context().getSocketFactory() : SocketFactory.getDefault();
  }

  /** All the other brokers. */
  static List<Peer> of(BrokerOptions options) throws IOException {
    List<Peer> peers = new ArrayList<>();
    for (int index = 0; index < options.ensemble().members().size(); index++) {
      if (index != options.index()) {
        peers.add(new Peer(options.ensemble(), index, options.tls()));
      }
    }
    return peers;
  }

  int index() {
    return index;
  }

  State state() {
    try (Call call = new Call(CatchUpServer.STATE, ANSWER_TIMEOUT_MS)) {
      return switch (call.answer().readByte()) {
        case 0 -> State.STARTING;
        case 1 -> State.SERVING;
        default -> State.SILENT;
      };
    } catch (IOException e) {
      return State.SILENT;
    }
  }

  /** See {@link LogFolder#electionEpoch}. */
  int electionEpoch() throws IOException {
    try (Call call = new Call(CatchUpServer.ELECTION, DISK_TIMEOUT_MS)) {
      return call.answer().readInt();
    }
  }

  /** See {@link LogFolder#copies}. */
  Map<String, LogFolder.Copy> copies(boolean all) throws IOException {
    try (Call call = new Call(CatchUpServer.COPIES, DISK_TIMEOUT_MS)) {
      call.out.writeBoolean(all);
      DataInputStream in = call.answer();
      Map<String, LogFolder.Copy> copies = new TreeMap<>();
      for (int left = in.readInt(); left > 0; left--) {
        copies.put(
            in.readUTF(),
            new LogFolder.Copy(in.readUTF(), new LogEnd(in.readInt(), in.readLong())));
      }
      return copies;
    }
  }

  @Override
  public void batches(String log, String topic, long from, long to, OutputStream into)
      throws IOException {
    try (Call call = new Call(CatchUpServer.BATCHES, DISK_TIMEOUT_MS)) {
      call.out.writeUTF(log);
      call.out.writeUTF(topic);
      call.out.writeLong(from);
      call.out.writeLong(to);
      call.answer().transferTo(into);
    }
  }

  /** Stages this peer's copy of a log, moving only the bytes that we lack. */
  Path fetch(String log, LogFolder into) throws IOException {
    Path staged = into.stage();
    for (String part : parts(log)) {
      fetchPart(log, part, into.part(log, part), staged.resolve(part));
    }
    return staged;
  }

  private List<String> parts(String log) throws IOException {
    try (Call call = new Call(CatchUpServer.PARTS, DISK_TIMEOUT_MS)) {
      call.out.writeUTF(log);
      DataInputStream in = call.answer();
      List<String> parts = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        parts.add(in.readUTF());
      }
      return parts;
    }
  }

  private void fetchPart(String log, String part, Path ours, Path staged) throws IOException {
    long held = 0;
    int checksum = 0;
    if (part.endsWith(Segment.SUFFIX) && Files.exists(ours)) {
      try (FileChannel file = FileChannel.open(ours)) {
        held = file.size();
        checksum = LogFolder.tailChecksum(file, held);
      }
    }
    try (Call call = new Call(CatchUpServer.BYTES, DISK_TIMEOUT_MS)) {
      call.out.writeUTF(log);
      call.out.writeUTF(part);
      call.out.writeLong(held);
      call.out.writeInt(checksum);
      DataInputStream in = call.answer();
      long from = in.readLong();
      long size = in.readLong();
      if (from > 0) {
        Files.createLink(staged, ours);
      }
      try (OutputStream file = Files.newOutputStream(staged, CREATE, APPEND)) {
        if (from + in.transferTo(file) < size) {
          throw new IOException(this + " sent only a part of " + log + "/" + part);
        }
      }
    }
  }

  @Override
  public String toString() {
    return "broker " + index + " at " + member.clientAddress();
  }

  private final class Call implements Closeable {
    private final Socket socket = sockets.createSocket();
    private final DataOutputStream out;

    Call(int request, int timeoutMs) throws IOException {
      try {
        socket.connect(
            new InetSocketAddress(member.host(), member.catchUpPort()), ANSWER_TIMEOUT_MS);
        socket.setSoTimeout(timeoutMs);
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        out.writeByte(CatchUpServer.VERSION);
        out.writeUTF(clusterId);
        out.writeByte(request);
      } catch (IOException e) {
        socket.close();
        throw e;
      }
    }

    DataInputStream answer() throws IOException {
      out.flush();
      return new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
