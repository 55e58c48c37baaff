package takt.runtime.scan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.ContextLoader;
import takt.runtime.Splitting;
import takt.runtime.codec.Words;
import takt.runtime.exec.Frame;
import takt.runtime.exec.Plan;
import takt.runtime.shuffle.Envelope;
import takt.runtime.shuffle.Router;

/** The sender's part: sets aside the records of hot keys among those for the next stage. */
public final class Splitter implements Router.Diversion {
  /** What the last diversion leaves for the keys' owners. */
  public final Words sums = new Words();

  /** Its own, which the stage begins along with it. */
  public final Frame frame;

  private final HotKeys hot = new HotKeys();
  private final ClassLoader classes;

  /** By edge. */
  private final @Nullable Summer[] summers;

  private Splitting splitting = Splitting.NEVER;
  private double part;

  /**
   * @param scans those of the next stage
   */
  public Splitter(Plan plan, List<Splittable> scans, Frame frame) {
    this.frame = frame;
    classes = plan.classes();
    summers = new Summer[plan.edges().length];
    scans.forEach(each -> summers[each.scan().edge().id()] = each.newSummer(frame));
  }

  /**
   * @param itsPart the part of all senders' records that this one is likely to have
   */
  public void begin(Splitting how, double itsPart) {
    hot.nextBatch();
    splitting = how;
    part = itsPart;
  }

  @Override
  public boolean divert(long[] words, int[] starts, long[] keyHashes, int count, Router.Aside to) {
    sums.clear();
    if (!splitting.seeksHotKeys() || !hot.find(keyHashes, count, splitting, part, frame.step())) {
      return false;
    }
    try (var unused = new ContextLoader(classes)) {
      setAside(words, starts, keyHashes, count, to);
      for (Summer summer : summers) {
        if (summer != null) {
          summer.writeTo(sums);
        }
      }
    } finally {
      for (Summer summer : summers) {
        if (summer != null) {
          summer.clear();
        }
      }
    }
    return true;
  }

  private void setAside(long[] words, int[] starts, long[] keyHashes, int count, Router.Aside to) {
    for (int i = 0; i < count; i++) {
      if (hot.has(keyHashes[i])) {
        Summer summer = summers[Envelope.edge(words[starts[i] + 1])];
        if (summer != null && summer.add(keyHashes[i], words, starts[i])) {
          to.put(i, Ranges.helper(splitting.helpers(), keyHashes[i], words, starts[i]));
        }
      }
    }
  }
}
