package takt.engine.meta;

/** Waits for a number of callbacks on the loop, and then runs a task. */
public final class Countdown implements Runnable {
  private final Runnable done;
  private int left;

  private Countdown(int count, Runnable done) {
    this.done = done;
    left = count;
  }

  /**
   * Gives a callback whose last of {@code count} calls runs {@code done}. With a count of 0, that
   * runs at once.
   */
  public static Runnable of(int count, Runnable done) {
    if (count == 0) {
      done.run();
    }
    return new Countdown(count, done);
  }

  @Override
  public void run() {
    if (--left == 0) {
      done.run();
    }
  }
}
