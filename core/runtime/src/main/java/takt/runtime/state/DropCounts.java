package takt.runtime.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import takt.runtime.Step;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;
import takt.runtime.time.EventTime;

/**
 * How often a job's upgrades have dropped each store and field. A checkpoint outlives the upgrade
 * that drops a part of it, so later code may meet that part under a name which it uses anew. Chunks
 * therefore have the count in the name, as in {@code seen#1}, and what was written under another
 * count is not loaded.
 *
 * @param paths one for each drop: a store's name, followed by the names that lead to a field
 */
public record DropCounts(List<String> paths) {
  public static final DropCounts NONE = new DropCounts(List.of());
  private static final String MARK = "#";

  /** The path of the job's one watermark, which it has as long as any source has a part in it. */
  private static final String WATERMARK = "source/";

  /**
   * The counts after an upgrade from code with the older stores to code with the newer. What it
   * adds counts as dropped once at least, since an earlier release kept no note of its drops.
   */
  public DropCounts after(List<StoreShape> older, List<StoreShape> newer) {
    List<String> next = new ArrayList<>(paths);
    next.addAll(onlyIn(older, newer));
    Set<String> added = onlyIn(newer, older);
    for (String path : added) {
      String whole = path.substring(0, Math.max(0, path.lastIndexOf('.')));
      if (!added.contains(whole) && !paths.contains(path)) {
        next.add(path);
      }
    }
    return new DropCounts(List.copyOf(next));
  }

  /**
   * A carry as it is stored: with the count of its watermark's drops after it, if there are any.
   */
  public byte[] writtenCarry(byte[] carry) {
    int count = Collections.frequency(paths, WATERMARK);
    return count == 0 || carry.length == 0
        ? carry
        : ByteBuffer.allocate(carry.length + Integer.BYTES).put(carry).putInt(count).array();
  }

  /** Undoes {@link #writtenCarry}. A watermark that has been dropped since gives an empty carry. */
  public Step read(Step step) {
    return paths.contains(WATERMARK) && step.knowsCarry()
        ? step.withCarry(readCarry(step.carry()))
        : step;
  }

  /** The same for a carry alone. */
  public byte[] readCarry(byte[] stored) {
    byte[] plain = Arrays.copyOf(stored, EventTime.BYTES);
    return Arrays.equals(writtenCarry(plain), stored) ? plain : new byte[0];
  }

  /** The shape as a chunk's header gives it. */
  StoreShape written(StoreShape shape) {
    return paths.isEmpty() ? shape : renamed(shape, this::counted);
  }

  /** Undoes {@link #written}. What has been dropped since gets a name that no job can have. */
  StoreShape read(StoreShape written) {
    return paths.isEmpty()
        ? written
        : renamed(
            written,
            (path, name) -> name.equals(counted(path, plain(name))) ? plain(name) : name + MARK);
  }

  private String counted(String path, String name) {
    int count = Collections.frequency(paths, path);
    return count == 0 ? name : name + MARK + count;
  }

  private static String plain(String name) {
    return name.split(MARK, 2)[0];
  }

  private static Set<String> onlyIn(List<StoreShape> stores, List<StoreShape> others) {
    Set<String> paths = pathsIn(stores);
    paths.removeAll(pathsIn(others));
    return paths;
  }

  private static Set<String> pathsIn(List<StoreShape> stores) {
    Set<String> paths = new TreeSet<>();
    for (StoreShape store : stores) {
      if (store.name().startsWith(WATERMARK + "watermarks")) {
        paths.add(WATERMARK);
      }
      var unused =
          renamed(
              store,
              (path, name) -> {
                paths.add(path);
                return name;
              });
    }
    return paths;
  }

  /**
   * @param naming gives the new name of the store and of each field, from its path and its name
   */
  private static StoreShape renamed(StoreShape shape, BinaryOperator<String> naming) {
    String path = plain(shape.name());
    Type value = renamed(Shapes.parse(shape.value()), path, naming);
    return new StoreShape(
        naming.apply(path, shape.name()), shape.key(), Shapes.describe(value), shape.expiryMs());
  }

  private static Type renamed(Type type, String path, BinaryOperator<String> naming) {
    if (type instanceof Type.Sequence sequence) {
      return new Type.Sequence(renamed(sequence.element(), path, naming));
    } else if (type instanceof Type.Mapping map) {
      return new Type.Mapping(map.key(), renamed(map.value(), path, naming));
    } else if (type instanceof Type.Struct struct) {
      List<String> names = new ArrayList<>();
      List<Type> types = new ArrayList<>();
      for (Type.Field field : struct.fields()) {
        String inner = path + "." + plain(field.name());
        names.add(naming.apply(inner, field.name()));
        types.add(renamed(field.type(), inner, naming));
      }
      return Type.Struct.of(names, types);
    }
    return type;
  }
}
