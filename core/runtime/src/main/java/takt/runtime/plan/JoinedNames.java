package takt.runtime.plan;

import java.util.List;
import java.util.Optional;
import takt.runtime.Skip;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Type;
import takt.runtime.state.StoreShape;

/**
 * Finds the upgrades that would give a join's kept records other names. The name in a {@link
 * Skip.Joined} is a hash of the record's JSON without its nulls.
 */
final class JoinedNames {
  private static final List<String> SIDES = List.of("first", "second");

  private JoinedNames() {}

  /** A join of both shapes whose records would be renamed. */
  static Optional<String> changedJoin(JobShape older, JobShape newer) {
    return older.stores().stream()
        .filter(old -> store(older, old.name() + Joining.BOUNDS).isPresent())
        .filter(old -> store(newer, old.name()).filter(now -> !keepsNames(old, now)).isPresent())
        .map(StoreShape::name)
        .findFirst();
  }

  private static Optional<StoreShape> store(JobShape shape, String name) {
    return shape.stores().stream().filter(store -> store.name().equals(name)).findFirst();
  }

  private static boolean keepsNames(StoreShape older, StoreShape newer) {
    return Shapes.parse(older.value()) instanceof Type.Struct from
        && Shapes.parse(newer.value()) instanceof Type.Struct to
        && SIDES.stream().allMatch(side -> keepsField(side, from, to));
  }

  private static boolean keepsJson(Type older, Type newer) {
    if (older instanceof Type.Struct from && newer instanceof Type.Struct to) {
      List<String> names = from.fields().stream().map(Type.Field::name).toList();
      // A new primitive reads as zero, and any other new field as null.
      return to.fields().stream()
              .filter(
                  field -> names.contains(field.name()) || field.type() instanceof Type.Primitive)
              .map(Type.Field::name)
              .toList()
              .equals(names)
          && names.stream().allMatch(name -> keepsField(name, from, to));
    } else if (older instanceof Type.Sequence from && newer instanceof Type.Sequence to) {
      return keepsJson(from.element(), to.element());
    } else if (older instanceof Type.Mapping from && newer instanceof Type.Mapping to) {
      return keepsOrder(from.key(), to.key()) && keepsJson(from.value(), to.value());
    }
    return older.equals(newer) || (older instanceof Type.Choice && newer instanceof Type.Choice);
  }

  /** A map is written in the order of its keys. */
  private static boolean keepsOrder(Type older, Type newer) {
    if (older instanceof Type.Choice from && newer instanceof Type.Choice to) {
      return to.names().stream().filter(from.names()::contains).toList().equals(from.names());
    }
    return older.equals(newer);
  }

  private static boolean keepsField(String name, Type.Struct older, Type.Struct newer) {
    return typeOf(name, older)
        .flatMap(from -> typeOf(name, newer).map(to -> keepsJson(from, to)))
        .orElse(false);
  }

  private static Optional<Type> typeOf(String name, Type.Struct struct) {
    return struct.fields().stream()
        .filter(field -> field.name().equals(name))
        .map(Type.Field::type)
        .findFirst();
  }
}
