package takt.broker;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import javax.net.SocketFactory;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Another broker's {@link CatchUpServer}. */
final class PeerBroker implements Donor {
  /** What a broker's process is doing. */
  enum State {
    SILENT,
    STARTING,
    SERVING
  }

  /** A machine's time and its broker's {@link StampClock#promisedMs}, between two of ours. */
  record Clocks(long machineMs, long promisedMs, long askedAtMs, long answeredAtMs) {}

  private static final int CLOCK_READINGS = 4;
  private static final int ANSWER_TIMEOUT_MS = 1_500;
  private static final int DISK_TIMEOUT_MS = 60_000;

  private final String clusterId;
  private final int index;
  private final Ensemble.Member member;
  private final SocketFactory sockets;
  private volatile String remark = "";

  PeerBroker(Ensemble ensemble, int index, Optional<BrokerTls> tls) throws IOException {
    this.clusterId = ensemble.clusterId();
    this.index = index;
    this.member = ensemble.members().get(index);
    this.sockets =
        tls.isPresent() ? tls.get().context().getSocketFactory() : SocketFactory.getDefault();
  }

  /** All the other brokers. */
  static List<PeerBroker> of(BrokerOptions options) throws IOException {
    List<PeerBroker> peers = new ArrayList<>();
    for (int index = 0; index < options.ensemble().members().size(); index++) {
      if (index != options.index()) {
        peers.add(new PeerBroker(options.ensemble(), index, options.tls()));
      }
    }
    return peers;
  }

  int index() {
    return index;
  }

  /** A broker that has not settled on this cluster's id counts as silent. */
  State state() {
    return settled().map(it -> it.serving() ? State.SERVING : State.STARTING).orElse(State.SILENT);
  }

  /** Empty unless it has settled on this cluster's id. */
  Optional<BrokerStatus> settled() {
    return standing().filter(it -> it.settled() && it.clusterId().equals(clusterId));
  }

  /** Empty if it is silent, or if another broker answers in its place. */
  Optional<BrokerStatus> standing() {
    try {
      return Optional.of(standingAt(lookUp(), ANSWER_TIMEOUT_MS));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private InetSocketAddress lookUp() {
    return new InetSocketAddress(member.host(), member.catchUpPort());
  }

  /** Throws if another broker answers there. */
  private BrokerStatus standingAt(InetSocketAddress address, int timeoutMs) throws IOException {
    try (Call call = new Call(address, CatchUpServer.STANDING, timeoutMs)) {
      BrokerStatus answer = BrokerStatus.read(call.answer());
      remark = answer.index() == index ? "" : " (where broker " + answer.index() + " answers)";
      if (answer.index() != index) {
        throw new IOException("cannot reach " + this);
      }
      return answer;
    }
  }

  /**
   * Asks for the broker's room again and again on one connection, since handshakes with every other
   * broker would take much of a core. For one thread.
   */
  final class RoomLine implements RoomWatch.Gauge {
    private @Nullable Call call;

    /** A broker that is silent or does not serve takes no copies, and so holds nobody back. */
    @Override
    public DiskReserve room() {
      if (call != null) {
        try {
          call.out.writeByte(CatchUpServer.ROOM);
          return DiskReserve.values()[call.answer().readByte()];
        } catch (IOException e) {
          close(); // A broker of 0.5.0 answers only once.
        }
      }
      try {
        call = new Call(CatchUpServer.ROOM, ANSWER_TIMEOUT_MS);
        return DiskReserve.values()[call.answer().readByte()];
      } catch (IOException e) {
        close();
        return DiskReserve.ENOUGH;
      }
    }

    @Override
    public void close() {
      Utils.closeQuietly(call, "a connection to another broker");
      call = null;
    }
  }

  /**
   * Asks several times on one connection, since a reading is only as exact as its round trip, and
   * the first has the handshake in it. A broker of 0.5.0 answers once, and a silent one never.
   */
  List<Clocks> clocks(LongSupplier steadyMs) {
    List<Clocks> readings = new ArrayList<>();
    try (Call call = new Call(CatchUpServer.CLOCK, ANSWER_TIMEOUT_MS)) {
      while (true) {
        long askedAtMs = steadyMs.getAsLong();
        DataInputStream in = call.answer();
        readings.add(new Clocks(in.readLong(), in.readLong(), askedAtMs, steadyMs.getAsLong()));
        if (readings.size() == CLOCK_READINGS) {
          return readings;
        }
        call.out.writeByte(CatchUpServer.CLOCK);
      }
    } catch (IOException e) {
      return readings;
    }
  }

  Vote vote() throws IOException {
    try (Call call = new Call(CatchUpServer.VOTE, DISK_TIMEOUT_MS)) {
      DataInputStream in = call.answer();
      return new Vote(in.readInt(), in.readInt());
    }
  }

  @Override
  public MetadataCopy metadata() throws IOException {
    try (Call call = new Call(CatchUpServer.METADATA, DISK_TIMEOUT_MS)) {
      return MetadataCopy.receive(call.answer());
    }
  }

  @Override
  public Copy copy(String log, boolean thinned) throws IOException {
    try (Call call = new Call(CatchUpServer.COPY, DISK_TIMEOUT_MS)) {
      call.out.writeUTF(log);
      call.out.writeBoolean(thinned);
      return Copy.read(call.answer());
    }
  }

  @Override
  public long read(String log, long from, long to, OutputStream into) throws IOException {
    try (Call call = new Call(CatchUpServer.READ, DISK_TIMEOUT_MS)) {
      call.out.writeUTF(log);
      call.out.writeLong(from);
      call.out.writeLong(to);
      DataInputStream in = call.answer();
      for (int length = in.readInt(); length > 0; length = in.readInt()) {
        into.write(in.readNBytes(length));
      }
      return in.readLong();
    }
  }

  @Override
  public String toString() {
    return "broker " + index + " at " + member.clientAddress() + remark;
  }

  /**
   * One request, to this broker and no other that has its address. Only a standing names its
   * broker, so any other call asks for that once it is connected. A process that answers afterwards
   * has held the address all along, and so gave the standing too.
   */
  private final class Call implements Closeable {
    private final Socket socket = sockets.createSocket();
    private final DataOutputStream out;

    Call(int request, int timeoutMs) throws IOException {
      this(lookUp(), request, timeoutMs);
    }

    Call(InetSocketAddress address, int request, int timeoutMs) throws IOException {
      try {
        socket.setTcpNoDelay(true);
        socket.connect(address, ANSWER_TIMEOUT_MS);
        if (request != CatchUpServer.STANDING) {
          var unused = standingAt(address, timeoutMs);
        }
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
