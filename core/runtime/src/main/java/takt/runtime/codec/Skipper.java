package takt.runtime.codec;

import java.util.List;

/** Finds where an encoded value ends, without decoding it. Thread-safe. */
public final class Skipper {
  private enum Kind {
    FIXED,
    TEXT,
    DECIMAL,
    RECORD,
    MAP,
    LIST
  }

  private final Type type;
  private final Kind kind;
  private final int headWords;
  private final int fixedWords;

  /** For each of a record's fields that has a body, the bit of the head that says it is there. */
  private final int[] presenceBits;

  /** For those fields, for a list's elements, or for a map's two lists. */
  private final Skipper[] parts;

  public Skipper(Type type) {
    this.type = type;
    fixedWords = type.words();
    List<Type.Field> fields =
        type instanceof Type.Struct struct
            ? struct.fields().stream().filter(Type.Field::hasBody).toList()
            : List.of();
    List<Type> inner = fields.stream().map(Type.Field::type).toList();
    if (type instanceof Type.Sequence sequence) {
      inner = List.of(sequence.element());
    } else if (type instanceof Type.Mapping map) {
      inner = List.of(new Type.Sequence(map.key()), new Type.Sequence(map.value()));
    }
    kind = kindOf(type);
    headWords = type instanceof Type.Struct struct ? struct.headWords() : 0;
    presenceBits = fields.stream().mapToInt(its -> Long.SIZE * its.word() + its.shift()).toArray();
    parts = inner.stream().map(Skipper::new).toArray(Skipper[]::new);
  }

  private static Kind kindOf(Type type) {
    if (type.words() != Type.VARIABLE) {
      return Kind.FIXED;
    } else if (type == Type.Spelled.DECIMAL) {
      return Kind.DECIMAL;
    } else if (type instanceof Type.Text || type instanceof Type.Spelled) {
      return Kind.TEXT;
    } else if (type instanceof Type.Struct) {
      return Kind.RECORD;
    }
    return type instanceof Type.Mapping ? Kind.MAP : Kind.LIST;
  }

  /** The end of the value that starts here. */
  public int end(long[] words, int start) {
    return kind == Kind.RECORD ? endOfRecord(words, start) : endOfOther(words, start);
  }

  private int endOfOther(long[] words, int start) {
    if (kind == Kind.TEXT) {
      return start + TextCodec.wordsOf(words[start]);
    } else if (kind == Kind.DECIMAL) {
      return start + 1 + (int) words[start];
    } else if (kind == Kind.FIXED) {
      return start + fixedWords;
    }
    return kind == Kind.MAP
        ? parts[1].end(words, parts[0].end(words, start))
        : endOfList(words, start);
  }

  private int endOfRecord(long[] words, int start) {
    int at = start + headWords;
    for (int i = 0; i < parts.length; i++) {
      int bit = presenceBits[i];
      boolean isNull = (words[start + (bit >>> 6)] >>> bit & 1) == 0;
      at = isNull ? at + Math.max(0, parts[i].fixedWords) : parts[i].end(words, at);
    }
    return at;
  }

  private int endOfList(long[] words, int start) {
    long count = words[start];
    int at = start + 1;
    if (parts[0].type instanceof Type.Primitive primitive) {
      return at + (int) ((count * primitive.bits + Long.SIZE - 1) / Long.SIZE);
    }
    for (long done = 0; done < count; done += Long.SIZE) {
      for (int present = Long.bitCount(words[at++]); present > 0; present--) {
        at = parts[0].end(words, at);
      }
    }
    return at;
  }
}
