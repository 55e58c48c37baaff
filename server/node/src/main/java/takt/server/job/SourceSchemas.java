package takt.server.job;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import takt.api.connector.Position;
import takt.api.connector.Semantics;
import takt.api.connector.SourceContext;
import takt.api.migrations.EarlierSemantics;
import takt.api.migrations.Rule;
import takt.engine.job.Endpoint;
import takt.engine.job.Export;
import takt.engine.job.MisreadInputException;
import takt.kafka.KafkaAddress;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.schemas.FieldUnits;
import takt.kafka.source.schemas.RegistryMoves;
import takt.runtime.input.PartitionSet;

/** Prepares the sources that have a schema registry for a job's next code. */
final class SourceSchemas {
  private SourceSchemas() {}

  /** Connects to nothing. */
  static boolean areUsedBy(Endpoint source) throws IOException {
    for (Endpoint.Member part : source.partsOf(KafkaAddress.SCHEME)) {
      if (PinnedTopic.read(part.pinned()).usesRegistry()) {
        return true;
      }
    }
    return false;
  }

  /** See {@link takt.engine.job.JobLoader#fitSources}. Blocks. */
  static Endpoint fitted(
      Endpoint source, List<SourceContext> next, Semantics before, List<Position> reached)
      throws IOException {
    List<Endpoint.Member> parts = new ArrayList<>(source.parts());
    // Code with other sources is refused when it is loaded.
    for (int index = 0; index < Math.min(parts.size(), next.size()); index++) {
      Endpoint.Member part = parts.get(index);
      if (part.scheme().equals(KafkaAddress.SCHEME)) {
        Optional<String> misread =
            Rule.SCHEMAS_ARE_VERIFIED.holdsIn(before)
                ? Optional.empty()
                : RegistryMoves.foreignSchema(part.pinned());
        if (misread.isPresent()) {
          throw new MisreadInputException(misread.get());
        }
        String pinned =
            FieldUnits.added(
                part.pinned(), next.get(index), before, offsets(reached, index, parts.size()));
        parts.set(index, new Endpoint.Member(part.name(), part.scheme(), part.label(), pinned));
      }
    }
    return parts.equals(source.parts()) ? source : Endpoint.of(parts);
  }

  /** The same for one source of a job from an export. Blocks. */
  static String afterExport(String pinned, SourceContext next, Export from, int index)
      throws IOException {
    PinnedTopic topic = PinnedTopic.read(pinned);
    // The export's offsets mean nothing in a mirror.
    boolean isSameTopic =
        from.source().identity().values().stream()
            .anyMatch(value -> value.contains(topic.topicId()));
    Map<Integer, Long> reached =
        isSameTopic ? offsets(from.cuts(), index, from.sourceCount()) : Map.of();

    return FieldUnits.added(
        pinned, next, EarlierSemantics.ofExport(from.code().isTolerant()), reached);
  }

  /** Those of one source, by its own numbers of partitions. */
  private static Map<Integer, Long> offsets(List<Position> reached, int source, int sources) {
    Map<Integer, Long> offsets = new HashMap<>();
    for (Position at : reached) {
      if (PartitionSet.sourceOf(at.partition(), sources) == source) {
        offsets.put(at.partition() - PartitionSet.number(source, 0), at.offset());
      }
    }
    return offsets;
  }
}
