package takt.runtime.exec;

/** The part of a {@link Fanout} that calls the next step. A {@link Template}. */
public final class FanoutTo extends Fanout {
  private final RecordGate gate;
  private final Receiver next;

  FanoutTo(Frame frame, Receiver next) {
    super(frame);
    gate = frame.newGate();
    this.next = next;
  }

  @Override
  public void emit(Object result) {
    gate.pass();
    try {
      next.accept(UserCode.result(result));
    } catch (Throwable failure) {
      frame.blame(gate);
      failed(failure);
      throw failure;
    }
    emitted();
  }
}
