package takt.base;

import io.netty.buffer.ByteBuf;

/**
 * Messages between nodes, used on the loop. Only holders of the cluster's secret can take part. A
 * message arrives whole, at the node that it was sent to, or not at all. It may be lost when its
 * link breaks or is full.
 */
public interface Network {
  int MAX_MESSAGE_BYTES = 1 << 30;

  /** To copy a shorter message costs less than to pass it on in parts. */
  int SHORT_MESSAGE_BYTES = 32 << 10;

  /**
   * How others reach this node. A client that does not listen has a unique name, good for replies.
   */
  String address();

  void listen(Receiver receiver);

  /** Opens a link ahead of its first message. This node's own address needs none. */
  void connect(String address);

  /** Sends a message to another node, opening a link if need be, and releases it. */
  void send(String address, ByteBuf message);

  /** Called on the loop. */
  interface Receiver {
    /** The message is released after the call. */
    void receive(String from, ByteBuf message);

    /**
     * A link was reset or could not be opened.
     *
     * @param refused whether the machine answered that nothing listens there, or another node does
     */
    void broken(String address, boolean refused);
  }
}
