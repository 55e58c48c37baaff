package takt.engine.meta;

import java.util.Comparator;
import java.util.List;

/**
 * The stored word that a job's blocks may be deleted. Its entry is empty, unless it {@linkplain
 * #holdsInput holds input}.
 *
 * @param number rises from one tombstone to the next
 */
public record Tombstone(long number, long job) {
  /** Reads the names under {@link MetastorePaths#DELETED}, and gives the oldest first. */
  public static List<Tombstone> parseAll(List<String> names) {
    return names.stream()
        .map(name -> name.split("-", 2))
        .map(parts -> new Tombstone(Long.parseLong(parts[0]), Long.parseLong(parts[1])))
        .sorted(Comparator.comparingLong(Tombstone::number))
        .toList();
  }

  /** What the entry holds. */
  public static byte[] content(boolean holdsInput) {
    return holdsInput ? new byte[] {1} : new byte[0];
  }

  /** Whether the job has left an archive, for whose sake its input must not be trimmed. */
  public static boolean holdsInput(byte[] content) {
    return content.length > 0;
  }

  public String path() {
    return MetastorePaths.DELETED + "/" + number + "-" + job;
  }
}
