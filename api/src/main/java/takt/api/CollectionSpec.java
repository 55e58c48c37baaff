package takt.api;

/**
 * Declares a list or a map that each key has beside its {@link State}. See {@link
 * KeyedStream#with}.
 */
public sealed interface CollectionSpec permits ListSpec, MapSpec {
  /** Identifies it in checkpoints and across upgrades, as a state's name does. */
  String name();

  /**
   * An element is removed once it was written this far back, or further, on {@link
   * Context#clockMs}.
   */
  long expiryMs();
}
