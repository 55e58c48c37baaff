package takt.broker;

import java.lang.reflect.Field;

/** The private fields of Kafka's objects. */
final class HiddenFields {
  private HiddenFields() {}

  static Object get(Object owner, Class<?> type, String name) {
    try {
      return open(type, name).get(owner);
    } catch (ReflectiveOperationException e) {
      throw moved(name, e);
    }
  }

  static void set(Object owner, Class<?> type, String name, Object value) {
    try {
      open(type, name).set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw moved(name, e);
    }
  }

  private static Field open(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static LinkageError moved(String name, ReflectiveOperationException cause) {
    return new LinkageError("this version of Kafka keeps its " + name + " elsewhere", cause);
  }
}
