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
import org.jspecify.annotations.Nullable;
import takt.base.ClusterId;
import takt.base.Protocol;

/**
 * Makes both ends of a new connection prove that they know the secret and who they are, then leaves
 * the pipeline.
 *
 * <pre>
 * acceptor: "TAKT" 1 nonce(16)
 * dialer:   nonce(16) HMAC("dial", both nonces, name, claims)(32) length(1) name claims
 * acceptor: HMAC("accept", both nonces, name, claims)(32) claims
 * claims:   cluster(8) length(1) acceptor
 * nonce:    "vers" oldest(1) newest(1) random(10)
 * </pre>
 *
 * The dialer claims the acceptor that it meant. The acceptor repeats that if it answers to it, and
 * else gives its own name; see {@link LinkNames}.
 *
 * <p>The versions of the {@link Protocol} stand in the nonces, where the proofs cover them. A peer
 * that is older than version 5 has other claims, so it is refused at its nonce. A stranger gets the
 * versions and a random number, and can make the node hold about 600 bytes.
 */
final class Handshake extends ByteToMessageDecoder {
  /** Hears on the loop how far a handshake has come. */
  interface Listener {
    /** The dialer is about to name itself, after which the acceptor may use the connection. */
    void proving();

    /** The peer's nonce names only versions from before this handshake. Nothing is proved. */
    void outdated(Protocol peer);

    /** The peer knows the secret. */
    void proven(Ends ends, Protocol peer, ClusterId cluster);
  }

  /** Who dialed, whom it meant and who answered. */
  record Ends(String dialer, String meant, String acceptor) {
    boolean areCrossed() {
      return !meant.equals(acceptor);
    }
  }

  static final int MAX_NAME_BYTES = 255;

  private static final byte[] GREETING = {'T', 'A', 'K', 'T', 1};
  private static final int VERSIONS_FOLLOW = 0x76657273;
  private static final int FIRST_VERSION = 5;
  private static final int ACCEPTOR_OFFSET = Long.BYTES + 1;
  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Secret secret;
  private final ClusterId cluster;
  private final LinkNames names;
  private final @Nullable String dialed;
  private final Listener listener;
  private final byte[] nonce = new byte[NONCE_BYTES];
  private byte[] challenge = {};

  /** {@code dialed} is the address that this side dialed, or null if it accepted. */
  Handshake(
      Secret secret,
      Protocol own,
      ClusterId cluster,
      LinkNames names,
      @Nullable String dialed,
      Listener listener) {
    this.secret = secret;
    this.cluster = cluster;
    this.names = names;
    this.dialed = dialed;
    this.listener = listener;
    RANDOM.nextBytes(nonce);
    ByteBuffer.wrap(nonce)
        .putInt(VERSIONS_FOLLOW)
        .put((byte) own.oldest())
        .put((byte) own.newest());
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (dialed == null) {
      send(context, GREETING, nonce);
    }
    context.fireChannelActive();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws IOException {
    if (!context.channel().isActive()) {
      in.skipBytes(in.readableBytes());
    } else if (dialed == null) {
      checkDialer(context, in);
    } else if (challenge.length == 0) {
      answerChallenge(context, in, dialed);
    } else {
      checkAcceptor(context, in, dialed);
    }
  }

  private void answerChallenge(ChannelHandlerContext context, ByteBuf in, String address)
      throws IOException {
    if (!in.isReadable(GREETING.length + NONCE_BYTES)) {
      return;
    }
    if (!Arrays.equals(take(in, GREETING.length), GREETING)) {
      throw new IOException("the peer is not a node of Takt");
    }
    challenge = take(in, NONCE_BYTES);
    if (refusesOutdated()) {
      return;
    }
    byte[] name = names.dialerOf(address).getBytes(UTF_8);
    byte[] claims = claims(names.meantBy(address));
    listener.proving();
    byte[] proof = secret.sign("dial", challenge, nonce, name, claims);
    send(context, nonce, proof, new byte[] {(byte) name.length}, name, claims);
  }

  private void checkDialer(ChannelHandlerContext context, ByteBuf in) throws IOException {
    int fixed = NONCE_BYTES + PROOF_BYTES + 1;
    if (!in.isReadable(fixed)) {
      return;
    }
    challenge = ByteBufUtil.getBytes(in, in.readerIndex(), NONCE_BYTES);
    if (refusesOutdated()) {
      in.skipBytes(in.readableBytes());
      return;
    }
    int claimsAt = fixed + in.getUnsignedByte(in.readerIndex() + fixed - 1);
    if (!in.isReadable(claimsAt + claimsBytes(in, claimsAt))) {
      return;
    }
    byte[] proof = take(in.skipBytes(NONCE_BYTES), PROOF_BYTES);
    byte[] name = take(in, in.readUnsignedByte());
    byte[] theirs = take(in, claimsBytes(in, 0));
    require(secret.sign("dial", nonce, challenge, name, theirs), proof);
    String meant = acceptorIn(theirs);
    byte[] ours = claims(names.answersTo(meant) ? meant : names.own());
    send(context, secret.sign("accept", nonce, challenge, name, ours), ours);
    finish(context, new Ends(new String(name, UTF_8), meant, acceptorIn(ours)), theirs);
  }

  private void checkAcceptor(ChannelHandlerContext context, ByteBuf in, String address)
      throws IOException {
    if (!in.isReadable(PROOF_BYTES + claimsBytes(in, PROOF_BYTES))) {
      return;
    }
    byte[] proof = take(in, PROOF_BYTES);
    byte[] theirs = take(in, claimsBytes(in, 0));
    String name = names.dialerOf(address);
    require(secret.sign("accept", challenge, nonce, name.getBytes(UTF_8), theirs), proof);
    String meant = acceptorIn(claims(names.meantBy(address)));
    finish(context, new Ends(name, meant, acceptorIn(theirs)), theirs);
  }

  private void finish(ChannelHandlerContext context, Ends ends, byte[] peerClaims) {
    listener.proven(ends, peerProtocol(), new ClusterId(ByteBuffer.wrap(peerClaims).getLong()));
    context.pipeline().remove(this);
  }

  private boolean refusesOutdated() {
    Protocol peer = peerProtocol();
    if (peer.newest() < FIRST_VERSION) {
      listener.outdated(peer);
    }
    return peer.newest() < FIRST_VERSION;
  }

  private Protocol peerProtocol() {
    ByteBuffer peer = ByteBuffer.wrap(challenge);
    return peer.getInt() == VERSIONS_FOLLOW
        ? new Protocol(Byte.toUnsignedInt(peer.get()), Byte.toUnsignedInt(peer.get()))
        : new Protocol(1, 1);
  }

  private byte[] claims(String acceptor) {
    byte[] name = acceptor.getBytes(UTF_8);
    int length = Math.min(name.length, MAX_NAME_BYTES);
    return ByteBufUtil.getBytes(
        Unpooled.buffer().writeLong(cluster.bits()).writeByte(length).writeBytes(name, 0, length));
  }

  /** The size of the peer's claims, which begin at this offset, as far as it can be told yet. */
  private static int claimsBytes(ByteBuf in, int offset) {
    return in.isReadable(offset + ACCEPTOR_OFFSET)
        ? ACCEPTOR_OFFSET + in.getUnsignedByte(in.readerIndex() + offset + Long.BYTES)
        : ACCEPTOR_OFFSET;
  }

  private static String acceptorIn(byte[] claims) {
    return new String(claims, ACCEPTOR_OFFSET, claims.length - ACCEPTOR_OFFSET, UTF_8);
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
