package takt.kafka.source.schemas;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.connectors.Pins;
import takt.connectors.registry.Registry;
import takt.kafka.RegistrySettings;
import takt.kafka.source.InputTopic;
import takt.kafka.source.PinnedTopic;

/**
 * Keeps jobs on a registry's stored answers when its first server changes. Those stay under the
 * first address, and the {@link SchemaLog} tells later jobs that the new one stands for it.
 */
public final class RegistryMoves {
  private RegistryMoves() {}

  /**
   * The pinned source, with the address of the answers that it must follow.
   *
   * @param before the address whose answers the job has followed so far; null for a new job
   * @throws IllegalArgumentException if its servers are not of the registry that gave those
   */
  public static String followed(String pinned, @Nullable String before) throws IOException {
    PinnedTopic given = PinnedTopic.read(pinned);
    if (!given.usesRegistry()) {
      return pinned;
    }
    RegistrySettings settings = new RegistrySettings(given.connection());
    String now = settings.address();
    if (now.equals(before)) {
      return pinned;
    }
    try (InputTopic topic = new InputTopic(given);
        SchemaLog log = new SchemaLog(topic)) {
      String stored = before != null && log.storedAs(before) != null ? before : log.storedAs(now);
      if (stored != null && !stored.equals(now)) {
        requireSame(settings.registry(), given.subject(), log.schemasOf(stored));
        log.note(new SchemaLog.Move(now, stored));
      }
      String followed = stored == null ? now : stored;
      return followed.equals(given.registryAddress())
          ? pinned
          : Pins.with(pinned, "", "first_registry", followed);
    }
  }

  /**
   * Keeps a new job from answers that the registry now contradicts, as it does once it has given an
   * id out again. Nothing tells which schema an old record has. A job that reads none follows a new
   * series of answers, which is stored under the address with a number.
   *
   * @throws IllegalArgumentException if the job may read records of both schemas
   */
  public static String ofNewJob(String pinned, boolean readsOnlyNewRecords) throws IOException {
    PinnedTopic given = PinnedTopic.read(pinned);
    String first = given.registryAddress();
    if (first == null) {
      return pinned;
    }
    Registry registry = new RegistrySettings(given.connection()).registry();
    try (InputTopic topic = new InputTopic(given);
        SchemaLog log = new SchemaLog(topic)) {
      if (!readsOnlyNewRecords && log.storedAs(first) != null) {
        OptionalInt id = log.idWithTwoSchemas();
        if (id.isPresent()) {
          throw twoMeanings(registry + " has had", id.getAsInt(), log);
        }
      }
      String series = first;
      Map<Integer, Registry.Schema> reused = new TreeMap<>();
      for (int number = 2; log.storedAs(series) != null; number++) {
        OptionalInt id =
            reusedId(registry, given.subject(), log.schemasOf(series), readsOnlyNewRecords);
        if (id.isEmpty()) {
          break;
        } else if (!readsOnlyNewRecords) {
          throw twoMeanings(registry + " has", id.getAsInt(), log);
        }
        for (SchemaLog.Entry entry : log.schemasOf(series)) {
          registry
              .byId(entry.id(), given.subject())
              .filter(now -> !now.equals(entry.schema()))
              .ifPresent(now -> reused.put(entry.id(), now));
        }
        series = first + "#" + number;
      }
      if (series.equals(first)) {
        return pinned;
      }
      log.note(new SchemaLog.Move(series, series));
      // A server that lags would lack such an id later, and the old schema would stand in for it.
      Set<Integer> settled =
          log.schemasOf(series).stream().map(SchemaLog.Entry::id).collect(Collectors.toSet());
      for (Map.Entry<Integer, Registry.Schema> now : reused.entrySet()) {
        if (!settled.contains(now.getKey())) {
          log.note(new SchemaLog.Entry(series, now.getKey(), now.getValue(), Map.of()));
        }
      }
      return Pins.with(pinned, "", "first_registry", series);
    }
  }

  private static IllegalArgumentException twoMeanings(String subject, int id, SchemaLog log) {
    return new IllegalArgumentException(
        ("%s another schema under the id %d than the topic has been read with. Submit with"
                + " start=latest, or delete the topic '%s' if all records that any job will"
                + " still read have the registry's present schemas")
            .formatted(subject, id, log.name()));
  }

  /**
   * Releases that asked for an id without its subject got the default context's schema.
   *
   * @return a message for the user, if the job follows such an answer and its subject has another
   */
  public static Optional<String> foreignSchema(String pinned) throws IOException {
    PinnedTopic given = PinnedTopic.read(pinned);
    if (!given.usesRegistry()) {
      return Optional.empty();
    }
    Registry registry = new RegistrySettings(given.connection()).registry();
    try (InputTopic topic = new InputTopic(given);
        SchemaLog log = new SchemaLog(topic)) {
      for (SchemaLog.Entry entry : log.schemas()) {
        Optional<Registry.Schema> stored = Optional.ofNullable(entry.schema());
        Optional<Registry.Schema> own = registry.byId(entry.id(), given.subject());
        if (own.isPresent()
            && !own.equals(stored)
            && registry.inDefaultContext(entry.id()).equals(stored)) {
          return Optional.of(
              ("an earlier release has read %s with another context's schema for the id %d, so the job's rows and state"
                      + " may be wrong. Delete the topic '%s', and submit the job anew")
                  .formatted(given, entry.id(), log.name()));
        }
      }
    }
    return Optional.empty();
  }

  /** The address of a series of answers, without the number that {@link #ofNewJob} gave it. */
  static String firstSeries(String series) {
    return series.replaceFirst("#[#\\d]+$", "");
  }

  /**
   * @param orFree whether an id that the registry has lost counts, since it may be given out next
   */
  private static OptionalInt reusedId(
      Registry registry, String subject, List<SchemaLog.Entry> stored, boolean orFree)
      throws IOException {
    for (SchemaLog.Entry entry : stored) {
      if (registry
          .byId(entry.id(), subject)
          .map(now -> !now.equals(entry.schema()))
          .orElse(orFree)) {
        return OptionalInt.of(entry.id());
      }
    }
    return OptionalInt.empty();
  }

  /** Earlier schemas may have been deleted for good, but a copy without the last is not whole. */
  private static void requireSame(Registry registry, String subject, List<SchemaLog.Entry> stored)
      throws IOException {
    for (int i = 0; i < stored.size(); i++) {
      SchemaLog.Entry entry = stored.get(i);
      Optional<Registry.Schema> found = registry.byId(entry.id(), subject);
      if (found.isPresent() ? !found.get().equals(entry.schema()) : i == stored.size() - 1) {
        throw new IllegalArgumentException(
            "%s has %s schema under the id %d, with which the topic has been read; name a server of the same registry"
                .formatted(registry, found.isPresent() ? "another" : "no", entry.id()));
      }
    }
  }
}
