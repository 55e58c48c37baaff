package takt.runtime.state;

import java.util.Arrays;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import takt.runtime.codec.Hashes;

/**
 * A set of keys that a time follows, which finds a key's nearest time.
 *
 * <p>The key without its time picks a slot. Most slots hold one member or none, so a search misses
 * the cache once or twice. The others hold a tree, so a key may have any number of times.
 */
final class TimedKeys {
  private static final int MIN_SLOTS = 8;

  /** No key's words are the start of another's, so each key's times lie together. */
  private record Several(TreeSet<long[]> members) {}

  /** Each is null, a member or {@link Several}. */
  private @Nullable Object[] slots = new Object[MIN_SLOTS];

  private int size;

  int size() {
    return size;
  }

  /** Keeps the array. */
  void add(long[] member) {
    if (place(member) && ++size > slots.length / 2) {
      resize(2 * slots.length);
    }
  }

  private boolean place(long[] member) {
    int slot = slotOf(member);
    if (slots[slot] instanceof long[] only) {
      var members = new TreeSet<long[]>(Arrays::compare);
      members.add(only);
      slots[slot] = new Several(members);
    }
    if (slots[slot] instanceof Several several) {
      return several.members.add(member);
    }
    slots[slot] = member;
    return true;
  }

  void remove(long[] member) {
    int slot = slotOf(member);
    if (slots[slot] instanceof long[] only && Arrays.equals(only, member)) {
      slots[slot] = null;
      size--;
    } else if (slots[slot] instanceof Several several && several.members.remove(member)) {
      slots[slot] = several.members.size() > 1 ? several : several.members.pollFirst();
      size--;
    }
    if (slots.length > MIN_SLOTS && size < slots.length / 8) {
      resize(slots.length / 2);
    }
  }

  /** The member with this key and the last time up to this one, if there is any. */
  long @Nullable [] atOrBefore(long[] sought) {
    Object held = slots[slotOf(sought)];
    long[] near = held instanceof Several several ? several.members.floor(sought) : (long[]) held;
    return near != null && hasSameKey(near, sought) && timeOf(near) <= timeOf(sought) ? near : null;
  }

  /** The member with this key and the first time from this one on, if there is any. */
  long @Nullable [] atOrAfter(long[] sought) {
    Object held = slots[slotOf(sought)];
    long[] near = held instanceof Several several ? several.members.ceiling(sought) : (long[]) held;
    return near != null && hasSameKey(near, sought) && timeOf(near) >= timeOf(sought) ? near : null;
  }

  private static boolean hasSameKey(long[] one, long[] other) {
    return Arrays.equals(one, 0, one.length - 1, other, 0, other.length - 1);
  }

  private static long timeOf(long[] member) {
    return member[member.length - 1];
  }

  private int slotOf(long[] member) {
    return (int) Hashes.ofKey(member, 0, member.length - 1) & (slots.length - 1);
  }

  private void resize(int count) {
    @Nullable Object[] old = slots;
    slots = new Object[count];
    for (Object held : old) {
      if (held instanceof long[] only) {
        place(only);
      } else if (held instanceof Several several) {
        several.members.forEach(this::place);
      }
    }
  }
}
