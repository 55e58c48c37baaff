package takt.runtime.scan;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.runtime.Routing;
import takt.runtime.Splitting;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.Words;
import takt.runtime.exec.Frame;
import takt.runtime.exec.Plan;
import takt.runtime.shuffle.Envelope;
import takt.runtime.shuffle.Router;

/**
 * The sender's part. It samples the records for the next stage as they are routed. If the whole
 * batch shows hot keys, the shuffle buffers for their owners are routed again, and it sets their
 * records aside. So what is set aside depends on nothing but that batch's records.
 */
public final class Splitter {
  /** For the first routing. It diverts nothing. */
  public final Router.Diversion sampling = this::sample;

  /** For the second, with the job's class loader as the context's. */
  public final Router.Diversion settingAside = this::setAside;

  /** What that leaves for the keys' owners. */
  public final Words sums = new Words();

  /** Its own, which the stage begins along with it. */
  public final Frame frame;

  private final HotKeys hot = new HotKeys();

  /** By edge. */
  private final @Nullable Summer[] summers;

  private final List<Scan> scans;

  private Splitting splitting = Splitting.NEVER;
  private Helpers helpers = new Helpers(splitting, Ranges.FINEST);
  private BitSet owners = new BitSet();
  private double part;
  private long asideDigest;

  /**
   * @param scans those of the next stage
   */
  public Splitter(Plan plan, List<Splittable> scans, Frame frame) {
    this.frame = frame;
    this.scans = scans.stream().map(Splittable::scan).toList();
    summers = new Summer[plan.edges().length];
    scans.forEach(each -> summers[each.scan().edge().id()] = each.newSummer(frame));
  }

  /**
   * @param itsPart the part of all senders' records that this one is likely to have
   */
  public void begin(Splitting how, Helpers lanes, double itsPart) {
    hot.nextBatch();
    sums.clearAndTrim();
    asideDigest = 0;
    splitting = how;
    helpers = lanes;
    owners = new BitSet();
    part = itsPart;
  }

  /** The lanes that own the batch's hot keys, once all its records have been sampled. */
  public BitSet ownersOfHotKeys(Routing routing) {
    if (findHotKeys()) {
      int[] laneOfGroup = routing.laneOfGroup();
      for (int i = 0; i < hot.found.size; i++) {
        int lane = laneOfGroup[Hashes.group(hot.found.array[i], laneOfGroup.length)];
        if (lane != Routing.NOWHERE) {
          owners.set(lane);
        }
      }
    }
    return owners;
  }

  private boolean findHotKeys() {
    if (!splitting.sumsGiven()) {
      return hot.find(splitting, helpers.ranges, part, frame.step());
    }
    hot.forget();
    for (Scan scan : scans) {
      for (long key : splitting.given()) {
        // Other scans' keys give hashes that no record has.
        hot.name(key - scan.splitKey(0));
      }
    }
    return true;
  }

  /** Two scans may have the same key, which a batch may have split in only one of them. */
  private boolean maySum(long keyHash, int edge) {
    if (!splitting.sumsGiven()) {
      return true;
    }
    for (long key : splitting.given()) {
      if (key == Scan.splitKey(keyHash, edge)) {
        return true;
      }
    }
    return false;
  }

  /** What {@link #ownersOfHotKeys} gave. */
  public BitSet owners() {
    return owners;
  }

  /** See {@link takt.runtime.StageResult#asideDigest}. */
  public long asideDigest() {
    return asideDigest;
  }

  private boolean sample(long[] words, int[] starts, long[] keyHashes, int count, Router.Aside to) {
    if (splitting.seeksHotKeys()) {
      for (int i = 0; i < count; i++) {
        long lot = HotKeys.lotOf(keyHashes[i], words, starts[i]);
        if (hot.wants(lot) && summers[Envelope.edge(words[starts[i] + 1])] != null) {
          hot.add(lot, keyHashes[i]);
        }
      }
    }
    return false;
  }

  private boolean setAside(
      long[] words, int[] starts, long[] keyHashes, int count, Router.Aside to) {
    try {
      for (int i = 0; i < count; i++) {
        if (hot.has(keyHashes[i])) {
          int edge = Envelope.edge(words[starts[i] + 1]);
          Summer summer = maySum(keyHashes[i], edge) ? summers[edge] : null;
          long range = helpers.ranges.of(words, starts[i]);
          if (summer != null && summer.add(keyHashes[i], range, words, starts[i])) {
            to.put(i, helpers.laneFor(keyHashes[i], range));
            asideDigest += Hashes.finish(HotKeys.lotOf(keyHashes[i], words, starts[i]));
          }
        }
      }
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
}
