package takt.api;

/** Takes the results of one record. Valid only during the call that it was passed to. */
public interface Emitter<T> extends Context {
  /** Passes on a result, which must not be null. */
  void emit(T result);
}
