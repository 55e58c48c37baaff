package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;

/**
 * Makes both ends of a new connection prove that they know the secret, then leaves the pipeline.
 *
 * <pre>
 * acceptor: "TAKT" version(1) nonce(16)
 * dialer:   nonce(16) HMAC("dial", both nonces, name)(32) length(1) name
 * acceptor: HMAC("accept", both nonces, name)(32)
 * </pre>
 *
 * A stranger gets a random number, and can make the node hold about 300 bytes.
 */
final class Handshake extends ByteToMessageDecoder {
  /** Hears on the loop how far a handshake has come. */
  interface Listener {
    /** The dialer is about to name itself, after which the acceptor may use the connection. */
    void proving();

    /** The peer knows the secret. {@code dialer} is the name of the side that dialed. */
    void proven(String dialer);
  }

  static final int MAX_NAME_BYTES = 255;

  private static final byte[] PROTOCOL = {'T', 'A', 'K', 'T', 1};
  private static final int NONCE_BYTES = 16;
  private static final int PROOF_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Secret secret;
  private final boolean dialing;
  private final String ownName;
  private final Listener listener;
  private final byte[] nonce = new byte[NONCE_BYTES];
  private byte[] expectedAnswer = {};

  Handshake(Secret secret, boolean dialing, String ownName, Listener listener) {
    this.secret = secret;
    this.dialing = dialing;
    this.ownName = ownName;
    this.listener = listener;
    RANDOM.nextBytes(nonce);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (!dialing) {
      send(context, PROTOCOL, nonce);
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
    if (!in.isReadable(PROTOCOL.length + NONCE_BYTES)) {
      return;
    }
    if (!Arrays.equals(take(in, PROTOCOL.length), PROTOCOL)) {
      throw new IOException("the peer is not a node of this release of Takt");
    }
    byte[] challenge = take(in, NONCE_BYTES);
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
    byte[] challenge = take(in, NONCE_BYTES);
    byte[] proof = take(in, PROOF_BYTES);
    byte[] name = take(in, in.readUnsignedByte());
    require(secret.sign("dial", nonce, challenge, name), proof);
    send(context, secret.sign("accept", nonce, challenge, name));
    finish(context, new String(name, UTF_8));
  }

  private void finish(ChannelHandlerContext context, String dialer) {
    listener.proven(dialer);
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
