package takt.store.placement;

/**
 * What a shelf's number says about its holders. A shelf is the part of a block's name that, with
 * the roster, decides where its copies go. The high 16 bits give its kind, and the low 16 a key
 * group or a seat. A negative number encodes three seats.
 */
public final class Shelves {
  /** A key group has a shelf on each side. The {@link Sides} share no set of holders. */
  public static final int SIDES = 2;

  private static final int LOW_BITS = 16;
  private static final int LOW_MASK = (1 << LOW_BITS) - 1;

  /** Kind 0 is a key group's first side, and the kinds from 1 to this are a seat's own shelves. */
  private static final int TURNS = 16;

  private static final int SECOND_SIDE = TURNS + 1;
  private static final int WIDE = TURNS + 2;
  private static final int SEAT_BITS = 10;
  private static final int SEAT_MASK = (1 << SEAT_BITS) - 1;

  private Shelves() {}

  /** Where a key group's checkpoint lies. Both sides have the same first holder. */
  public static int ofGroup(int group, int side) {
    return (side == 0 ? 0 : SECOND_SIDE << LOW_BITS) + group;
  }

  /** The same key group's shelf on the other side. */
  public static int otherSide(int shelf) {
    return ofGroup(groupOf(shelf), 1 - side(shelf));
  }

  /** The key group of a checkpoint's shelf. */
  public static int groupOf(int shelf) {
    return shelf & LOW_MASK;
  }

  /** A seat's shelf with further copies, for blocks from which others are made again. */
  public static int wide(int seat) {
    return (WIDE << LOW_BITS) + seat;
  }

  static int own(int seat, long turn) {
    return ((1 + Math.floorMod(turn, TURNS)) << LOW_BITS) + seat;
  }

  static boolean canSpell(int[] seats) {
    return seats.length == 3 && (seats[0] | seats[1] | seats[2]) <= SEAT_MASK;
  }

  /** The shelf that these seats hold, however the cluster grows. */
  static int spell(int[] seats) {
    return Integer.MIN_VALUE | (seats[2] << (2 * SEAT_BITS)) | (seats[1] << SEAT_BITS) | seats[0];
  }

  /** The seats of a negative shelf. */
  static int[] spelled(int shelf) {
    return new int[] {
      shelf & SEAT_MASK, (shelf >> SEAT_BITS) & SEAT_MASK, (shelf >> (2 * SEAT_BITS)) & SEAT_MASK
    };
  }

  static boolean isOfGroup(int shelf) {
    return kind(shelf) == 0 || kind(shelf) == SECOND_SIDE;
  }

  public static boolean isWide(int shelf) {
    return kind(shelf) == WIDE;
  }

  public static int side(int shelf) {
    return kind(shelf) == SECOND_SIDE ? 1 : 0;
  }

  /** The seat that a shelf names, unless it is a key group's. */
  static int seatOf(int shelf) {
    return shelf & (shelf < 0 ? SEAT_MASK : LOW_MASK);
  }

  static int kind(int shelf) {
    return shelf >>> LOW_BITS;
  }
}
