package takt.simworld;

import java.util.ArrayDeque;

/**
 * One end of a link, which charges its loop for messages. Those of one turn share a packet. As with
 * a socket, a turn moves only so many bytes, so a large message does not hold up other links.
 */
final class LinkEnd {
  /** Netty reads a socket up to 16 times in a turn, 64 KiB at a time. */
  private static final long BYTES_A_TURN = 1 << 20;

  private record Waiting(long sizeBytes, Runnable done) {}

  private final SimProcess process;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private long turn = -1;
  private long movedInTurn;
  private long movedOfFirst;

  LinkEnd(SimProcess process) {
    this.process = process;
  }

  /** Calls back once a message has passed, which without a CPU is at once. For the loop. */
  void pass(long sizeBytes, Runnable done) {
    SimThread loop = process.loopThread;
    if (loop == null) {
      done.run();
      return;
    }
    waiting.add(new Waiting(sizeBytes, done));
    if (waiting.size() == 1) {
      move(loop);
    }
  }

  private void move(SimThread loop) {
    while (!waiting.isEmpty()) {
      if (!movesAllOfFirst(loop)) {
        loop.add(() -> move(loop));
        return;
      }
      movedOfFirst = 0;
      waiting.remove().done().run();
    }
  }

  private boolean movesAllOfFirst(SimThread loop) {
    boolean sharesPacket = turn == loop.turn();
    turn = loop.turn();
    movedInTurn = sharesPacket ? movedInTurn : 0;
    Waiting first = waiting.element();
    long bytes = Math.min(first.sizeBytes() - movedOfFirst, BYTES_A_TURN - movedInTurn);
    loop.compute(Work.PACKETS, loop.costs().packetNanos() / (sharesPacket ? 10 : 1));
    loop.compute(Work.BYTES, (long) (bytes * loop.costs().wireByteNanos()));
    movedInTurn += bytes;
    movedOfFirst += bytes;
    return movedOfFirst == first.sizeBytes();
  }
}
