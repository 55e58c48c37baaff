package takt.connectors.format;

import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.NamingBase;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import takt.api.Lenient;
import takt.api.Named;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;

/** A record class as a list of named fields, and the way to make one. Thread-safe. */
final class RecordShape implements ValueType {
  /**
   * One component.
   *
   * @param lenient whether a bad value counts as no value
   * @param required whether a record without a value is an error
   * @param absent what no value reads as
   */
  record Field(
      String name, ValueType type, boolean lenient, boolean required, @Nullable Object absent) {}

  private static final NamingBase SNAKE_CASE = new SnakeCaseStrategy();

  private final Class<?> type;
  private final Field[] fields;
  private final SerializedString[] jsonKeys;
  private final FieldNames names;
  private final Semantics semantics;
  private final MethodHandle constructor;
  private final MethodHandle spreadConstructor;

  /** For the binary format, in which every field has a value and none has a name. */
  RecordShape(Class<?> type) {
    this(type, Set.of(), Semantics.LATEST);
  }

  RecordShape(Class<?> type, Set<String> optionalFields, Semantics semantics) {
    this(type, optionalFields, semantics, semantics.isStrict(), List.of());
  }

  RecordShape(
      Class<?> type,
      Set<String> optionalFields,
      Semantics semantics,
      boolean exact,
      List<Class<?>> enclosing) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException(
          "input is decoded to a record class, and " + type.getName() + " is not one");
    }
    if (enclosing.contains(type)) {
      throw new IllegalArgumentException(
          type.getName() + " contains itself, so input cannot be decoded to it");
    }
    this.type = type;
    this.semantics = semantics;
    List<Class<?>> path = new ArrayList<>(enclosing);
    path.add(type);
    RecordComponent[] components = type.getRecordComponents();
    fields = new Field[components.length];
    Arrays.setAll(fields, i -> describe(components[i], optionalFields, exact, path));
    names =
        new FieldNames(
            IntStream.range(0, fields.length)
                .mapToObj(i -> outline(components[i], fields[i]))
                .toList(),
            semantics);
    for (int i = 0;
        i < fields.length
            && Rule.UNDERSCORED_KEYS_MATCH.holdsIn(semantics)
            && !semantics.isStrict();
        i++) {
      if (components[i].getName().startsWith("_")) {
        names.preferUnderscored(i);
      }
    }
    jsonKeys = new SerializedString[fields.length + 1];
    Arrays.setAll(jsonKeys, i -> new SerializedString(i < fields.length ? fields[i].name() : ""));
    constructor = canonicalConstructor(type);
    spreadConstructor =
        constructor
            .asSpreader(Object[].class, fields.length)
            .asType(MethodType.methodType(Object.class, Object[].class));
  }

  private Field describe(
      RecordComponent component, Set<String> optionals, boolean exact, List<Class<?>> path) {
    Named named = component.getAnnotation(Named.class);
    // Jackson drops one leading underscore.
    String lead = semantics.isStrict() && component.getName().startsWith("_") ? "_" : "";
    String own = SNAKE_CASE.translate(component.getName());
    String name = named == null ? lead + own : named.value();
    String place = type.getSimpleName() + "." + component.getName();
    boolean optional = optionals.contains(own) || optionals.contains(component.getName());
    boolean lenient = component.isAnnotationPresent(Lenient.class);
    boolean nullable = NullableMarks.isOnType(component);
    if (!Rule.OPTIONAL_IS_NOT_LENIENT.holdsIn(semantics)) {
      lenient |= optional;
    } else {
      optional |= optionals.contains(name);
      nullable |= NullableMarks.isInClassFile(component);
    }
    // A lenient number that is refused would read as zero, which is further off than its nearest.
    ValueType read =
        ValueType.of(
            component.getGenericType(),
            place,
            semantics,
            exact && !lenient,
            path,
            Rule.ELEMENTS_MAY_BE_MARKED_NULLABLE.holdsIn(semantics)
                ? NullableMarks.partsOf(component)
                : part -> false);
    return new Field(
        name,
        read,
        lenient,
        !optional && !lenient && !nullable,
        Array.get(Array.newInstance(component.getType(), 1), 0));
  }

  /** Fields whose names differ only in spelling can be told apart only by their exact names. */
  private InputField outline(RecordComponent component, Field field) {
    if (Arrays.stream(fields).filter(each -> each.name().equals(field.name())).count() > 1) {
      throw new IllegalArgumentException(
          type.getName() + " has two components that read the field " + field.name());
    }
    String folded = FieldNames.fold(field.name());
    boolean hasTwin =
        Arrays.stream(fields).filter(each -> FieldNames.fold(each.name()).equals(folded)).count()
            > 1;
    boolean text = field.type() instanceof Scalar scalar && scalar.isText();
    return new InputField(
        field.name(),
        text,
        text && component.getType() != String.class,
        field.required(),
        hasTwin || component.isAnnotationPresent(Named.class));
  }

  static MethodHandle canonicalConstructor(Class<?> type) {
    Class<?>[] parameters =
        Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);
    try {
      Constructor<?> canonical = type.getDeclaredConstructor(parameters);
      canonical.setAccessible(true);
      return MethodHandles.lookup().unreflectConstructor(canonical);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot call the constructor of " + type.getName(), e);
    }
  }

  @Override
  public Class<?> javaClass() {
    return type;
  }

  int size() {
    return fields.length;
  }

  Field field(int index) {
    return fields[index];
  }

  boolean isLenient(int index) {
    return fields[index].lenient();
  }

  /** A field's name, prepared for the parser. The index may be one past the last. */
  SerializedString jsonKey(int index) {
    return jsonKeys[index];
  }

  Semantics semantics() {
    return semantics;
  }

  FieldNames names() {
    return names;
  }

  /** The field that a JSON key resembles, or {@link FieldNames#NONE}. */
  int resembledBy(String key) {
    int field = names.resembledBy(key);
    return field != FieldNames.NONE
            && !Rule.SIMILAR_NAMES_MATCH.holdsIn(semantics)
            && !fields[field].name().equals(key)
        ? FieldNames.NONE
        : field;
  }

  MethodHandle constructor() {
    return constructor;
  }

  /** Makes the record. A null stands for a field that the input lacks. */
  Object make(@Nullable Object[] values) throws DecodeException {
    for (int i = 0; i < fields.length; i++) {
      if (values[i] == null) {
        if (fields[i].required()) {
          throw new DecodeException(fields[i].name() + ": no value");
        }
        values[i] = fields[i].absent();
      }
    }
    try {
      return (Object) spreadConstructor.invokeExact(values);
    } catch (Throwable e) {
      throw rethrown(e);
    }
  }

  /** Lets what a user's constructor throws pass as it is. */
  static DecodeException rethrown(Throwable thrown) {
    if (thrown instanceof RuntimeException unchecked) {
      throw unchecked;
    }
    if (thrown instanceof Error error) {
      throw error;
    }
    return thrown instanceof DecodeException bad ? bad : new DecodeException(thrown.toString());
  }
}
