package takt.runtime.exec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Hashes;

/**
 * Decides whether a throw of a join's function is due to the record that has come. If that makes
 * some other pair, it is not. Then only the pair is rejected, and the record runs again without it.
 */
public final class Pairs {
  /** Each costs another run of all pairs, so beyond these the record is blamed after all. */
  private static final int MOST_REJECTED = 16;

  /** What a join's handlers get as their context. */
  public interface Owner {
    Pairs pairs();
  }

  /** A pair's records as JSON. */
  public record Shown(String both, String partner) {}

  /**
   * How a rejected pair counts in the balances: once for its kept partner in a batch, as a record
   * that fans out does.
   *
   * @param counts whether it is the first of the record that came, which so never counts for more
   */
  record Blame(long partnerHash, boolean counts) {}

  private record Throw(RuntimeException failure, int index, Supplier<Shown> shown) {}

  private final Stage stage;

  /** Of the current record, by their places among its pairs. */
  private final BitSet rejected = new BitSet();

  // Of its current try.
  private int index;
  private boolean hasPassed;
  private @Nullable Throw first;

  public Pairs(Stage stage) {
    this.stage = stage;
  }

  public void beginTry() {
    index = -1;
    hasPassed = false;
    first = null;
  }

  /** Moves on to the next pair, and returns whether it is to be made. */
  public boolean next() {
    return !rejected.get(++index);
  }

  /** Holds the throw back until it is known whether another pair passes. */
  public void threw(RuntimeException failure, Supplier<Shown> shown) {
    if (!stage.semantics().atLeastV3() || IoFailures.behind(failure) != null) {
      first = null;
      throw failure;
    }
    if (first == null) {
      first = new Throw(failure, index, shown);
    }
    if (hasPassed) {
      throwIfAnyDid();
    }
  }

  public void passed() {
    hasPassed = true;
    throwIfAnyDid();
  }

  public void throwIfAnyDid() {
    if (first != null) {
      throw first.failure();
    }
  }

  /** Whether the try has ended with a throw that only one pair is to pay for. */
  public boolean isToBlame() {
    if (!hasPassed || rejected.cardinality() == MOST_REJECTED) {
      first = null;
    }
    return first != null;
  }

  /** As {@link Stage#retryOrReject}, for the pair that {@linkplain #isToBlame is to blame}. */
  public boolean retryOrReject(int retries) {
    Throw blamed = requireNonNull(first);
    first = null;
    Shown shown = blamed.shown().get();
    byte[] partner = shown.partner().getBytes(UTF_8);
    stage.blame = new Blame(Hashes.of(0, partner, 0, partner.length), rejected.isEmpty());
    try {
      boolean again = stage.retryOrReject(blamed.failure(), retries, false, false, shown.both());
      rejected.set(blamed.index(), !again);
      return again;
    } finally {
      stage.blame = null;
    }
  }

  public void endRecord() {
    rejected.clear();
  }
}
