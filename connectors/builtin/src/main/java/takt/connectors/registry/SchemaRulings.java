package takt.connectors.registry;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says what a schema's id means in a log's records. A registry's answers change over time, and a
 * replay must get those of the first run.
 */
public interface SchemaRulings {
  /**
   * What has been settled about one id.
   *
   * @param schema null as long as the registry has had none
   * @param unknownBefore by partition, the offset before which the id means nothing
   */
  record Ruling(Registry.@Nullable Schema schema, Map<Integer, Long> unknownBefore) {
    public boolean rejects(int partition, long offset) {
      return !unknownBefore.isEmpty() && offset < unknownBefore.getOrDefault(partition, 0L);
    }

    /** Whether every later ruling says the same of this record. */
    public boolean settles(int partition, long offset) {
      return schema != null || rejects(partition, offset);
    }
  }

  /** Gives a ruling that settles this record. It may block. Thread-safe. */
  Ruling rule(Registry registry, int id, int partition, long offset) throws IOException;

  /**
   * The same, but a schema whose place in {@link #inOrder} matters gets it behind its subject's
   * earlier versions, whichever comes first in the input.
   */
  default Ruling rule(
      Registry registry, int id, int partition, long offset, Predicate<Registry.Schema> needsOrder)
      throws IOException {
    return rule(registry, id, partition, offset);
  }

  /**
   * The log's schemas, in an order that every worker and every run agrees on. It only grows at its
   * end. It may block.
   */
  default List<Registry.Schema> inOrder(Registry registry) throws IOException {
    return List.of();
  }

  /** Changes when all rulings so far are withdrawn. It does not block. */
  default int edition() {
    return 0;
  }
}
