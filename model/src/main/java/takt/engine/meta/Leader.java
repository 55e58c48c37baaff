package takt.engine.meta;

import takt.base.StoredFormat;

/**
 * The coordinator that leads.
 *
 * @param token new with each bid for the lead, so that a bidder can tell whether it won
 */
public record Leader(long epoch, Coordinators.Entry coordinator, long token) {
  public static final StoredFormat<Leader> FORMAT = new StoredFormat<>("leader", 1, Leader.class);
}
