package takt.runtime.input;

import java.io.IOException;
import java.util.Iterator;

/** Does something for every one of several connectors, even if it fails for some. */
public final class EachPart {
  public interface Action<T> {
    void on(T part) throws IOException;
  }

  private EachPart() {}

  /** Throws the last failure, once all have had their turn. */
  public static <T> void run(Iterable<T> parts, Action<? super T> action) throws IOException {
    run(parts.iterator(), action);
  }

  private static <T> void run(Iterator<T> parts, Action<? super T> action) throws IOException {
    if (parts.hasNext()) {
      try {
        action.on(parts.next());
      } finally {
        run(parts, action);
      }
    }
  }
}
