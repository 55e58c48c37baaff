package takt.runtime.codec;

import java.util.ArrayList;
import java.util.List;

/**
 * The types by which keys are stored once their enums have changed. A key's words decide its hash,
 * its key group and its entries, so no upgrade may change them: constants keep their codes, new
 * ones get the next, and a record's head keeps its layout.
 */
public final class KeyTypes {
  private KeyTypes() {}

  /**
   * The type that holds the newer one's values, and gives the stored one's their old words.
   *
   * @throws IllegalArgumentException with what has changed, if there is none
   */
  public static Type kept(Type stored, Type newer) {
    if (stored instanceof Type.Choice from && newer instanceof Type.Choice to) {
      return new Type.Choice(keptNames(from, to));
    } else if (stored instanceof Type.Struct from
        && newer instanceof Type.Struct to
        && names(from).equals(names(to))) {
      List<Type> types = new ArrayList<>();
      for (int i = 0; i < from.fields().size(); i++) {
        Type.Field field = from.fields().get(i);
        Type type = kept(field.type(), to.fields().get(i).type());
        types.add(
            type instanceof Type.Choice choice
                ? new Type.Choice(choice.names(), field.bits())
                : type);
      }
      return Type.Struct.of(names(from), types);
    } else if (stored instanceof Type.Sequence from && newer instanceof Type.Sequence to) {
      return new Type.Sequence(kept(from.element(), to.element()));
    } else if (stored instanceof Type.Mapping from && newer instanceof Type.Mapping to) {
      if (!kept(from.key(), to.key()).equals(to.key())) {
        throw new IllegalArgumentException(
            "reorders the keys of a map; add that enum's constants at its end");
      }
      return new Type.Mapping(to.key(), kept(from.value(), to.value()));
    } else if (!stored.equals(newer)) {
      throw new IllegalArgumentException(
          "changed from %s to %s; keep it"
              .formatted(Shapes.describe(stored), Shapes.describe(newer)));
    }
    return stored;
  }

  private static List<String> keptNames(Type.Choice from, Type.Choice to) {
    List<String> names = new ArrayList<>(from.names());
    for (String name : names) {
      if (!to.names().contains(name)) {
        throw new IllegalArgumentException("lost the constant " + name + "; keep it");
      }
    }
    to.names().stream().filter(name -> !from.names().contains(name)).forEach(names::add);
    return List.copyOf(names);
  }

  private static List<String> names(Type.Struct struct) {
    return struct.fields().stream().map(Type.Field::name).toList();
  }
}
