package takt.engine.publish;

/**
 * Which share of a sink's logs a publisher fills. They are dealt out in turn. Publisher 0 lists
 * whole batches, and stores the progress.
 *
 * @param firstOwner 1 if publisher 0 has no rows to fill, and otherwise 0. Every batch waits for
 *     its word, so it is spared them wherever there is a worker more.
 * @param logs how many the sink has, with the last one, which lists whole batches
 */
record PublisherSlot(int share, int shares, int firstOwner, int logs) {
  int listLog() {
    return logs - 1;
  }

  int shareOf(int log) {
    return log == listLog() ? 0 : firstOwner + log % (shares - firstOwner);
  }

  boolean owns(int log) {
    return shareOf(log) == share;
  }
}
