package takt.api;

/** Names a value that is the same for a whole batch. Read it with {@link Context#get}. */
public interface Parameter<P> {
  String name();
}
