package takt.kafka.source;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import takt.connectors.Pins;
import takt.kafka.source.cuts.TopicRange;
import takt.kafka.source.restore.LostKeys;
import takt.kafka.source.restore.TopicReading;

/**
 * What a submit finds out about a topic at that moment, and a job from an export keeps. The
 * components are those of {@link PinnedTopic}. It holds no password.
 */
public record TopicFacts(
    String topicId,
    List<Long> firstOffsets,
    List<Integer> firstWitnesses,
    long startMs,
    long originMs,
    long backlogEndMs,
    @Nullable TopicRange range,
    @Nullable Map<String, String> timeUnits,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String registryAddress,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TopicReading reading,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, String> units,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lacksKeysUntilMs) {

  private static final int VERSION = 4;

  public static TopicFacts of(String text) throws IOException {
    PinnedTopic pinned = PinnedTopic.read(text);
    return new TopicFacts(
        pinned.topicId(),
        pinned.firstOffsets(),
        pinned.firstWitnesses() == null ? List.of() : pinned.firstWitnesses(),
        pinned.startMs(),
        pinned.originMs(),
        pinned.backlogEndMs(),
        pinned.range(),
        pinned.timeUnits(),
        pinned.registryAddress(),
        TopicReading.of(pinned),
        pinned.units(),
        pinned.accepted() != null && pinned.accepted().contains(LostKeys.RISK)
            ? 0
            : pinned.lacksKeysUntilMs());
  }

  public static TopicFacts read(String text) throws IOException {
    return Pins.read(text, VERSION, TopicFacts.class);
  }

  /** Whether a range from an export with these facts, which may be empty, follows stored cuts. */
  public static boolean followsCuts(String text) throws IOException {
    if (text.isEmpty()) {
      return false;
    }
    TopicRange range = read(text).range();
    return range == null || range.cuts() != null;
  }

  boolean endsLike(@Nullable TopicRange asked) {
    return Objects.equals(TopicRange.endOf(range), TopicRange.endOf(asked));
  }

  /** For a job from this one's export, which ends so. The same end stays where it was. */
  public TopicFacts ending(@Nullable TopicRange asked) {
    return endsLike(asked)
        ? this
        : new TopicFacts(
            topicId,
            firstOffsets,
            firstWitnesses,
            startMs,
            originMs,
            backlogEndMs,
            asked,
            timeUnits,
            registryAddress,
            reading,
            units,
            lacksKeysUntilMs);
  }

  /** In the oldest version that holds it. */
  public String write() throws IOException {
    boolean needsVersion3 = units != null || (reading != null && reading.needsVersion3());
    return Pins.write(lacksKeysUntilMs != 0 ? VERSION : needsVersion3 ? 3 : 2, this);
  }
}
