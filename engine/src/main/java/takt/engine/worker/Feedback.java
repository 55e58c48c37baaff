package takt.engine.worker;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import takt.engine.shuffle.Keys;
import takt.runtime.Advance;
import takt.runtime.Step;

/**
 * Takes a batch's partials up the tree, and brings the next batch's carry down. Neither the commit
 * nor the coordinator is waited for.
 */
record Feedback(Site site, BiConsumer<Long, Advance> atRoot) {
  record Partial(byte[] value, boolean inputEnded) {}

  /** What the next batch starts with, unless there is none. */
  record Carry(byte[] value, boolean last) {}

  void exchange(Step step, List<byte[]> partials, boolean inputEnded, Consumer<Carry> next) {
    long key = Keys.carry(step.batch() + 1);
    Partial own =
        merge(
            step,
            partials.stream().map(value -> new Partial(value, inputEnded)).toList(),
            inputEnded);
    site.tree.gather(
        Keys.partial(step.batch()),
        Partial.class,
        own,
        (all, link) -> merge(step, all, true),
        whole -> {
          Advance advance = site.program.advance(step, whole.value(), whole.inputEnded());
          Carry carry = new Carry(advance.carry(), advance.last());
          site.tree.spread(key, carry);
          atRoot.accept(step.batch(), advance);
          next.accept(carry);
        });
    if (!site.mail.routes().isRoot()) {
      site.tree.await(key, Carry.class, next);
    }
  }

  private Partial merge(Step step, List<Partial> parts, boolean inputEnded) {
    byte[] value =
        parts.stream()
            .map(Partial::value)
            .reduce((a, b) -> site.program.merge(step.carry(), a, b))
            .orElse(new byte[0]);
    return new Partial(value, inputEnded && parts.stream().allMatch(Partial::inputEnded));
  }
}
