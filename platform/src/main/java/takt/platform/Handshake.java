package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import takt.base.ClusterId;
import takt.base.Protocol;

/**
 * Makes both ends of a new connection prove that they know the secret, then leaves the pipeline.
 *
 * <pre>
 * acceptor: "TAKT" 1 nonce(16)
 * dialer:   nonce(16) HMAC("dial", both nonces, name, cluster)(32) length(1) name cluster(8)
 * acceptor: HMAC("accept", both nonces, name, cluster)(32) cluster(8)
 * nonce:    "vers" oldest(1) newest(1) random(10)
 * </pre>
 *
 * The versions of the {@link Protocol} stand in the nonces, where the proofs cover them. The first
 * release's nonces are random throughout. Each side's {@link ClusterId} is left out if either is
 * older than version 3, so that it can be told why it is refused. A stranger gets the versions and
 * a random number, and can make the node hold about 300 bytes.
 */
final class Handshake extends ByteToMessageDecoder {
  /** Hears on the loop how far a handshake has come. */
  interface Listener {
    /** The dialer is about to name itself, after which the acceptor may use the connection. */
    void proving();

    /** The peer knows the secret. {@code dialer} is the name of the side that dialed. */
    void proven(String dialer, Protocol peer, ClusterId cluster);
  }

  static final int MAX_NAME_BYTES = 255;

  private static final byte[] GREETING = {'T', 'A', 'K', 'T', 1};
  private static final int VERSIONS_FOLLOW = 0x76657273;
  private static final int CLUSTER_SINCE_VERSION = 3;
  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Secret secret;
  private final Protocol own;
  private final ClusterId cluster;
  private final boolean dialing;
  private final String ownName;
  private final Listener listener;
  private final byte[] nonce = new byte[NONCE_BYTES];
  private byte[] challenge = {};

  Handshake(
      Secret secret,
      Protocol own,
      ClusterId cluster,
      boolean dialing,
      String ownName,
      Listener listener) {
    this.secret = secret;
    this.own = own;
    this.cluster = cluster;
    this.dialing = dialing;
    this.ownName = ownName;
    this.listener = listener;
    RANDOM.nextBytes(nonce);
    ByteBuffer.wrap(nonce)
        .putInt(VERSIONS_FOLLOW)
        .put((byte) own.oldest())
        .put((byte) own.newest());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!dialing) {
      send(context, GREETING, nonce);
    }
    context.fireChannelActive();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws IOException {
    if (!context.channel().isActive()) {
      in.skipBytes(in.readableBytes());
    } else if (!dialing) {
      checkDialer(context, in);
    } else if (challenge.length == 0) {
      answerChallenge(context, in);
    } else if (in.isReadable(PROOF_BYTES + ownCluster().length)) {
      byte[] proof = take(in, PROOF_BYTES);
      byte[] peerCluster = take(in, ownCluster().length);
      require(secret.sign("accept", challenge, nonce, ownName.getBytes(UTF_8), peerCluster), proof);
      finish(context, ownName, peerCluster);
    }
  }

  private void answerChallenge(ChannelHandlerContext context, ByteBuf in) throws IOException {
    if (!in.isReadable(GREETING.length + NONCE_BYTES)) {
      return;
    }
    if (!Arrays.equals(take(in, GREETING.length), GREETING)) {
      throw new IOException("the peer is not a node of Takt");
    }
    challenge = take(in, NONCE_BYTES);
    byte[] name = ownName.getBytes(UTF_8);
    listener.proving();
    byte[] proof = secret.sign("dial", challenge, nonce, name, ownCluster());
    send(context, nonce, proof, new byte[] {(byte) name.length}, name, ownCluster());
  }

  private void checkDialer(ChannelHandlerContext context, ByteBuf in) throws IOException {
    int fixed = NONCE_BYTES + PROOF_BYTES + 1;
    if (!in.isReadable(fixed)) {
      return;
    }
    challenge = ByteBufUtil.getBytes(in, in.readerIndex(), NONCE_BYTES);
    int nameBytes = in.getUnsignedByte(in.readerIndex() + fixed - 1);
    if (!in.isReadable(fixed + nameBytes + ownCluster().length)) {
      return;
    }
    byte[] proof = take(in.skipBytes(NONCE_BYTES), PROOF_BYTES);
    byte[] name = take(in, in.readUnsignedByte());
    byte[] peerCluster = take(in, ownCluster().length);
    require(secret.sign("dial", nonce, challenge, name, peerCluster), proof);
    send(context, secret.sign("accept", nonce, challenge, name, ownCluster()), ownCluster());
    finish(context, new String(name, UTF_8), peerCluster);
  }

  private void finish(ChannelHandlerContext context, String dialer, byte[] peerCluster) {
    listener.proven(
        dialer,
        peerProtocol(),
        peerCluster.length == 0
            ? ClusterId.NONE
            : new ClusterId(ByteBuffer.wrap(peerCluster).getLong()));
    context.pipeline().remove(this);
  }

  private Protocol peerProtocol() {
    ByteBuffer peer = ByteBuffer.wrap(challenge);
    return peer.getInt() == VERSIONS_FOLLOW
        ? new Protocol(Byte.toUnsignedInt(peer.get()), Byte.toUnsignedInt(peer.get()))
        : new Protocol(1, 1);
  }

  /** As it is sent to this peer, whose own is as long. */
  private byte[] ownCluster() {
    return Math.min(own.newest(), peerProtocol().newest()) < CLUSTER_SINCE_VERSION
        ? new byte[0]
        : ByteBuffer.allocate(Long.BYTES).putLong(cluster.bits()).array();
  }

  private static void require(byte[] expected, byte[] proof) throws IOException {
    if (!MessageDigest.isEqual(expected, proof)) {
      throw new IOException("the peer does not have this cluster's secret");
    }
  }

  private static byte[] take(ByteBuf in, int count) {
    byte[] bytes = new byte[count];
    in.readBytes(bytes);
    return bytes;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure reaches exceptionCaught.
  private static void send(ChannelHandlerContext context, byte[]... parts) {
    context.writeAndFlush(Unpooled.copiedBuffer(parts), context.voidPromise());
  }
}
