package takt.runtime.exec;

/**
 * Passes one of a union's streams on. It adds the branch's mark to the origin, since both may hold
 * a record of the same input. A {@link Template}.
 */
public final class BranchStep implements Receiver {
  private final Frame frame;
  private final long mark;
  private final Receiver next;

  BranchStep(Frame frame, long mark, Receiver next) {
    this.frame = frame;
    this.mark = mark;
    this.next = next;
  }

  @Override
  public void accept(Object record) {
    int place = frame.extendPath(mark);
    next.accept(record);
    frame.path.size = place;
  }
}
