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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A record class as a list of named fields, and the way to make one. Thread-safe. */
final class RecordShape implements ValueType {
  /**
   * One component.
   *
   * @param optional whether a bad value counts as no value
   * @param required whether a record without a value is an error
   * @param absent what no value reads as
   */
  record Field(
      String name, ValueType type, boolean optional, boolean required, @Nullable Object absent) {}

  private static final NamingBase SNAKE_CASE = new SnakeCaseStrategy();

  private final Class<?> type;
  private final Field[] fields;
  private final SerializedString[] jsonKeys;
  private final Map<String, Integer> indexByName = new HashMap<>();
  private final MethodHandle constructor;
  private final MethodHandle spreadConstructor;

  RecordShape(Class<?> type, Set<String> optionalFields) {
    this(type, optionalFields, List.of());
  }

  RecordShape(Class<?> type, Set<String> optionalFields, List<Class<?>> enclosing) {
    if (!type.isRecord()) {
      throw new IllegalArgumentException(
          "input is decoded to a record class, and " + type.getName() + " is not one");
    }
    if (enclosing.contains(type)) {
      throw new IllegalArgumentException(
          type.getName() + " contains itself, so input cannot be decoded to it");
    }
    this.type = type;
    List<Class<?>> path = new ArrayList<>(enclosing);
    path.add(type);
    RecordComponent[] components = type.getRecordComponents();
    fields = new Field[components.length];
    for (int i = 0; i < fields.length; i++) {
      fields[i] = describe(components[i], optionalFields, path);
      if (indexByName.put(fields[i].name(), i) != null) {
        throw new IllegalArgumentException(
            type.getName() + " has two components that read the field " + fields[i].name());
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

  private Field describe(RecordComponent component, Set<String> optionals, List<Class<?>> path) {
    String name = SNAKE_CASE.translate(component.getName());
    String place = type.getSimpleName() + "." + component.getName();
    boolean optional = optionals.contains(name) || optionals.contains(component.getName());
    boolean nullable =
        Arrays.stream(component.getAnnotatedType().getAnnotations())
            .anyMatch(mark -> mark.annotationType().getSimpleName().equals("Nullable"));
    return new Field(
        name,
        ValueType.of(component.getGenericType(), place, path),
        optional,
        !optional && !nullable,
        Array.get(Array.newInstance(component.getType(), 1), 0));
  }

  private static MethodHandle canonicalConstructor(Class<?> type) {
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

  /** A field's name, prepared for the parser. The index may be one past the last. */
  SerializedString jsonKey(int index) {
    return jsonKeys[index];
  }

  /** The index of the field with this snake-case name, or -1. */
  int indexOf(String name) {
    return indexByName.getOrDefault(name, -1);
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
