package takt.runtime.codec;

import java.util.List;

/** Finds where an encoded value ends, without decoding it. Thread-safe. */
public final class Skipper {
  private final Type type;
  private final int fixedWords;

  /** A record's fields that have a body. */
  private final Type.Field[] bodies;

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
    bodies = fields.toArray(Type.Field[]::new);
    parts = inner.stream().map(Skipper::new).toArray(Skipper[]::new);
  }

  /** The end of the value that starts here. */
  public int end(long[] words, int start) {
    if (fixedWords != Type.VARIABLE) {
      return start + fixedWords;
    } else if (type instanceof Type.Text
        || type == Type.Spelled.MESSAGE_KEY
        || type == Type.Spelled.HEADERS) {
      return start + TextCodec.wordsOf(words[start]);
    } else if (type == Type.Spelled.DECIMAL) {
      return start + 1 + (int) words[start];
    } else if (type instanceof Type.Struct struct) {
      return endOfRecord(struct, words, start);
    } else if (type instanceof Type.Mapping) {
      return parts[1].end(words, parts[0].end(words, start));
    }
    return endOfList(words, start);
  }

  private int endOfRecord(Type.Struct struct, long[] words, int start) {
    int at = start + struct.headWords();
    for (int i = 0; i < bodies.length; i++) {
      at = bodies[i].get(words, start) == 0 ? at + bodies[i].nullWords() : parts[i].end(words, at);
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
