package takt.server.job;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import takt.connectors.Providers;
import takt.engine.job.Endpoint;

/** Gives some of a job's sources, or of its sinks, new addresses. */
interface Repinning {
  /** The part at this index, pinned anew. */
  String repin(int index, Endpoint.Member part, String address) throws IOException;

  /**
   * @param kind "source" or "sink", for messages
   */
  default Endpoint apply(String kind, Endpoint old, Map<String, String> addresses)
      throws IOException {
    List<Endpoint.Member> parts = new ArrayList<>(old.parts());
    List<String> names = parts.stream().map(Endpoint.Member::name).toList();
    for (Map.Entry<String, String> each : addresses.entrySet()) {
      int index = names.indexOf(each.getKey());
      String address = each.getValue();
      if (index < 0 || !Providers.scheme(address).equals(parts.get(index).scheme())) {
        throw new IllegalArgumentException(
            "the job has no such %s; it has %s".formatted(kind, old.label()));
      }
      String pinned = repin(index, parts.get(index), address);
      parts.set(index, Addresses.member(each.getKey(), address, pinned));
    }
    return addresses.isEmpty() ? old : Endpoint.of(parts);
  }

  /** For a source or sink that cannot tell by itself whether it is still the same. */
  static void requireSamePlace(Endpoint.Member part, String address) {
    if (!Addresses.label(address).equals(part.label())) {
      throw new IllegalArgumentException(
          "the address must still be %s; only its login and options can change"
              .formatted(part.label()));
    }
  }
}
