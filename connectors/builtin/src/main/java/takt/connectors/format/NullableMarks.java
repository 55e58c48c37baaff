package takt.connectors.format;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.TypeAnnotationNode;

/**
 * Finds the components that any library's {@code @Nullable} marks. It reads the class file, since
 * reflection hides annotations that are not kept at run time or whose classes the jar leaves out.
 */
final class NullableMarks {
  private static final Pattern MARK = Pattern.compile("L(.*[/$])?(Nullable|CheckForNull);");

  private static final ClassValue<Set<String>> BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          return read(type);
        }
      };

  private NullableMarks() {}

  /** Whether reflection shows the mark on the component's type, as it does JSpecify's. */
  static boolean isOnType(RecordComponent component) {
    return Arrays.stream(component.getAnnotatedType().getAnnotations())
        .anyMatch(mark -> mark.annotationType().getSimpleName().equals("Nullable"));
  }

  static boolean isInClassFile(RecordComponent component) {
    return BY_CLASS.get(component.getDeclaringRecord()).contains(component.getName());
  }

  /**
   * Says which parts of a component's type are marked, by the class file's type path: {@code 0;} is
   * the first type argument, and <code>[</code> an array's element.
   */
  static Predicate<String> partsOf(RecordComponent component) {
    Set<String> marked = BY_CLASS.get(component.getDeclaringRecord());
    return path -> marked.contains(component.getName() + "/" + path);
  }

  /** The compiler copies an annotation to each place that its targets allow. */
  private static Set<String> read(Class<?> type) {
    ClassNode file = new ClassNode();
    try (InputStream in = type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
      if (in == null) {
        return Set.of();
      }
      new ClassReader(in).accept(file, ClassReader.SKIP_CODE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Set<String> marked = new HashSet<>();
    for (var part : orEmpty(file.recordComponents)) {
      if (hasMark(part.visibleAnnotations, part.invisibleAnnotations)
          || hasMark(part.visibleTypeAnnotations, part.invisibleTypeAnnotations)) {
        marked.add(part.name);
      }
      Stream.concat(
              orEmpty(part.visibleTypeAnnotations).stream(),
              orEmpty(part.invisibleTypeAnnotations).stream())
          .filter(mark -> mark.typePath != null && MARK.matcher(mark.desc).matches())
          .forEach(mark -> marked.add(part.name + "/" + mark.typePath));
    }
    for (var field : file.fields) {
      if (hasMark(field.visibleAnnotations, field.invisibleAnnotations)) {
        marked.add(field.name);
      }
    }
    for (var method : file.methods) {
      if (method.desc.startsWith("()")
          && hasMark(method.visibleAnnotations, method.invisibleAnnotations)) {
        marked.add(method.name);
      }
    }
    return marked;
  }

  /** A mark with a type path is about a list's or an array's elements. */
  private static <A extends AnnotationNode> boolean hasMark(
      @Nullable List<A> visible, @Nullable List<A> invisible) {
    return Stream.concat(orEmpty(visible).stream(), orEmpty(invisible).stream())
        .filter(mark -> !(mark instanceof TypeAnnotationNode onType) || onType.typePath == null)
        .anyMatch(mark -> MARK.matcher(mark.desc).matches());
  }

  private static <T> List<T> orEmpty(@Nullable List<T> list) {
    return list == null ? List.of() : list;
  }
}
