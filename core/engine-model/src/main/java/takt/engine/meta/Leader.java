package takt.engine.meta;

import takt.base.StoredFormat;

/**
 * The coordinator that leads.
 *
 * @param token a random number by which a coordinator recognises its own bid for the lead
 */
public record Leader(long epoch, Coordinators.Entry coordinator, long token) {
  public static final StoredFormat<Leader> FORMAT = new StoredFormat<>("leader", 1, Leader.class);
}
