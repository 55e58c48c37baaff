package takt.api;

/**
 * The current key's list, oldest first. Elements are copied in and out one at a time, so only
 * {@link #clear} and iterating take longer as it grows. Valid only during the call that it was
 * passed to.
 *
 * <p>An iterator goes on to elements that are added meanwhile, and passes over those that are
 * removed. An element of over 512 bytes is stored apart, and costs a look-up of its own.
 */
public interface ListState<E> extends Iterable<E> {
  int size();

  default boolean isEmpty() {
    return size() == 0;
  }

  E get(int index);

  /** Appends an element, which must not be null. */
  void add(E element);

  E removeFirst();

  void clear();
}
