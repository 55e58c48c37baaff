package takt.runtime.exec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import takt.api.migrations.Rule;
import takt.runtime.Skip;
import takt.runtime.codec.Hashes;

/**
 * Makes the pairs of a join's record, each as a record of its own: a throw from the join's function
 * or from a later step rejects that pair alone.
 *
 * <p>Nothing tells which of the two records is bad, so both become <em>suspects</em>, and a
 * suspect's further pairs count for nothing in the balances if they throw. One bad record so counts
 * once, whatever its partners, while broken code keeps finding new suspects.
 */
public final class Pairs {
  /** For each key. Beyond it the one that threw longest ago is forgotten, and may count again. */
  private static final int MAX_SUSPECTS = 64;

  /** No part of a skip's name, since an upgrade may add one. Within a text, quotes are escaped. */
  private static final Pattern NULL_FIELD = Pattern.compile("(?U)\"\\w++\":null,|,?\"\\w++\":null");

  /** A record that has come to a join, with the kept ones that it pairs with. */
  public static final class Match {
    private final Object record;
    private final boolean isFirst;
    private final List<?> partners;
    private final Supplier<String> keyAsJson;
    private long @Nullable [] suspects;
    private int keyTag = -1;

    /** The name of the record that has come, if any of its key's may be skipped. */
    private @Nullable Skip ownSkip;

    /**
     * @param suspects the hashes of the key's, the latest last
     */
    public Match(
        Object record,
        boolean isFirst,
        List<?> partners,
        Supplier<String> keyAsJson,
        long @Nullable [] suspects) {
      this.keyAsJson = keyAsJson;
      this.record = record;
      this.isFirst = isFirst;
      this.partners = partners;
      this.suspects = suspects;
    }

    /** After the pairs have been made, another array if they have changed. */
    public long @Nullable [] suspects() {
      return suspects;
    }

    private boolean isSuspect(long hash) {
      return suspects != null && Arrays.stream(suspects).anyMatch(each -> each == hash);
    }

    private void suspect(long hash) {
      long[] others = suspects == null ? new long[0] : suspects;
      others = Arrays.stream(others).filter(each -> each != hash).toArray();
      suspects =
          LongStream.concat(Arrays.stream(others), LongStream.of(hash))
              .skip(Math.max(0, others.length + 1 - MAX_SUSPECTS))
              .toArray();
    }
  }

  /** What a join does with the records of its first and its second stream. */
  public record Functions(
      String name,
      BiFunction<Object, Object, ?> result,
      Function<Object, String> firstAsJson,
      Function<Object, String> secondAsJson) {}

  private final Stage stage;
  private final Frame frame;
  private final RecordGate gate;
  private final Functions join;
  private final Receiver next;

  public Pairs(Stage stage, Functions join, Receiver next) {
    this.stage = stage;
    this.frame = stage.frame;
    this.gate = frame.newGate();
    this.join = join;
    this.next = next;
    stage.skips.makesPairs();
  }

  /**
   * Takes what a {@link Fanout} emits, and numbers the pairs in its place. What the record has sent
   * so far, and each pair, can then no longer be taken back, so no step of it that may throw may
   * follow.
   */
  public void make(Match match) {
    int place = frame.path.size - 1;
    if (stage.skips.hasJoined() && stage.skips.hasJoined(keyTag(match))) {
      match.ownSkip = skipOf(match, match.isFirst, match.record);
    }
    for (Object partner : match.partners) {
      Object first = match.isFirst ? match.record : partner;
      Object second = match.isFirst ? partner : match.record;
      frame.enterPart();
      for (int retries = 0; !isSettled(match, first, second, retries); retries++) {
        frame.path.size = place + 1;
      }
      frame.path.size = place + 1;
      frame.path.array[place]++;
    }
  }

  /** Tries a pair, and returns false if it is to be tried again. */
  private boolean isSettled(Match match, Object first, Object second, int retries) {
    gate.pass();
    stage.pair = () -> name(first, second);
    try {
      if (stage.skips.mayHavePairs()) {
        String pair = asJson(join.firstAsJson.apply(first), join.secondAsJson.apply(second));
        stage.skips.check(stage.skips.ofPair(join.name, pair));
      }
      if (match.ownSkip != null) {
        stage.skips.check(match.ownSkip);
        stage.skips.check(skipOf(match, !match.isFirst, match.isFirst ? second : first));
      }
      next.accept(UserCode.result(join.result.apply(first, second)));
      return true;
    } catch (Throwable failure) {
      frame.blame(gate);
      try {
        return reject(match, first, second, failure, retries);
      } catch (RuntimeException | Error verdict) {
        throw new FailedRecords.Judged(verdict);
      }
    } finally {
      stage.pair = null;
    }
  }

  /** Its origin is only its later record, which may be sound. */
  private String name(Object first, Object second) {
    String pair = asJson(join.firstAsJson.apply(first), join.secondAsJson.apply(second));
    return ": %s (%s for `takt skip`)"
        .formatted(UserCode.shortened(pair), stage.skips.ofPair(join.name, pair).text());
  }

  private boolean reject(Match match, Object first, Object second, Throwable failure, int retries) {
    String firstJson = join.firstAsJson.apply(first);
    String secondJson = join.secondAsJson.apply(second);
    long[] both = {hash(1, firstJson), hash(2, secondJson)};
    long[] known = Arrays.stream(both).filter(match::isSuspect).toArray();
    String pair = asJson(firstJson, secondJson);
    FailedRecords.Outcome outcome =
        stage.failed.judge(
            failure,
            retries,
            false,
            pair,
            known.length > 0,
            () -> stage.skips.ofPair(join.name, pair),
            () -> advice(match, first, second));
    if (outcome != FailedRecords.Outcome.TRY_AGAIN) {
      Arrays.stream(outcome == FailedRecords.Outcome.STRUCK ? both : known).forEach(match::suspect);
    }
    return outcome != FailedRecords.Outcome.TRY_AGAIN;
  }

  private Skip skipOf(Match match, boolean isFirst, Object record) {
    String json = (isFirst ? join.firstAsJson : join.secondAsJson).apply(record);
    return Skip.Joined.of(
        keyTag(match), hash(isFirst ? 1 : 2, join.name + NULL_FIELD.matcher(json).replaceAll("")));
  }

  private int keyTag(Match match) {
    if (match.keyTag < 0) {
      match.keyTag = Skip.Joined.tagOf(hash(0, join.name + match.keyAsJson.get()));
    }
    return match.keyTag;
  }

  /** Under earlier semantics, some nodes may not know such a skip. */
  private String advice(Match match, Object first, Object second) {
    return Rule.SKIPS_NAME_THEIR_EDGE.holdsIn(stage.semantics())
        ? "(to reject all pairs of its first record, skip %s; of its second, %s) "
            .formatted(skipOf(match, true, first).text(), skipOf(match, false, second).text())
        : "";
  }

  private static String asJson(String first, String second) {
    return "{\"first\":" + first + ",\"second\":" + second + "}";
  }

  private static long hash(int side, String json) {
    byte[] bytes = json.getBytes(UTF_8);
    return Hashes.of(side, bytes, 0, bytes.length);
  }
}
