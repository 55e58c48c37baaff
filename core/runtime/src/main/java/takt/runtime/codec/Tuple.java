package takt.runtime.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a record that has some {@code long}s of the runtime's, and then values of the
 * user's. The numbers are its first words, so they can be read and changed in place.
 */
public final class Tuple {
  public final Type.Struct type;
  private final int numbers;
  private final Codec[] values;
  private final Type.Field[] fields;
  private final Skipper[] skippers;

  /**
   * @param names of the numbers, and then of the values
   */
  public Tuple(List<String> names, Codec... values) {
    this.values = values.clone();
    skippers = Arrays.stream(values).map(codec -> new Skipper(codec.type)).toArray(Skipper[]::new);
    numbers = names.size() - values.length;
    List<Type> types = new ArrayList<>(Collections.nCopies(numbers, Type.Primitive.LONG));
    Arrays.stream(values).forEach(codec -> types.add(codec.type));
    type = Type.Struct.of(names, types);
    fields = type.fields().stream().skip(numbers).toArray(Type.Field[]::new);
  }

  /** Replaces the words with a tuple whose numbers are zero. */
  public Words write(Words out, @Nullable Object... parts) {
    out.clear();
    out.addZeros(type.headWords());
    for (int i = 0; i < parts.length; i++) {
      Type.Field field = fields[i];
      if (field.hasBody()) {
        values[i].writeField(parts[i], field.nullWords(), out);
      }
      long bits = field.hasBody() ? Bits.presence(parts[i]) : ChoiceCodec.code(parts[i]);
      out.array[field.word()] |= bits << field.shift();
    }
    Words.checkSize(out.size);
    return out;
  }

  /** Like {@link #write}, for values that are encoded already, and not null. */
  public Words assemble(Words out, Words... parts) {
    out.clear();
    out.addZeros(type.headWords());
    for (int i = 0; i < parts.length; i++) {
      Type.Field field = fields[i];
      field.put(out.array, 0, field.hasBody() ? 1 : parts[i].array[parts[i].at]);
      if (field.hasBody()) {
        out.add(parts[i].array, parts[i].at, parts[i].size - parts[i].at);
      }
    }
    return out;
  }

  /** One of a tuple's values. Leaves the view as it is. */
  public @Nullable Object read(Words tuple, int index) {
    Type.Field field = fields[index];
    long bits = field.get(tuple.array, tuple.at);
    if (bits == 0) {
      return null;
    }
    return values[index] instanceof ChoiceCodec choice
        ? choice.constant(bits)
        : values[index].readField(bits, field.nullWords(), body(tuple, index));
  }

  /** A codec for an array of the values, which must be all that their words hold. */
  public Codec asCodec() {
    return new Codec(type) {
      @Override
      public void write(Object parts, Words out) {
        Tuple.this.write(out, (Object[]) parts);
      }

      @Override
      public Object read(Words in) {
        @Nullable Object[] parts = new Object[values.length];
        for (int i = 0; i < parts.length; i++) {
          parts[i] = Tuple.this.read(in, i);
        }
        return parts;
      }
    };
  }

  /** Appends the words of a value that is not null, without running the user's code. */
  public void copy(Words tuple, int index, Words out) {
    Type.Field field = fields[index];
    if (field.hasBody()) {
      int start = body(tuple, index).at;
      out.add(tuple.array, start, body(tuple, index + 1).at - start);
    } else {
      out.add(field.get(tuple.array, tuple.at));
    }
  }

  /** A view from where a value starts. */
  private Words body(Words tuple, int index) {
    Words in = new Words(tuple.array, tuple.at + type.headWords(), tuple.size);
    for (int i = 0; i < index; i++) {
      Type.Field field = fields[i];
      if (field.hasBody() && field.type().words() != Type.VARIABLE) {
        in.take(field.nullWords());
      } else if (field.hasBody() && field.get(tuple.array, tuple.at) != 0) {
        in.at = skippers[i].end(in.array, in.at);
      }
    }
    return in;
  }
}
