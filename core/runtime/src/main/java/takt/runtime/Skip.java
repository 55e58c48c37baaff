package takt.runtime;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names an input record, timer, window or pair that an operator has had rejected. It is rejected
 * before any code of the job sees it, so the result does not depend on whether that code would
 * still throw. A skip is stored as a parameter, and so reaches every run of its batch as any value
 * does.
 */
public sealed interface Skip {
  /** The reason in {@code rejects}. It is output, so it cannot change. */
  String REASON = "skipped by an operator";

  /** No parameter of a job can have a colon in its name. */
  String PARAMETER_PREFIX = "skip:";

  String PARAMETER_VALUE = "true";

  /**
   * @param partition as {@code rejects} numbers it
   */
  record Input(int partition, long offset) implements Skip {
    private static final Pattern FORM = Pattern.compile("([0-9]{1,9}):([0-9]{1,18})");

    @Override
    public String text() {
      return partition + ":" + offset;
    }
  }

  /**
   * A timer, a window or a join's pair, in one batch. It may come again in another.
   *
   * @param hash of its step, and of its time and key, its two records, or what a pair has led to in
   *     a later stage
   */
  record Firing(long batch, long hash) implements Skip {
    private static final Pattern FORM = Pattern.compile("([0-9]{1,18})/([0-9a-f]{16})");

    @Override
    public String text() {
      return batch + "/" + "%016x".formatted(hash);
    }
  }

  /** An aggregate's result that an iterative job has loaded, in every iteration. */
  record Loaded(long hash) implements Skip {
    private static final Pattern FORM = Pattern.compile("loaded/([0-9a-f]{16})");

    @Override
    public String text() {
      return "loaded/%016x".formatted(hash);
    }
  }

  /**
   * A record of a join, by its content, in all its pairs from now on. The hash begins with a tag of
   * the join and the key, so that only that key's records need to be compared.
   */
  record Joined(long hash) implements Skip {
    private static final Pattern FORM = Pattern.compile("joined/([0-9a-f]{16})");
    private static final int CONTENT_BITS = 48;

    public static Joined of(int tag, long contentHash) {
      return new Joined(
          ((long) tag << CONTENT_BITS) | (contentHash >>> (Long.SIZE - CONTENT_BITS)));
    }

    /** The first bits of a hash. */
    public static int tagOf(long hash) {
      return (int) (hash >>> CONTENT_BITS);
    }

    @Override
    public String text() {
      return "joined/%016x".formatted(hash);
    }
  }

  /** As an operator gives it. */
  String text();

  default String parameter() {
    return PARAMETER_PREFIX + text();
  }

  /** Throws {@link IllegalArgumentException} with a message for the user. */
  static Skip parse(String text) {
    Matcher input = Input.FORM.matcher(text);
    if (input.matches()) {
      return new Input(Integer.parseInt(input.group(1)), Long.parseLong(input.group(2)));
    }
    Matcher firing = Firing.FORM.matcher(text);
    if (firing.matches()) {
      return new Firing(
          Long.parseLong(firing.group(1)), Long.parseUnsignedLong(firing.group(2), 16));
    }
    Matcher loaded = Loaded.FORM.matcher(text);
    if (loaded.matches()) {
      return new Loaded(Long.parseUnsignedLong(loaded.group(1), 16));
    }
    Matcher joined = Joined.FORM.matcher(text);
    if (joined.matches()) {
      return new Joined(Long.parseUnsignedLong(joined.group(1), 16));
    }
    throw new IllegalArgumentException(
        "'%.80s' names no record; give PARTITION:OFFSET, or the name that waiting_for shows"
            .formatted(text));
  }

  static boolean isParameter(String name) {
    return name.startsWith(PARAMETER_PREFIX);
  }

  /** Empty for a parameter of the job's own. */
  static Optional<Skip> ofParameter(String name) {
    return isParameter(name)
        ? Optional.of(parse(name.substring(PARAMETER_PREFIX.length())))
        : Optional.empty();
  }
}
