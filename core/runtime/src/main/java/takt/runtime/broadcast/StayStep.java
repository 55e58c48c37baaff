package takt.runtime.broadcast;

import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Receiver;
import takt.runtime.exec.Sender;
import takt.runtime.exec.Stage;
import takt.runtime.shuffle.Edge;

/** Sends each record to a later stage of its own lane. A {@link takt.runtime.exec.Template}. */
public final class StayStep extends Sender implements Receiver {
  private final Stage stage;
  private final Codec codec;

  StayStep(Stage stage, Edge edge, Codec codec) {
    super(stage, edge, stage.undigestedOutbox(edge.stage()));
    this.stage = stage;
    this.codec = codec;
  }

  @Override
  public void accept(Object record) {
    Words out = begin();
    out.add(stage.addresses().own());
    codec.write(record, out);
    end(out);
  }
}
