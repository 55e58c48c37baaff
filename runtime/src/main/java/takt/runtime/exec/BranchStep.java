package takt.runtime.exec;

/**
 * Passes one of a union's streams on. It adds the branch to the origin, since both may hold a
 * record of the same input. A {@link Template}.
 */
public final class BranchStep implements Receiver {
  private final Frame frame;
  private final int branch;
  private final Receiver next;

  BranchStep(Frame frame, int branch, Receiver next) {
    this.frame = frame;
    this.branch = branch;
    this.next = next;
  }

  @Override
  public void accept(Object record) {
    int place = frame.extendPath(branch);
    next.accept(record);
    frame.path.size = place;
  }
}
