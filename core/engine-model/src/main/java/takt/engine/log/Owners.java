package takt.engine.log;

import java.util.Arrays;
import takt.base.Wire;
import takt.runtime.Teams;

/**
 * Which worker ran each key group. A block of output has the rows of one worker's key groups, so
 * this is needed to make a single block again.
 *
 * @param seatOfHelper for each lane that helps with split keys, in their order
 * @param cellOfSeat with the spans, gives the {@link Teams}. Both are empty if there was one.
 */
public record Owners(int[] seatOfGroup, int[] seatOfHelper, int[] cellOfSeat, int[] spans) {
  /** Leads the packed form that has teams. No deflated stream begins with it. */
  private static final byte WITH_TEAMS = 1;

  /** The other form, which is all that releases before protocol 6 know. */
  record OfOneTeam(int[] seatOfGroup, int[] seatOfHelper) {}

  public Owners(int[] seatOfGroup, int[] seatOfHelper) {
    this(seatOfGroup, seatOfHelper, new int[0], new int[0]);
  }

  public static Owners unpack(byte[] packed) {
    if (packed.length > 0 && packed[0] == WITH_TEAMS) {
      return Wire.unpack(Owners.class, Arrays.copyOfRange(packed, 1, packed.length));
    }
    OfOneTeam plain = Wire.unpack(OfOneTeam.class, packed);
    return new Owners(plain.seatOfGroup(), plain.seatOfHelper());
  }

  public byte[] pack() {
    if (spans.length == 0) {
      return Wire.pack(new OfOneTeam(seatOfGroup, seatOfHelper));
    }
    byte[] rest = Wire.pack(this);
    byte[] packed = new byte[1 + rest.length];
    packed[0] = WITH_TEAMS;
    System.arraycopy(rest, 0, packed, 1, rest.length);
    return packed;
  }

  public Teams teams() {
    return spans.length == 0
        ? Teams.ONE
        : new Teams(cellsOf(seatOfGroup), cellsOf(seatOfHelper), spans);
  }

  private int[] cellsOf(int[] seats) {
    int[] cells = new int[seats.length];
    Arrays.setAll(cells, index -> cellOfSeat[seats[index]]);
    return cells;
  }
}
