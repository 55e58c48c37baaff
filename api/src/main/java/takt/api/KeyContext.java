package takt.api;

/** The current key and its timers. Valid only during the call that it was passed to. */
public interface KeyContext<K, R> extends Emitter<R> {
  K key();

  /**
   * Sets a timer, unless the key has it already. One that is due fires in this batch, after the
   * input. The exception is one that a timer sets for a moment that has had its turn: that waits
   * for the next batch.
   */
  void set(Timer timer);

  /** Removes a timer, if the key has it. */
  void cancel(Timer timer);

  /**
   * The event time that the batches before this one have reached. It is {@link Long#MIN_VALUE} at
   * first, and {@link Long#MAX_VALUE} once the input has ended.
   */
  long watermarkMs();

  /**
   * Whether this is the batch that follows a bounded source's last. All timers fire in it, those
   * that it sets too, so a timer that repeats must stop now.
   */
  boolean inputEnded();
}
