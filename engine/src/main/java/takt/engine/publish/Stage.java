package takt.engine.publish;

import java.util.List;
import takt.api.connector.Logs.Spread;
import takt.base.Message;
import takt.store.BlockRef;

/**
 * Who splits which blocks by log for one sink, and for whom. Workers' blocks fall into about the
 * square root of as many groups, each with its {@link Gatherer}. So no gatherer and no owner of a
 * log hears from more than that many workers.
 *
 * @param terms a digest of all but the rows that decides what a section holds
 * @param workers their addresses, as the {@link Seating} has them
 */
record Stage(long sink, long terms, List<String> workers, PublisherSlot slot) {
  /** Some blocks of one batch, and how their rows are spread. */
  record Blocks(long batch, Spread spread, List<BlockRef> refs) {
    long sizeBytes() {
      return refs.stream().mapToLong(BlockRef::sizeBytes).sum();
    }
  }

  /** The rows of one log, in no order. */
  record Section(int log, byte[] rows) {}

  /**
   * An owner lacks its rows of some committed blocks.
   *
   * @param records the batch's input
   * @param groupSize how many of the batch's blocks are in the group of these
   */
  @Message(tag = 202)
  record Ask(long sink, long terms, int share, Blocks of, long records, int groupSize) {}

  /**
   * All rows that some blocks have for one share's logs. It follows from those blocks alone, so it
   * is true whoever sends it and whenever it comes. It counts only if a manifest names them all.
   *
   * @param counts those blocks' rows for each of the sink's logs; none if they were not split
   */
  @Message(tag = 203)
  record Sections(long sink, long terms, int share, Blocks of, long[] counts, List<Section> own) {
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

  /** Is odd where it can be, since twins may take seats in turn. */
  static int groupsAmong(int workers) {
    return Math.min(workers, (int) Math.ceil(Math.sqrt(workers)) | 1);
  }

  int groups() {
    return groupsAmong(workers.size());
  }

  int groupOfSeat(int seat) {
    return Math.floorMod(seat, groups());
  }

  /** The index in the name of a block of output is its maker's seat. */
  int groupOf(BlockRef block) {
    return groupOfSeat(block.original().id().index());
  }

  /** Gatherers sit after the owners, and are owners too only where workers are few. */
  int positionOf(int group) {
    return Math.min(workers.size(), slot.shares() + groups()) - 1 - group;
  }

  String gatherer(int group) {
    return workers.get(positionOf(group));
  }

  /** The group that this worker gathers, or -1. */
  int ownGroup() {
    int group = positionOf(0) - slot.share();
    return group >= 0 && group < groups() ? group : -1;
  }
}
