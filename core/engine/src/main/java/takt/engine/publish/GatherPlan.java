package takt.engine.publish;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import takt.api.connector.Logs.Spread;
import takt.base.Added;
import takt.base.Message;
import takt.store.BlockRef;

/**
 * Who splits which blocks by log for one sink, and for whom. Workers' blocks fall into about the
 * square root of as many groups, each with its {@link Gatherer}. So no gatherer and no owner of a
 * log hears from more than that many workers.
 *
 * @param terms a digest of all but the rows that decides what a section holds
 * @param workers their addresses, as the {@link Seating} has them
 * @param partners see {@link takt.engine.worker.host.LogFollowers.Place}
 */
record GatherPlan(
    long sink, long terms, List<String> workers, List<String> partners, PublisherSlot slot) {
  /** Stands for the next instalment after the last. */
  static final long END = -1;

  /** Some blocks of one batch, in the order of their makers, and how their rows are spread. */
  record Blocks(long batch, Spread spread, List<BlockRef> refs) {
    Blocks {
      refs = refs.stream().sorted(Comparator.comparingInt(ref -> ref.id().index())).toList();
    }

    long sizeBytes() {
      return refs.stream().mapToLong(BlockRef::sizeBytes).sum();
    }
  }

  /**
   * Rows of one log, in no order.
   *
   * @param weight see {@link takt.runtime.RowTable#weight()}
   */
  record Section(int log, long weight, byte[] rows) {}

  /**
   * Which of some blocks' rows a message covers. Nearly always that is all of them.
   *
   * @param from how many rows come before
   * @param next the same for the next instalment, or {@link #END}
   * @param content a checksum of the bytes that were split, unless it covers all. A block that was
   *     made again has its rows in another order, so its instalments do not fit the original's.
   */
  record Instalment(long from, long next, long content) {
    boolean isAll() {
      return from == 0 && next == END;
    }
  }

  /**
   * An owner lacks its rows of some committed blocks.
   *
   * @param from see {@link Instalment}
   * @param records the batch's input
   * @param groupSize how many of the batch's blocks are in the group of these
   * @param pass differs for each of the owner's passes over a batch
   */
  @Message(tag = 202)
  record Ask(
      long sink,
      long terms,
      int share,
      Blocks of,
      long from,
      long records,
      int groupSize,
      @Added(6) long pass) {}

  /**
   * The rows that some blocks have for one share's logs. It follows from those blocks alone, so it
   * is true whoever sends it and whenever it comes. It counts only if a manifest names them all.
   *
   * @param counts the instalment's rows for each of the sink's logs; none if they were not split
   */
  @Message(tag = 203)
  record Sections(
      long sink,
      long terms,
      int share,
      Blocks of,
      Instalment part,
      long[] counts,
      List<Section> own) {
    /** What the objects of a message take, beside its rows and counts. */
    private static final int OVERHEAD_BYTES = 128;

    boolean isRefusal() {
      return counts.length == 0;
    }

    long sizeBytes() {
      return OVERHEAD_BYTES * (1L + of.refs().size())
          + (long) Long.BYTES * counts.length
          + own.stream().mapToLong(section -> section.rows().length).sum();
    }
  }

  /** Is odd where it can be, since partners may take seats in turn. */
  static int groupsAmong(int workers) {
    return Math.min(workers, (int) Math.ceil(Math.sqrt(workers)) | 1);
  }

  GatherPlan withPartners(List<String> others) {
    return new GatherPlan(sink, terms, workers, others, slot);
  }

  /** The worker that does the same as the one at a position, if there is one. */
  Optional<String> partnerAt(int position) {
    return position < 0 || position >= partners.size() || partners.get(position).isEmpty()
        ? Optional.empty()
        : Optional.of(partners.get(position));
  }

  int groups() {
    return groupsAmong(workers.size());
  }

  int groupOfSeat(int seat) {
    return Math.floorMod(seat, groups());
  }

  int groupOf(BlockRef block) {
    return groupOfSeat(block.original().id().maker());
  }

  /** Gatherers sit after the owners, and are owners too only where workers are few. */
  int positionOf(int group) {
    return Math.min(workers.size(), slot.shares() + groups()) - 1 - group;
  }

  String gatherer(int group) {
    return workers.get(positionOf(group));
  }

  /**
   * Whom an owner asks about a group after so many have not answered: its gatherer, the next
   * group's, and then each owner. All owners choose alike, so a block is still split only once.
   */
  String standIn(int group, int tried) {
    int turn = tried % standIns();
    return turn < 2
        ? gatherer((group + turn) % groups())
        : workers.get((group + turn) % slot.shares());
  }

  int standIns() {
    return 2 + slot.shares();
  }

  /** The group that this worker gathers, or -1. */
  int ownGroup() {
    int group = positionOf(0) - slot.share();
    return group >= 0 && group < groups() ? group : -1;
  }
}
