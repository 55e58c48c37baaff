package takt.store.placement;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * Gives every shelf a home seat. As with a jump consistent hash, a new seat only takes shelves, and
 * none move between the old seats. Unlike a hash, it deals the first 256 shelves evenly, and also
 * the first 512, and so on. So whatever a job's number of key groups, each can run where its
 * checkpoint lies.
 */
final class HomeSeats {

  private static final int SMALLEST_PREFIX = 256;
  private static final int BANDS = 7;
  private static final int DEALT = SMALLEST_PREFIX << (BANDS - 1);

  /** A deal depends on the number of seats alone, so all nodes in a process share it. */
  private static final AtomicReferenceArray<HomeSeats> RECENT = new AtomicReferenceArray<>(32);

  private final int seats;
  private final char[] homeOf = new char[DEALT];

  static HomeSeats of(int seats) {
    int slot = seats % RECENT.length();
    HomeSeats homes = RECENT.get(slot);
    if (homes == null || homes.seats != seats) {
      homes = new HomeSeats(seats);
      RECENT.set(slot, homes);
    }
    return homes;
  }

  private HomeSeats(int seats) {
    this.seats = seats;
    Deal deal = new Deal();
    for (int seat = 1; seat < seats; seat++) {
      for (int band = 0; band < BANDS; band++) {
        deal.fill(seat, band);
      }
    }
  }

  int home(int shelf) {
    return Shelves.isOfGroup(shelf)
        ? homeOf[Shelves.groupOf(shelf) % DEALT]
        : Shelves.seatOf(shelf) % seats;
  }

  /** Prefix b is the shelves below 256·2^b, and band b is those of them in no shorter prefix. */
  private final class Deal {
    private final int[][] prefixLoad = new int[BANDS][seats];

    /** For each band and seat, a stack of its shelves, linked through {@link #below}. */
    private final int[][] top = new int[BANDS][seats];

    private final int[] below = new int[DEALT];

    Deal() {
      int shelf = 0;
      for (int band = 0; band < BANDS; band++) {
        Arrays.fill(top[band], -1);
        for (; shelf < SMALLEST_PREFIX << band; shelf++) {
          give(shelf, 0, band);
        }
      }
    }

    /** Brings a new seat up to its share of a prefix, at the cost of the seats that have most. */
    void fill(int newcomer, int band) {
      int[] load = prefixLoad[band];
      int share = (SMALLEST_PREFIX << band) / (newcomer + 1);
      while (load[newcomer] < share) {
        int most = 0;
        for (int seat = 0; seat < newcomer; seat++) {
          most = top[band][seat] >= 0 ? Math.max(most, load[seat]) : most;
        }
        if (most == 0) {
          return;
        }
        for (int seat = 0; seat < newcomer && load[newcomer] < share; seat++) {
          if (load[seat] == most && top[band][seat] >= 0) {
            give(take(seat, band), newcomer, band);
          }
        }
      }
    }

    private int take(int seat, int band) {
      int shelf = top[band][seat];
      top[band][seat] = below[shelf];
      count(seat, band, -1);
      return shelf;
    }

    private void give(int shelf, int seat, int band) {
      below[shelf] = top[band][seat];
      top[band][seat] = shelf;
      homeOf[shelf] = (char) seat;
      count(seat, band, 1);
    }

    private void count(int seat, int band, int change) {
      for (int prefix = band; prefix < BANDS; prefix++) {
        prefixLoad[prefix][seat] += change;
      }
    }
  }
}
