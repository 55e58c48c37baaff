package takt.api;

/** Names what all of an iteration's records come to. Pass it to {@link Iteration#repeat}. */
public interface Reduced<R> {}
