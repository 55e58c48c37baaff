package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import takt.base.Protocol;

/**
 * Makes both ends of a new connection prove that they know the secret, then leaves the pipeline.
 *
 * <pre>
 * acceptor: "TAKT" 1 nonce(16)
 * dialer:   nonce(16) HMAC("dial", both nonces, name)(32) length(1) name
 * acceptor: HMAC("accept", both nonces, name)(32)
 * nonce:    "vers" oldest(1) newest(1) random(10)
 * </pre>
 *
 * The versions of the {@link Protocol} stand in the nonces, where the proofs cover them. The first
 * release's nonces are random throughout. A stranger gets the versions and a random number, and can
 * make the node hold about 300 bytes.
 */
final class Handshake extends ByteToMessageDecoder {
  /** Hears on the loop how far a handshake has come. */
  interface Listener {
    /** The dialer is about to name itself, after which the acceptor may use the connection. */
    void proving();

    /** The peer knows the secret. {@code dialer} is the name of the side that dialed. */
    void proven(String dialer, Protocol peer);
  }

  static final int MAX_NAME_BYTES = 255;

  private static final byte[] GREETING = {'T', 'A', 'K', 'T', 1};
  private static final int VERSIONS_FOLLOW = 0x76657273;
  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Secret secret;
  private final boolean dialing;
  private final String ownName;
  private final Listener listener;
  private final byte[] nonce = new byte[NONCE_BYTES];
  private byte[] expectedAnswer = {};
  private byte[] challenge = {};

  Handshake(Secret secret, Protocol own, boolean dialing, String ownName, Listener listener) {
    this.secret = secret;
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
    } else if (expectedAnswer.length == 0) {
      answerChallenge(context, in);
    } else if (in.isReadable(PROOF_BYTES)) {
      require(expectedAnswer, take(in, PROOF_BYTES));
      finish(context, ownName);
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
    expectedAnswer = secret.sign("accept", challenge, nonce, name);
    listener.proving();
    byte[] proof = secret.sign("dial", challenge, nonce, name);
    send(context, nonce, proof, new byte[] {(byte) name.length}, name);
  }

  private void checkDialer(ChannelHandlerContext context, ByteBuf in) throws IOException {
    int fixed = NONCE_BYTES + PROOF_BYTES + 1;
    if (!in.isReadable(fixed)
        || !in.isReadable(fixed + in.getUnsignedByte(in.readerIndex() + fixed - 1))) {
      return;
    }
    challenge = take(in, NONCE_BYTES);
    byte[] proof = take(in, PROOF_BYTES);
    byte[] name = take(in, in.readUnsignedByte());
    require(secret.sign("dial", nonce, challenge, name), proof);
    send(context, secret.sign("accept", nonce, challenge, name));
    finish(context, new String(name, UTF_8));
  }

  private void finish(ChannelHandlerContext context, String dialer) {
    ByteBuffer peer = ByteBuffer.wrap(challenge);
    listener.proven(
        dialer,
        peer.getInt() == VERSIONS_FOLLOW
            ? new Protocol(Byte.toUnsignedInt(peer.get()), Byte.toUnsignedInt(peer.get()))
            : FirstRelease.PROTOCOL);
    context.pipeline().remove(this);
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
