package takt.server.rehearsal;

/** What a program does with a reader's rows. */
public interface RowUse extends AutoCloseable {
  RowUse NONE = () -> {};

  /** Goes through the rows of the reader's current batch. */
  void takeBatch();

  @Override
  default void close() {}
}
