package takt.cli;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import takt.base.Message;
import takt.base.PinnedAs;
import takt.base.Protocol;
import takt.base.StoredFormat;

/**
 * Describes what a build puts on the wire, with no class's name: a line for each record and enum,
 * under its path from a message's tag, and one for each stored format.
 */
record ProtocolPin(List<String> lines) {
  private static final String STORED = "stored ";
  private static final Pattern ADDED = Pattern.compile(".* @(\\d+)");

  static ProtocolPin of(Collection<Class<?>> messages, Collection<StoredFormat<?>> formats) {
    List<String> lines = new ArrayList<>();
    messages.stream()
        .sorted(Comparator.comparingInt(ProtocolPin::tag))
        .forEach(type -> describe(String.valueOf(tag(type)), type, lines));
    formats.stream()
        .map(f -> STORED + f.name() + ": writes " + f.version() + ", reads " + f.newestRead())
        .sorted()
        .forEach(lines::add);
    return new ProtocolPin(lines);
  }

  static int tag(Class<?> type) {
    return type.getAnnotation(Message.class).tag();
  }

  /** Says why this build cannot work beside one of that version, and what to do about each. */
  List<String> conflictsWith(ProtocolPin earlier, int version) {
    Map<String, List<String>> now = entries();
    List<String> conflicts = new ArrayList<>();
    earlier
        .entries()
        .forEach(
            (path, before) -> {
              List<String> after = now.get(path);
              if (after == null) {
                conflicts.add(path + " is gone. Keep it, and its tag, while such nodes may run.");
              } else if (path.startsWith(STORED)) {
                if (number(after.get(0)) > number(before.get(1))) {
                  conflicts.add(
                      path
                          + " is written in a version that they cannot read. Raise only its"
                          + " newestRead in this release, and its version in the next.");
                }
              } else if (!isExtended(before, after, version)) {
                conflicts.add(
                    "%s was %s and is %s. Leave what was there as it was, put what is new at the end, and mark it @Added(%d)."
                        .formatted(path, before, after, version + 1));
              }
            });
    return conflicts;
  }

  private static boolean isExtended(List<String> before, List<String> after, int version) {
    return after.size() >= before.size()
        && after.subList(0, before.size()).equals(before)
        && after.stream()
            .skip(before.size())
            .map(ADDED::matcher)
            .allMatch((Matcher added) -> added.matches() && number(added.group(1)) > version);
  }

  private Map<String, List<String>> entries() {
    Map<String, List<String>> entries = new TreeMap<>();
    for (String line : lines) {
      String[] sides = line.split(": ?", 2);
      entries.put(sides[0], sides[1].isEmpty() ? List.of() : List.of(sides[1].split(", ", -1)));
    }
    return entries;
  }

  private static int number(String text) {
    return Integer.parseInt(text.replaceAll("\\D", ""));
  }

  private static String describe(String path, Type type, List<String> lines) {
    if (type instanceof ParameterizedType generic) {
      return Arrays.stream(generic.getActualTypeArguments())
          .map(part -> describe(path, part, lines))
          .collect(
              Collectors.joining(
                  " ", ((Class<?>) generic.getRawType()).getSimpleName() + "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    if (!plain.isRecord() && !plain.isEnum()) {
      return plain.getSimpleName();
    }
    int place = lines.size();
    List<String> parts = new ArrayList<>();
    if (plain.isEnum()) {
      Arrays.stream(plain.getDeclaredFields())
          .filter(Field::isEnumConstant)
          .forEach(constant -> parts.add(constant.getName() + added(constant)));
    } else {
      for (RecordComponent part : plain.getRecordComponents()) {
        parts.add(
            describe(path + "." + nameOf(part), part.getGenericType(), lines)
                + (part.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "? " : " ")
                + nameOf(part)
                + added(part));
      }
    }
    lines.add(place, (path + ": " + String.join(", ", parts)).strip());
    return plain.isEnum() ? "enum" : "record";
  }

  private static String added(AnnotatedElement element) {
    int added = Protocol.addedIn(element);
    return added == 0 ? "" : " @" + added;
  }

  private static String nameOf(RecordComponent part) {
    PinnedAs pinned = part.getAnnotation(PinnedAs.class);
    return pinned == null ? part.getName() : pinned.value();
  }
}
