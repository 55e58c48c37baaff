package takt.platform;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import takt.base.Protocol;

/**
 * Tells a node or client of the first release, whose handshake has no versions, why it is refused.
 */
final class FirstRelease {
  static final Protocol PROTOCOL = new Protocol(1, 1);

  private static final int PASSED_ON_TAG = "takt.base.Post$PassedOn".hashCode();
  private static final int WELCOME_TAG = "takt.platform.MetastoreMessages$Welcome".hashCode();
  private static final byte[] NOTICE =
      "Refused: the cluster runs a later release of Takt. Upgrade this node or client."
          .getBytes(UTF_8);

  private FirstRelease() {}

  /**
   * That release has no message for a refusal. This is a metastore's welcome with the notice in
   * place of the member's address, which makes it print the notice and stop.
   */
  static ByteBuf refusal() {
    int zigzag = 2 * NOTICE.length;
    return Unpooled.buffer()
        .writeInt(PASSED_ON_TAG)
        .writeByte(zigzag | 0x80)
        .writeByte(zigzag >>> 7)
        .writeBytes(NOTICE)
        .writeByte(2 * (Integer.BYTES + 1))
        .writeInt(WELCOME_TAG)
        .writeByte(0);
  }
}
