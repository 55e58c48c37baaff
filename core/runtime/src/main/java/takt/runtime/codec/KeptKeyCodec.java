package takt.runtime.codec;

import java.util.List;
import java.util.function.LongUnaryOperator;

/** Encodes keys by one of the {@link KeyTypes}, where that is not their class's own type. */
public final class KeptKeyCodec extends Codec {
  /** Moves past one value, and appends it in the other type. */
  private interface Recoder {
    void recode(Words in, Words out);
  }

  private final Codec own;
  private final Recoder toKept;
  private final Recoder toOwn;

  KeptKeyCodec(Codec own, Type kept) {
    super(kept);
    this.own = own;
    toKept = recoder(own.type, kept);
    toOwn = recoder(kept, own.type);
  }

  @Override
  public void write(Object value, Words out) {
    int start = out.size;
    own.write(value, out);
    recodeLast(out, start);
  }

  /** Changes the value that ends these words from its class's own type to the kept one. */
  public void recodeLast(Words words, int start) {
    int end = words.size;
    toKept.recode(new Words(words.array, start, end), words);
    System.arraycopy(words.array, end, words.array, start, words.size - end);
    words.size -= end - start;
  }

  @Override
  public Object read(Words in) {
    Words words = new Words();
    toOwn.recode(in, words);
    return own.read(words);
  }

  private static Recoder recoder(Type from, Type to) {
    if (from.equals(to)) {
      return (in, out) -> {
        int start = in.at;
        skip(from, in);
        out.add(in.array, start, in.at - start);
      };
    } else if (from instanceof Type.Struct struct) {
      return ofStruct(struct, (Type.Struct) to);
    } else if (from instanceof Type.Sequence sequence) {
      return ofElements(recoder(sequence.element(), ((Type.Sequence) to).element()));
    } else if (from instanceof Type.Mapping map) {
      Recoder keys = ofElements(recoder(map.key(), map.key()));
      Recoder values = ofElements(recoder(map.value(), ((Type.Mapping) to).value()));
      return (in, out) -> {
        keys.recode(in, out);
        values.recode(in, out);
      };
    }
    LongUnaryOperator codes = codes(from, to);
    return (in, out) -> out.add(codes.applyAsLong(in.next()));
  }

  private static void skip(Type type, Words in) {
    if (type.words() != Type.VARIABLE) {
      in.take(type.words());
    } else if (type instanceof Type.Text) {
      TextCodec.skip(in);
    } else {
      Trees.read(type, in);
    }
  }

  /** Translates an enum's codes, and leaves any other bits of a head as they are. */
  private static LongUnaryOperator codes(Type from, Type to) {
    if (!(from instanceof Type.Choice choice)) {
      return LongUnaryOperator.identity();
    }
    List<String> names = choice.names();
    long[] codes = new long[names.size() + 1];
    for (int i = 0; i < names.size(); i++) {
      codes[i + 1] = ((Type.Choice) to).names().indexOf(names.get(i)) + 1L;
    }
    return code -> codes[ChoiceCodec.check(code, names.size())];
  }

  private static Recoder ofStruct(Type.Struct from, Type.Struct to) {
    Type.Field[] sources = from.fields().toArray(Type.Field[]::new);
    Type.Field[] targets = to.fields().toArray(Type.Field[]::new);
    LongUnaryOperator[] heads = new LongUnaryOperator[sources.length];
    Recoder[] bodies = new Recoder[sources.length];
    for (int i = 0; i < sources.length; i++) {
      heads[i] = codes(sources[i].type(), targets[i].type());
      bodies[i] = recoder(sources[i].type(), targets[i].type());
    }
    return (in, out) -> {
      int inHead = in.take(from.headWords());
      int outHead = out.addZeros(to.headWords());
      for (int i = 0; i < sources.length; i++) {
        long bits = sources[i].get(in.array, inHead);
        targets[i].put(out.array, outHead, heads[i].applyAsLong(bits));
        if (sources[i].hasBody() && bits != 0) {
          bodies[i].recode(in, out);
        } else if (sources[i].hasBody()) {
          in.take(sources[i].nullWords());
          out.addZeros(targets[i].nullWords());
        }
      }
    };
  }

  private static Recoder ofElements(Recoder element) {
    return (in, out) -> {
      int count = in.checkCount(in.next(), 1);
      out.add(count);
      for (int first = 0; first < count; first += Long.SIZE) {
        long present = in.next();
        out.add(present);
        for (int left = Long.bitCount(present); left > 0; left--) {
          element.recode(in, out);
        }
      }
    };
  }
}
