package takt.runtime.state;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import takt.runtime.KeyEntries;
import takt.runtime.codec.Hashes;
import takt.runtime.codec.KeyCodec;
import takt.runtime.codec.Shapes;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Type;
import takt.runtime.codec.Words;

/**
 * Finds one key's value, list or map in the chunks of a checkpoint, or decodes a lane's. It needs
 * none of the job's code. It keeps what it finds encoded, since a tree takes ten times the memory.
 */
public final class KeyLookup {
  /** What follows the key's type in the shape of a list or a map. */
  public static final String WITH_LIST = " with a list";

  public static final String WITH_MAP = " with a map by ";

  /** Ends the name of the store that has their loose elements. */
  public static final String ELEMENTS = "/elements";

  /** Ends the name of the store that has a list's pages, each of which covers so many slots. */
  public static final String PAGES = "/pages";

  public static final int PAGE_SLOTS = 64;

  /** What an entry takes beside its words. */
  private static final int ENTRY_BYTES = 192;

  /** One entry at a time is decoded, and a text then takes up to this many times its size. */
  private static final int DECODED_COPIES = 4;

  /**
   * @param stored has the expiry under which the job ran up to the checkpoint
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Found(long batch, StoreShape stored, Type type, long[] words) {
    @Nullable Object value() {
      return Trees.view(type, new Words(words, 0, words.length));
    }

    Map<?, ?> fields() {
      return (Map<?, ?>) requireNonNull(value());
    }
  }

  private final DropCounts drops;
  private final StoreShape shape;
  private final List<StoreShape> searched;
  private final boolean isOfLoad;
  private final Type keyType;
  private final Words key = new Words();

  /** By what follows the state's name in the store's, and by what follows the key, or 0. */
  private final Map<String, Map<Long, Found>> found = new HashMap<>();

  /** The last that was found, to which a later chunk may add a tail. */
  private @Nullable Words listHead;

  private LongConsumer reserve = bytes -> {};
  private long largestBytes;

  /**
   * @param keyText JSON, or for a key that JSON has as a string, that string itself
   * @throws IllegalArgumentException if there is no such state, or the key is not of its type
   */
  public KeyLookup(
      List<StoreShape> stores, DropCounts drops, boolean oneZero, String state, String keyText) {
    this.drops = drops;
    List<StoreShape> shown = stores.stream().filter(KeyLookup::canShow).toList();
    shape =
        shown.stream()
            .filter(store -> store.name().equals(state))
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "the job has no state '%s' that can be shown; it has %s"
                            .formatted(state, shown.stream().map(StoreShape::name).toList())));
    isOfLoad = stores.stream().skip(stores.indexOf(shape)).anyMatch(StoreShape::isCache);
    List<String> names = List.of(state, state + ELEMENTS, state + PAGES);
    searched = stores.stream().filter(store -> names.contains(store.name())).toList();
    keyType = Shapes.parse(shape.key().split(" ", 2)[0]);
    boolean isText =
        keyType instanceof Type.Text
            || keyType instanceof Type.Choice
            || keyType instanceof Type.Spelled;
    Trees.fromTree("the key", keyType, isText ? keyText : Trees.parse(keyText), key);
    if (oneZero) {
      KeyCodec.unsignZeros(keyType, new Words(key.array, 0, key.size));
    }
  }

  /** Windows and kept records describe their keys in words, and so with spaces. */
  private static boolean canShow(StoreShape store) {
    String key = store.key();
    return !store.name().contains("/")
        && (!key.contains(" ") || key.endsWith(WITH_LIST) || key.contains(WITH_MAP));
  }

  /** Has it tell of the bytes that it is about to take, or has let go. That may throw. */
  public void reserveWith(LongConsumer room) {
    reserve = room;
  }

  /** Whether the state serves only an iterative job's load, and so is freed after it. */
  public boolean isOfLoad() {
    return isOfLoad;
  }

  /** The key, encoded. */
  public long[] key() {
    return Arrays.copyOf(key.array, key.size);
  }

  public int group(int keyGroups) {
    return Hashes.group(Hashes.ofKey(key.array, 0, key.size), keyGroups);
  }

  /** Takes what a lane of a program with these stores has read. */
  public void accept(KeyEntries read) {
    for (StoreShape store : searched) {
      String part = store.name().substring(shape.name().length());
      Type type = Shapes.parse(store.value());
      Map<Long, Found> entries = found.computeIfAbsent(part, unused -> new TreeMap<>());
      for (KeyEntries.Entry entry : read.entries()) {
        if (entry.part().equals(part)) {
          reserveFor(entry.value().length);
          letGo(entries.put(entry.suffix(), new Found(entry.batch(), store, type, entry.value())));
        }
      }
    }
  }

  /** Takes the key group's chunks, oldest first. */
  public void accept(int group, ByteBuf chunk) {
    Chunks.Opened opened = Chunks.open(chunk, group, drops);
    List<Chunks.@Nullable Target> targets = new ArrayList<>();
    for (StoreShape stored : opened.shapes()) {
      targets.add(
          searched.stream()
              .filter(store -> store.name().equals(stored.name()))
              .findAny()
              .map(store -> searching(store, stored))
              .orElse(null));
    }
    Chunks.readAll(opened, targets);
  }

  private Chunks.Target searching(StoreShape store, StoreShape stored) {
    String part = store.name().substring(shape.name().length());
    Map<Long, Found> entries = found.computeIfAbsent(part, unused -> new TreeMap<>());
    int suffix = part.isEmpty() ? 0 : 1;
    Type type = Shapes.parse(store.value());
    ListTails tails = ListTails.of(store, type);
    return new Chunks.Target(
        keyType.words() == Type.VARIABLE ? Type.VARIABLE : keyType.words() + suffix,
        type,
        (batch, its, saved) -> {
          if (Arrays.equals(its.array, its.at, its.size - suffix, key.array, 0, key.size)) {
            Words value =
                tails == null || saved == null ? saved : keepHead(tails.join(listHead, saved));
            long place = suffix > 0 ? its.array[its.size - 1] : 0;
            letGo(entries.remove(place));
            if (value != null) {
              reserveFor(value.size - value.at);
              entries.put(
                  place,
                  new Found(
                      batch, stored, type, Arrays.copyOfRange(value.array, value.at, value.size)));
            }
          }
        });
  }

  private void reserveFor(int words) {
    long bytes = bytesOf(words);
    reserve.accept(bytes + DECODED_COPIES * Math.max(0, bytes - largestBytes));
    largestBytes = Math.max(largestBytes, bytes);
  }

  private void letGo(@Nullable Found old) {
    if (old != null) {
      reserve.accept(-bytesOf(old.words.length));
    }
  }

  private static long bytesOf(int words) {
    return ENTRY_BYTES + (long) words * Long.BYTES;
  }

  private Words keepHead(Words head) {
    listHead =
        new Words(Arrays.copyOfRange(head.array, head.at, head.size), 0, head.size - head.at);
    return head;
  }

  /**
   * As {@link Trees#view} has values. A list is a list, and a map a list of keys with their values.
   * Null if the key has no value.
   */
  public @Nullable Object result(long batch, long intervalMs) {
    Found own = found.getOrDefault("", Map.of()).get(0L);
    Object value =
        own != null && own.batch > own.stored.expiredAt(batch, intervalMs) ? own.value() : null;
    if (searched.size() == 1) {
      return value;
    }
    return value == null ? List.of() : elements((Map<?, ?>) value);
  }

  private List<Object> elements(Map<?, ?> head) {
    Elements elements = new Elements(head);
    return new PagedElements(elements.pageNumbers(), elements::ofPage);
  }

  /** A slot's element is loose, in a page or in the head, of which the later counts. */
  private final class Elements {
    private final Map<?, ?> head;
    private final long last;
    private final boolean isList = shape.key().endsWith(WITH_LIST);
    private final Map<Long, Found> loose = found.getOrDefault(ELEMENTS, Map.of());
    private final Map<Long, Found> pages = found.getOrDefault(PAGES, Map.of());

    /** A map's loose entries in their order, which gives them their slots. */
    private final List<Found> chain = new ArrayList<>();

    Elements(Map<?, ?> head) {
      this.head = head;
      last = (Long) requireNonNull(head.get("last"));
      if (!isList) {
        for (Found at = named(head, "first"); at != null; at = named(at.fields(), "after")) {
          chain.add(at);
        }
      }
    }

    private @Nullable Found named(Map<?, ?> fields, String link) {
      return fields.get(link) instanceof Long slot ? loose.get(slot) : null;
    }

    long[] pageNumbers() {
      int inHead = head.get("value") instanceof List<?> values ? values.size() : 0;
      LongStream slots =
          LongStream.concat(
              isList
                  ? loose.keySet().stream().mapToLong(slot -> slot)
                  : LongStream.range(0, chain.size()),
              LongStream.rangeClosed(last + 1 - inHead, last));
      SortedSet<Long> numbers = new TreeSet<>(pages.keySet());
      slots.forEach(slot -> numbers.add(Math.floorDiv(slot - 1, PAGE_SLOTS)));
      return numbers.stream().mapToLong(number -> number).toArray();
    }

    List<Supplier<Object>> ofPage(long number) {
      long end = (number + 1) * PAGE_SLOTS;
      Found stored = pages.get(number);
      Map<?, ?> page = stored == null ? Map.of() : stored.fields();
      // The first page may still have elements that were removed.
      long first = isList ? (Long) requireNonNull(head.get("first")) : Long.MIN_VALUE;
      List<Supplier<Object>> elements = new ArrayList<>();
      for (long slot = Math.max(first, end + 1 - PAGE_SLOTS); slot <= end; slot++) {
        Object inHead = packed(head, last - slot);
        Object packed = inHead != null ? inHead : packed(page, end - slot);
        Found alone = packed == null ? looseAt(slot) : null;
        if (packed != null) {
          elements.add(() -> packed);
        } else if (alone != null && unpacked(alone) != null) {
          // A page of loose elements may be far larger than any entry.
          elements.add(() -> requireNonNull(unpacked(alone)));
        }
      }
      return elements;
    }

    private @Nullable Found looseAt(long slot) {
      if (isList) {
        return loose.get(slot);
      }
      return slot >= 0 && slot < chain.size() ? chain.get((int) slot) : null;
    }

    private @Nullable Object unpacked(Found alone) {
      Map<?, ?> fields = alone.fields();
      return element(isList ? null : fields.get("key"), fields.get("value"));
    }
  }

  /** The element that stands so many slots before a page's last. */
  private static @Nullable Object packed(Map<?, ?> page, long beforeLast) {
    if (beforeLast >= 0
        && page.get("value") instanceof List<?> values
        && beforeLast < values.size()) {
      int index = values.size() - 1 - (int) beforeLast;
      return element(
          page.get("key") instanceof List<?> keys ? keys.get(index) : null, values.get(index));
    }
    return null;
  }

  private static @Nullable Object element(@Nullable Object mapKey, @Nullable Object value) {
    return mapKey == null || value == null
        ? value
        : new TreeMap<>(Map.of("key", mapKey, "value", value));
  }
}
