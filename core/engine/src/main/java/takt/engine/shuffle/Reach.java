package takt.engine.shuffle;

/**
 * Which members of a place get a frame of the tree unasked, while both that place and the sender's
 * have two. Otherwise all do.
 */
public enum Reach {
  BOTH,
  OWN_SIDE,
  OTHER_SIDE
}
