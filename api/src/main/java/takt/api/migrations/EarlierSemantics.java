package takt.api.migrations;

import java.util.Arrays;
import takt.api.connector.Semantics;

/** Names the semantics of earlier releases, for code that needs more than a {@link Rule}. */
public final class EarlierSemantics {
  private EarlierSemantics() {}

  /** The level of the protocol from which a node knows them. No node is below 4. */
  public static int levelOf(Semantics semantics) {
    return semantics.atLeastV6() ? 6 : semantics.atLeastV5() ? 5 : 4;
  }

  /** The latest that nodes of level 5 know, with the same keys as the given ones. */
  public static Semantics ofLevel5(Semantics later) {
    return later.hasSignedZeroKeys() ? Semantics.V5_SIGNED_ZERO : Semantics.V5;
  }

  /** Those by which an exported job is taken to have read units of time, if it pinned none. */
  public static Semantics ofExport(boolean isTolerant) {
    return isTolerant ? Semantics.V5_TOLERANT : Semantics.V5;
  }

  public static Semantics lastWithout(Rule rule) {
    return Arrays.stream(Semantics.values())
        .filter(semantics -> !rule.holdsIn(semantics))
        .reduce(Semantics.V1, (earlier, later) -> later);
  }
}
