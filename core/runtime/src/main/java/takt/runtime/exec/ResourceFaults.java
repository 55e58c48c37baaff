package takt.runtime.exec;

import java.util.ArrayList;
import java.util.List;

/**
 * The failures to open a resource during the stage that a thread is running. The job's function may
 * catch one, and the stage must end with it all the same, since another machine might have had
 * none.
 */
public final class ResourceFaults implements AutoCloseable {
  private static final ThreadLocal<List<RuntimeException>> NOTED = new ThreadLocal<>();

  ResourceFaults() {
    NOTED.set(new ArrayList<>(0));
  }

  /** Returns its argument. Outside a stage it does nothing else. */
  public static RuntimeException note(RuntimeException fault) {
    List<RuntimeException> noted = NOTED.get();
    if (noted != null && noted.isEmpty()) {
      noted.add(fault);
    }
    return fault;
  }

  static void throwFirst() {
    List<RuntimeException> noted = NOTED.get();
    if (noted != null && !noted.isEmpty()) {
      throw noted.get(0);
    }
  }

  @Override
  public void close() {
    NOTED.remove();
  }
}
