package takt.runtime.exec;

import takt.api.Context;
import takt.api.Parameter;
import takt.runtime.Step;

/** The base of a context that can do more than the stage's own. */
public abstract class Relay implements Context {
  protected final Frame frame;

  protected Relay(Frame frame) {
    this.frame = frame;
  }

  @Override
  public final long batch() {
    return frame.batch();
  }

  @Override
  public final long clockMs() {
    return frame.clockMs();
  }

  @Override
  public final int partition() {
    return frame.partition();
  }

  @Override
  public final long offset() {
    return frame.offset();
  }

  @Override
  public final <P> P get(Parameter<P> parameter) {
    return frame.get(parameter);
  }

  public final Step step() {
    return frame.step();
  }
}
