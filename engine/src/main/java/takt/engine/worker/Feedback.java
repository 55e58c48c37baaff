package takt.engine.worker;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import takt.engine.commit.Committer;
import takt.engine.shuffle.Keys;
import takt.runtime.Advance;
import takt.runtime.Step;

/**
 * Takes a batch's partials up the tree, and brings the next batch's carry down. Neither the commit
 * nor the coordinator is waited for.
 */
record Feedback(Site site, @Nullable Committer committer) {
  /**
   * @param busyBatch the first later batch that may have input, or work of its own
   */
  record Partial(byte[] value, boolean inputEnded, long busyBatch) {}

  /** The batch that runs next and what it starts with, unless there is none. */
  record Carry(byte[] value, boolean last, long batch) {}

  /** Takes this worker's partials, of which there is at least one. */
  void exchange(Step step, List<Partial> partials, Consumer<Carry> next) {
    long key = Keys.carry(step.batch() + 1);
    site.tree.gather(
        Keys.partial(step.batch()),
        Partial.class,
        merge(step, partials),
        (all, link) -> merge(step, all),
        whole -> {
          Advance advance = site.program.advance(step, whole.value(), whole.inputEnded());
          long busyBatch = whole.inputEnded() ? step.batch() + 1 : whole.busyBatch();
          long following = requireNonNull(committer).advanced(step, advance, busyBatch);
          Carry carry = new Carry(advance.carry(), advance.last(), following);
          site.tree.spread(key, carry);
          next.accept(carry);
        });
    if (!site.mail.routes().isRoot()) {
      site.tree.await(key, Carry.class, next);
    }
  }

  private Partial merge(Step step, List<Partial> parts) {
    return parts.stream()
        .reduce(
            (a, b) ->
                new Partial(
                    site.program.merge(step.carry(), a.value(), b.value()),
                    a.inputEnded() && b.inputEnded(),
                    Math.min(a.busyBatch(), b.busyBatch())))
        .orElseThrow();
  }
}
