package takt.engine.publish;

/**
 * Which share of a sink's logs a publisher fills: those whose number modulo {@code shares} is
 * {@code share}. Publisher 0 also lists whole batches, and stores the progress.
 *
 * @param logs how many the sink has, with the last one, which lists whole batches
 */
record PublisherSlot(int share, int shares, int logs) {
  int listLog() {
    return logs - 1;
  }

  int shareOf(int log) {
    return log == listLog() ? 0 : log % shares;
  }

  boolean owns(int log) {
    return shareOf(log) == share;
  }
}
