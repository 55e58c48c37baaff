package takt.runtime.codec;

import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import takt.api.Headers;
import takt.api.Message;
import takt.api.MessageKey;
import takt.api.connector.Semantics;

/**
 * Derives codecs from classes. Each job has its own instance, so that nothing outlives the job's
 * class loader. For one thread.
 */
public final class Codecs {
  private final Map<Class<?>, Codec> records = new HashMap<>();
  private final Set<Class<?>> unfinished = new HashSet<>();
  private final Semantics semantics;
  private Map<Type, Type> keptKeys = Map.of();

  public Codecs() {
    this(Semantics.LATEST);
  }

  public Codecs(Semantics semantics) {
    this.semantics = semantics;
  }

  /** From now on, keys of these types are stored by the {@link KeyTypes} that they map to. */
  public void keepKeys(Map<Type, Type> kept) {
    keptKeys = kept;
  }

  /** The codec for keys that this one encodes as values. */
  public Codec forKeys(Codec own) {
    Type kept = keptKeys.get(own.type);
    return kept == null ? own : new KeptKeyCodec(own, kept);
  }

  /** Throws {@link IllegalArgumentException}, naming the part, if the class is not a value. */
  public Codec of(Class<?> type) {
    return of(type, type.getSimpleName());
  }

  private Codec of(java.lang.reflect.Type generic, String place) {
    if (generic instanceof ParameterizedType list && list.getRawType() == List.class) {
      return new SequenceCodec(of(list.getActualTypeArguments()[0], place + "[]"), null);
    }
    if (generic instanceof ParameterizedType map && map.getRawType() == Map.class) {
      var arguments = map.getActualTypeArguments();
      return new MapCodec(
          of(arguments[0], place + "'s key"), of(arguments[1], place + "[]"), place, semantics);
    }
    if (generic instanceof Class<?> type) {
      Class<?> unboxed = MethodType.methodType(type).unwrap().returnType();
      Class<?> element = type.getComponentType();
      if (type == String.class) {
        return TextCodec.INSTANCE;
      } else if (type == Instant.class) {
        return SpelledCodec.of(Type.Spelled.INSTANT);
      } else if (type == BigDecimal.class) {
        return SpelledCodec.of(Type.Spelled.DECIMAL);
      } else if (type == MessageKey.class) {
        return SpelledCodec.of(Type.Spelled.MESSAGE_KEY);
      } else if (type == Headers.class) {
        return SpelledCodec.of(Type.Spelled.HEADERS);
      } else if (type == Message.class) {
        throw new IllegalArgumentException(
            "A Message cannot be stored, shuffled or written. Map it to a record of your own, with its value, key or headers");
      } else if (unboxed.isPrimitive() && unboxed != void.class) {
        return new BoxedCodec(primitive(unboxed));
      } else if (type.isEnum()) {
        return new ChoiceCodec(type.getEnumConstants());
      } else if (element != null && element.isPrimitive()) {
        return new PrimitiveArrayCodec(primitive(element), element);
      } else if (element != null) {
        return new SequenceCodec(of(element, place + "[]"), element);
      } else if (type.isRecord()) {
        Codec known = records.get(type);
        return known != null ? known : ofRecord(type, place);
      }
    }
    throw new IllegalArgumentException(
        place
            + " is a "
            + generic.getTypeName()
            + ", which cannot be stored or shuffled. Use primitives, strings, enums, Instant, BigDecimal, arrays, and"
            + " records without type parameters; a record's component may also be a List or a Map of those");
  }

  private Codec ofRecord(Class<?> type, String place) {
    if (!unfinished.add(type)) {
      throw new IllegalArgumentException(
          place + " makes " + type.getSimpleName() + " contain itself; use a flat list instead");
    }
    List<String> names = new ArrayList<>();
    List<Type> types = new ArrayList<>();
    List<Codec> parts = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      String name = SnakeCaseStrategy.INSTANCE.translate(component.getName());
      if (names.contains(name)) {
        throw new IllegalArgumentException(place + " has two fields called " + name);
      }
      Codec part = of(component.getGenericType(), place + "." + component.getName());
      names.add(name);
      types.add(component.getType().isPrimitive() ? primitive(component.getType()) : part.type);
      parts.add(part);
    }
    unfinished.remove(type);
    Codec codec = RecordCodecs.generate(type, Type.Struct.of(names, types), parts);
    records.put(type, codec);
    return codec;
  }

  private static Type.Primitive primitive(Class<?> type) {
    return Type.Primitive.valueOf(type.getName().toUpperCase(Locale.ROOT));
  }
}
