package takt.tools.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import takt.client.Json;
import takt.connectors.synthetic.Profile;

/** Builds the profiles that the commands make for themselves. Their partitions are uneven. */
public final class BenchProfiles {
  private final ObjectNode profile = Json.MAPPER.createObjectNode();
  private final ArrayNode phases;

  public BenchProfiles(long seed, int partitions, long cards) {
    profile.put("seed", seed).put("partitions", partitions).put("cards", cards);
    profile.put("merchants", Math.max(100, cards / 100)).put("partition_skew", 2);
    phases = profile.putArray("phases");
  }

  public BenchProfiles with(String key, double value) {
    profile.put(key, value);
    return this;
  }

  /** Adds a phase that touches every card once. */
  public BenchProfiles preload(long rate) {
    phases.addObject().put("preload", true).put("rate", rate);
    return this;
  }

  public BenchProfiles phase(double seconds, double rate) {
    return phase(seconds, rate, 0);
  }

  public BenchProfiles phase(double seconds, double rate, double hotMerchantShare) {
    ObjectNode phase = phases.addObject().put("seconds", seconds).put("rate", rate);
    if (hotMerchantShare > 0) {
      phase.put("hot_merchant_share", hotMerchantShare);
    }
    return this;
  }

  public Profile profile() {
    return Profile.parse(profile.toString());
  }
}
