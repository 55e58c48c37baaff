package takt.runtime.exec;

/** The part of a {@link Fanout} that calls the next step. A {@link Template}. */
public final class FanoutTo extends Fanout {
  private final Receiver next;

  FanoutTo(Frame frame, Receiver next) {
    super(frame);
    this.next = next;
  }

  @Override
  public void emit(Object result) {
    try {
      next.accept(UserCode.result(result));
    } catch (Throwable failure) {
      failed(failure);
      throw failure;
    }
    emitted();
  }
}
