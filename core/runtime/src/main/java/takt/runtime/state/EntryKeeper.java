package takt.runtime.state;

/** Copies the entries of a table that a checkpoint under way needs, before they change or go. */
interface EntryKeeper {
  /** Called before a batch first writes an entry. */
  void beforeWrite(long writer, long[] slab, int entry);

  /** Called before an entry goes to disk, or to an earlier place in its table. */
  void beforeLeaving(long[] slab, int entry);

  long memoryBytes();
}
