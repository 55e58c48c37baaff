package takt.engine.meta;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import takt.base.StoredFormat;
import takt.engine.job.Submission;

/** The HTTP API's tokens that have not been revoked, oldest first. */
public record Tokens(List<Entry> all) {
  public static final StoredFormat<Tokens> FORMAT =
      new StoredFormat<>("list of tokens", 1, Tokens.class);
  public static final Tokens NONE = new Tokens(List.of());

  /** How each token's text starts, so that a scanner can find a leaked one. */
  public static final String PREFIX = "takt_";

  /** Each node that serves HTTP reads the whole list every second. */
  public static final int MAX = 256;

  /**
   * One token.
   *
   * @param sendsTo the name of the job that it may send input to; empty if it only reads
   * @param digest what recognises its text, which is stored nowhere
   */
  public record Entry(String name, String sendsTo, String digest) {}

  public Optional<Entry> named(String name) {
    return all.stream().filter(entry -> entry.name().equals(name)).findAny();
  }

  /** The same list if it has that very entry, as after a write whose answer was lost. */
  public Tokens with(Entry entry) {
    Submission.checkName("a token", entry.name());
    if (all.contains(entry)) {
      return this;
    }
    if (named(entry.name()).isPresent()) {
      throw new IllegalArgumentException(
          "there is a token '" + entry.name() + "' already; revoke it, or choose another name");
    }
    if (all.size() >= MAX) {
      throw new IllegalArgumentException("a cluster takes " + MAX + " tokens; revoke one first");
    }
    return new Tokens(Stream.concat(all.stream(), Stream.of(entry)).toList());
  }

  public Tokens without(Entry entry) {
    return new Tokens(all.stream().filter(other -> !other.equals(entry)).toList());
  }
}
