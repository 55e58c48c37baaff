package takt.runtime.exec;

/** Passes each record to two branches. A {@link Template}. */
public final class ForkStep implements Receiver {
  private final Receiver first;
  private final Receiver second;

  ForkStep(Receiver first, Receiver second) {
    this.first = first;
    this.second = second;
  }

  @Override
  public void accept(Object record) {
    first.accept(record);
    second.accept(record);
  }
}
