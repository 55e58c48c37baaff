package takt.engine.shuffle;

import java.util.List;
import takt.runtime.Parcel;

/** Reference counting for lists of parcels. */
public final class Parcels {
  private Parcels() {}

  public static void retain(List<Parcel> parcels) {
    parcels.forEach(parcel -> parcel.bytes().retain());
  }

  public static void release(List<Parcel> parcels) {
    parcels.forEach(parcel -> parcel.bytes().release());
  }

  public static long sizeBytes(List<Parcel> parcels) {
    long size = 0;
    for (Parcel parcel : parcels) {
      size += parcel.bytes().readableBytes();
    }
    return size;
  }
}
