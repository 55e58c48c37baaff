package takt.runtime.scan;

import takt.runtime.exec.Frame;
import takt.runtime.exec.Operator;
import takt.runtime.exec.Stage;
import takt.runtime.exec.Template;

/** A scan whose keys may be split. As an operator, it is the helper's part. */
public final class Splittable implements Operator {
  private final Scan scan;
  private final Template<Summer> summers = new Template<>(Summer.class, RangeSummer.class);
  private final Template<Task> helpers = new Template<>(Task.class, HelperLoop.class);

  public Splittable(Scan scan) {
    this.scan = scan;
  }

  public Scan scan() {
    return scan;
  }

  Summer newSummer(Frame frame) {
    return summers.make(scan, frame);
  }

  @Override
  public String name() {
    return scan.name();
  }

  @Override
  public Task open(Stage stage) {
    return helpers.make(stage, scan);
  }
}
