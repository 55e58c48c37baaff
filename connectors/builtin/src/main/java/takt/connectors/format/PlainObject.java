package takt.connectors.format;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sound JSON object as a record, and boxes none of its primitive components. A producer
 * mostly writes its keys in one order, so each key remembers which one came next, and that one is
 * recognized by comparing two words. For one thread.
 */
final class PlainObject {
  /** A short key and three words of digits. */
  private static final int COUNT_BYTES = 5 * Long.BYTES;

  /** A field, and how its value is read. */
  private static final class Slot {
    final int index;
    final boolean required;

    /** Null unless the component is primitive. */
    final @Nullable Scalar primitive;

    /** Its kind, if that is a whole number. */
    final Scalar.@Nullable Kind whole;

    final PlainValues.Reader reader;

    /** The number of the last object that had its key. */
    long seenIn;

    Slot(int index, RecordShape.Field field) {
      this.index = index;
      required = field.required();
      primitive =
          field.type() instanceof Scalar scalar && scalar.javaClass().isPrimitive() ? scalar : null;
      whole = primitive != null && primitive.isWhole() ? primitive.kind() : null;
      reader = PlainValues.of(field.type());
    }
  }

  /** All from the brace or comma before a key to its value. */
  private static final class Key extends Spellings.Spelling {
    /** Null if the record class has no such field. */
    final @Nullable Slot slot;

    /** The highest value for {@link #readCounts}, or -1 if that does not take this key. */
    final long most;

    @Nullable Key next;

    Key(PlainJson in, int start, @Nullable Slot slot) {
      super(in, start);
      this.slot = slot;
      most = slot != null && slot.whole != null && isShort() ? slot.whole.most() : -1;
    }
  }

  private final RecordShape shape;
  private final MethodHandle constructor;
  private final Slot[] slots;
  private final long[] primitives;
  private final @Nullable Object[] references;
  private final Spellings<Key> keys = new Spellings<>();

  /** Has no bytes, and comes before an object's first key. */
  private final Key opening = new Key(new PlainJson(), 0, null);

  private long objects;

  /** How many fields the present object has had. */
  private int given;

  PlainObject(RecordShape shape) {
    this.shape = shape;
    constructor = UnboxedConstructor.OF_CLASS.get(shape.javaClass());
    slots = new Slot[shape.size()];
    Arrays.setAll(slots, i -> new Slot(i, shape.field(i)));
    primitives = new long[slots.length];
    references = new Object[slots.length];
  }

  /** Says whether the object is sound, and has some field and each required one. */
  boolean read(PlainJson in) {
    long object = ++objects;
    given = 0;
    for (Key key = opening; ; ) {
      key = readCounts(in, key);
      Key likely = key.next;
      if (likely != null && likely.skipIn(in)) {
        key = likely;
      } else if (key.hasBytes() && in.skipMark('}')) {
        return given > 0 && (given == slots.length || clearMissing());
      } else {
        key = readKey(in, key);
        if (key == null) {
          return false;
        }
      }
      Slot slot = key.slot;
      if (slot != null) {
        if (slot.seenIn == object || !(readWhole(in, slot) || readValue(in, slot))) {
          return false;
        }
        slot.seenIn = object;
        given++;
      } else if (!in.skipValue(0)) {
        return false;
      }
    }
  }

  /**
   * Reads on while the keys are the expected ones, and their values whole and not negative. It
   * keeps its place in a register, and reads whole words, also past the record's end.
   *
   * @return the last key that has been read
   */
  private Key readCounts(PlainJson in, Key before) {
    byte[] bytes = in.bytes;
    int at = in.at;
    int count = 0;
    Key last = before;
    for (Key key;
        (key = last.next) != null && key.most >= 0 && at <= bytes.length - COUNT_BYTES;
        last = key) {
      int start = key.endIfShortAt(bytes, at);
      if (start < 0) {
        break;
      }
      int end = start;
      long value = 0;
      long digits = PlainText.digitsIn(PlainText.fullWordAt(bytes, end));
      // 1 after a leading zero. A value of 0 is too common for a branch of its own.
      int mostDigits =
          1 + ((PlainText.MAX_DIGITS - 1) & (-((int) digits & 0xFF) >> (Integer.SIZE - 1)));
      if (PlainText.countOf(digits) == Long.BYTES) {
        value = PlainText.withAll(digits, 0);
        end += Long.BYTES;
        digits = PlainText.digitsIn(PlainText.fullWordAt(bytes, end));
        if (PlainText.countOf(digits) == Long.BYTES) {
          value = PlainText.withAll(digits, value);
          end += Long.BYTES;
          digits = PlainText.digitsIn(PlainText.fullWordAt(bytes, end));
        }
      }
      int rest = PlainText.countOf(digits);
      value = PlainText.withFirst(rest, digits, value);
      end += rest;
      int size = end - start;
      Slot slot = requireNonNull(key.slot);
      if (((size - 1) | (mostDigits - size) | (in.end - end) | value | (key.most - value)) < 0
          || slot.seenIn == objects) {
        break;
      }
      primitives[slot.index] = value;
      slot.seenIn = objects;
      count++;
      at = end;
    }
    in.at = at;
    given += count;
    return last;
  }

  /** Makes the record that was last {@link #read}, and throws what its constructor does. */
  Object make() throws Throwable {
    return (Object) constructor.invokeExact(primitives, references);
  }

  /** The commonest value comes first. If it is not there, the cursor stays. */
  private boolean readWhole(PlainJson in, Slot slot) {
    int start = in.at;
    if (slot.whole != null && in.readWhole(slot.whole)) {
      primitives[slot.index] = in.primitive;
      return true;
    }
    in.at = start;
    return false;
  }

  private boolean readValue(PlainJson in, Slot slot) {
    in.skipSpaces();
    if (in.isAt('n')) {
      return in.skipWord(PlainJson.NULL) && clear(slot);
    }
    if (slot.primitive != null) {
      boolean plain = in.readPrimitive(slot.primitive);
      primitives[slot.index] = in.primitive;
      return plain;
    }
    Object value = slot.reader.read(in);
    references[slot.index] = value;
    return value != null;
  }

  private boolean clearMissing() {
    for (Slot slot : slots) {
      if (slot.seenIn != objects && !clear(slot)) {
        return false;
      }
    }
    return true;
  }

  /** Leaves a field without a value, and says whether it may be. */
  private boolean clear(Slot slot) {
    primitives[slot.index] = 0;
    references[slot.index] = null;
    return !slot.required;
  }

  /** Reads a key that was not expected, and expects it from now on. */
  private @Nullable Key readKey(PlainJson in, Key before) {
    int start = in.at;
    boolean sound = in.skip(before.hasBytes() ? ',' : '{') && in.skipKey();
    in.skipSpaces();
    if (!sound || in.at - start > PlainText.MAX_TOKEN_BYTES) {
      return null;
    }
    Key key = keys.since(in, start);
    key = key != null ? key : learn(in, start);
    before.next = key;
    return key;
  }

  private @Nullable Key learn(PlainJson in, int start) {
    in.at = start + 1;
    String name = in.key();
    in.skipSpaces();
    if (name == null) {
      return null;
    }
    int field = shape.names().mayResemble(name) ? shape.resembledBy(name) : FieldNames.NONE;
    if (field != FieldNames.NONE && !shape.names().takes(field, name)) {
      return null;
    }
    if (keys.isFull()) {
      opening.next = null; // Or it would keep the forgotten keys alive.
    }
    Key key = new Key(in, start, field == FieldNames.NONE ? null : slots[field]);
    keys.add(key);
    return key;
  }
}
