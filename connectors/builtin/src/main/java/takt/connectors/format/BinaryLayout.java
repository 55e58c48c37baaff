package takt.connectors.format;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import takt.api.connector.SourceContext;

/** What the bytes of a binary record mean, in facts that later code must keep. */
public final class BinaryLayout {
  private static final String HAS = " has ";

  private BinaryLayout() {}

  /** A fact for each part's type, each nested field's name and each enum constant's index. */
  public static List<String> of(SourceContext job) {
    RecordShape shape = new RecordShape(job.recordType());
    List<String> facts = new ArrayList<>();
    for (int i = 0; i < shape.size(); i++) {
      add(String.valueOf(i + 1), shape.field(i).type(), facts);
    }
    return facts;
  }

  /**
   * Throws {@link IllegalArgumentException} unless the later layout only adds enum constants, and
   * fields after all others. A part that is added within a field moves all that follows it.
   */
  public static void requireSuccession(List<String> earlier, List<String> later) {
    String remedy = "; keep each field's type and parts, and add enum constants at the end";
    for (String fact : earlier) {
      if (!later.contains(fact)) {
        throw new IllegalArgumentException(
            "in the topic's binary records, field " + fact + ", and in the new code not" + remedy);
      }
    }
    Set<String> fields = earlier.stream().map(BinaryLayout::fieldOf).collect(Collectors.toSet());
    for (String fact : later) {
      if (fields.contains(fieldOf(fact)) && !fact.contains(HAS) && !earlier.contains(fact)) {
        throw new IllegalArgumentException(
            "in the new code, field " + fact + ", and in the topic's binary records not" + remedy);
      }
    }
  }

  private static String fieldOf(String fact) {
    return fact.replaceFirst("\\D.*", "");
  }

  private static void add(String place, ValueType type, List<String> facts) {
    if (type instanceof RecordShape shape) {
      for (int i = 0; i < shape.size(); i++) {
        String inner = place + "." + (i + 1);
        facts.add(inner + " is " + FieldNames.fold(shape.field(i).name()));
        add(inner, shape.field(i).type(), facts);
      }
    } else if (type instanceof ValueType.Sequence sequence) {
      add(place + "[]", sequence.element(), facts);
    } else if (type instanceof ValueType.Mapping mapping) {
      add(place + "[key]", mapping.key(), facts);
      add(place + "[value]", mapping.value(), facts);
    } else if (type.javaClass().getEnumConstants() instanceof Enum<?>[] constants) {
      for (Enum<?> constant : constants) {
        facts.add(place + HAS + constant.name() + " at " + constant.ordinal());
      }
    } else {
      facts.add(place + " is " + ((Scalar) type).kind());
    }
  }
}
