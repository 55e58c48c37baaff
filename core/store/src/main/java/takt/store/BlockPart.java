package takt.store;

/** Some bytes of a block. With none, it only asks that the block has a copy. */
public record BlockPart(BlockRef ref, int offset, int length) {
  public boolean liesInBlock() {
    return offset >= 0 && length >= 0 && (long) offset + length <= ref.sizeBytes();
  }
}
