package takt.store;

/**
 * How a manifest or an index refers to a block. A copy counts only if its size and checksum match.
 */
public record BlockRef(BlockId id, int sizeBytes, int checksum) {
  /**
   * The same chunk of a checkpoint on the other side. It is stored only where a job would lack a
   * fallback, and is served where this one is asked for and lacking.
   */
  public BlockRef mirror() {
    return new BlockRef(id.mirror(), sizeBytes, checksum);
  }

  /**
   * The name under which output is stored once it has been made again. A substitute has the same
   * rows in any order, and is served where the original is asked for and lacking.
   */
  public BlockId substitute() {
    return id.withIndex(Substitutes.indexFor(id.index(), sizeBytes, checksum));
  }

  /** Whether a block of that name may be served for this one. */
  public boolean isReplacedBy(BlockId other) {
    return other.equals(original().substitute()) || (id.isSubstitute() && other.equals(id));
  }

  /**
   * For asking for this block of output or any substitute for it. That includes one of 0.2.0, which
   * may be of another block that had this name before a restore of the metastore.
   */
  public BlockRef orSubstitute() {
    return new BlockRef(id.withIndex(~id.index()), sizeBytes, checksum);
  }

  /** Undoes {@link #orSubstitute}. */
  public BlockRef original() {
    return id.isSubstitute() ? orSubstitute() : this;
  }
}
