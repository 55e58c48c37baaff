package takt.base;

import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.OptionalInt;

/**
 * The versions of the protocol that a build can work with. The protocol is all that nodes must
 * agree on: the messages, the stored formats that they share, and what each works out alike, such
 * as routes. {@code docs/protocol.md} says how to change it.
 */
public record Protocol(int oldest, int newest) {
  /** Rises with the first change to the protocol after a release. */
  public static final int VERSION = 6;

  /** Nodes can be upgraded one by one from a release whose {@link #VERSION} is at least this. */
  public static final int OLDEST = 5;

  public static final Protocol OF_THIS_BUILD = new Protocol(OLDEST, VERSION);

  /** The newest version that both know. */
  public OptionalInt agreedWith(Protocol peer) {
    int version = Math.min(newest, peer.newest);
    return version < Math.max(oldest, peer.oldest) ? OptionalInt.empty() : OptionalInt.of(version);
  }

  @Override
  public String toString() {
    return oldest == newest ? "version " + newest : "versions " + oldest + " to " + newest;
  }

  /** The version in an element's {@link Added}, or in the API's annotation of that name; or 0. */
  public static int addedIn(AnnotatedElement element) {
    for (Annotation mark : element.getAnnotations()) {
      if (mark.annotationType().getSimpleName().equals(Added.class.getSimpleName())) {
        try {
          Method value = mark.annotationType().getMethod("value");
          value.setAccessible(true);
          return (int) value.invoke(mark);
        } catch (ReflectiveOperationException e) {
          throw new LinkageError(mark + " has no version", e);
        }
      }
    }
    return 0;
  }
}
