package takt.runtime.exec;

import takt.runtime.codec.Type;
import takt.runtime.codec.Words;
import takt.runtime.shuffle.Edge;
import takt.runtime.shuffle.Envelope;

/** Writes the envelopes of one edge. The caller writes the key and the value in between. */
public class Sender {
  private final Frame frame;
  private final SkipCheck skips;
  private final Tape tape;
  private final Edge to;
  private final int edge;
  private final boolean variableKey;
  private int start;
  private int keyStart;

  public Sender(Stage stage, Edge edge) {
    this(stage, edge, stage.outbox(edge.stage()));
  }

  /** Writes to a tape that does not go straight to the shuffle. */
  public Sender(Stage stage, Edge edge, Tape tape) {
    stage.willSendTo(edge.stage());
    this.frame = stage.frame;
    this.skips = stage.skips;
    this.tape = tape;
    this.to = edge;
    this.edge = edge.id();
    this.variableKey = edge.fixedKeyWords() == Type.VARIABLE;
  }

  /** Returns the words to append the key to. */
  public Words begin() {
    Words out = tape.append();
    start = out.extend(Envelope.HEADER_WORDS);
    if (frame.path.size > 0) {
      out.add(frame.path.array, 0, frame.path.size);
    }
    if (variableKey) {
      keyStart = out.extend(1) + 1;
    }
    return out;
  }

  /** Needed only for a key whose size varies. */
  public void endKey(Words out) {
    if (variableKey) {
      out.array[keyStart - 1] = (long) out.size - keyStart;
    }
  }

  public void end(Words out) {
    int words = out.size - start;
    Words.checkSize(words);
    out.array[start] = frame.originOffset();
    out.array[start + 1] = Envelope.header(frame.originPartition(), edge, frame.path.size, words);
    if (skips.mayHavePairs()) {
      skips.checkSent(to, out, start);
    }
  }
}
