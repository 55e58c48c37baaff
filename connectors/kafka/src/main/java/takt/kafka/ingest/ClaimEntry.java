package takt.kafka.ingest;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;

/** What a record of a {@link ClaimLog} says. docs/formats/kafka.md has the bytes. */
sealed interface ClaimEntry
    permits Claim, ClaimEntry.Settlement, ClaimEntry.Searched, ClaimEntry.Tick {
  byte VERSION = 2;
  byte CLAIM = 0;
  byte SETTLEMENT = 1;
  byte SEARCHED = 2;

  /**
   * Says what a claim's piece holds, for good.
   *
   * @param stored has no records if the claim got none of its names, and so is withdrawn
   */
  record Settlement(Piece.Slot slot, Piece.Stored stored) implements ClaimEntry {}

  /** Says that a claim's piece does not lie before an offset. */
  record Searched(Piece.Slot slot, long floor) implements ClaimEntry {}

  /**
   * Says that time has passed. It is written as a search for a slot that no claim has, which
   * readers that know no ticks pass over.
   *
   * @param agedBefore its writer had read the entries before this offset {@link ClaimAges#PERIOD}
   *     earlier
   * @param floor the entries before this offset are forgotten from here on
   */
  record Tick(long agedBefore, long floor) implements ClaimEntry {
    private static final int SEQUENCE = -1;
  }

  default byte[] encode() {
    if (this instanceof Tick tick) {
      return new Searched(new Piece.Slot(tick.agedBefore, Tick.SEQUENCE), tick.floor).encode();
    }
    if (this instanceof Searched searched) {
      return about(searched.slot, SEARCHED, 8).putLong(searched.floor).array();
    }
    if (this instanceof Settlement settled) {
      byte[] omitted = settled.stored.omitted().toByteArray();
      return about(settled.slot, SETTLEMENT, 12 + omitted.length)
          .putLong(settled.stored.offset())
          .putInt(settled.stored.records())
          .put(omitted)
          .array();
    }
    Claim claim = (Claim) this;
    Piece piece = claim.piece();
    ByteBuffer out = ByteBuffer.allocate(38 + 28 * claim.parts()).put(VERSION).put(CLAIM);
    out.putInt(piece.partition()).putInt(piece.records());
    out.putLong(piece.producerId()).putInt(piece.sequence());
    out.putLong(piece.floor()).putLong(claim.timeMs());
    for (int part = 0; part < claim.parts(); part++) {
      out.putLong(claim.names()[2 * part]).putLong(claim.names()[2 * part + 1]);
      out.putLong(claim.digests()[part]).putInt(claim.counts()[part]);
    }
    return out.array();
  }

  /** A record of version 1 may be both a claim and its settlement. */
  static List<ClaimEntry> decode(ByteBuffer in) throws IOException {
    try {
      int version = in.get();
      if (version != 1 && version != VERSION) {
        throw new IOException("it is no claim of version 1 or " + VERSION);
      }
      if (version == 1) {
        return ofVersionOne(in);
      }
      return switch (in.get()) {
        case CLAIM -> List.of(claim(in));
        case SETTLEMENT -> List.of(settlement(in));
        case SEARCHED -> List.of(searchOrTick(slot(in), in.getLong()));
        default -> throw new IOException("its kind is unknown");
      };
    } catch (BufferUnderflowException e) {
      throw new IOException("it ends too soon", e);
    }
  }

  private static List<ClaimEntry> ofVersionOne(ByteBuffer in) throws IOException {
    UUID name = new UUID(in.getLong(), in.getLong());
    long digest = in.getLong();
    Piece piece = piece(in);
    Claim claim =
        Claim.of(piece, in.getLong(), List.of(new Claim.Part(name, digest, piece.records())));
    long offset = in.getLong();
    if (in.hasRemaining()) {
      throw new IOException("it is too long for a claim of version 1");
    }
    return offset == -1
        ? List.of(claim)
        : List.of(claim, new Settlement(piece.slot(), new Piece.Stored(offset, piece.records())));
  }

  private static Claim claim(ByteBuffer in) throws IOException {
    Piece piece = piece(in);
    long timeMs = in.getLong();
    List<Claim.Part> parts = new ArrayList<>();
    while (in.hasRemaining() && parts.size() < Claim.MAX_PARTS) {
      parts.add(new Claim.Part(new UUID(in.getLong(), in.getLong()), in.getLong(), in.getInt()));
    }
    if (in.hasRemaining()
        || parts.stream().mapToLong(Claim.Part::records).sum() != piece.records()) {
      throw new IOException("the parts of its claim do not add up");
    }
    return Claim.of(piece, timeMs, parts);
  }

  private static ClaimEntry searchOrTick(Piece.Slot slot, long floor) {
    return slot.sequence() == Tick.SEQUENCE
        ? new Tick(slot.producerId(), floor)
        : new Searched(slot, floor);
  }

  private static Settlement settlement(ByteBuffer in) {
    return new Settlement(
        slot(in),
        new Piece.Stored(
            in.getLong(), in.getInt(), in.hasRemaining() ? BitSet.valueOf(in) : Piece.WHOLE));
  }

  private static ByteBuffer about(Piece.Slot slot, byte kind, int moreBytes) {
    ByteBuffer out = ByteBuffer.allocate(14 + moreBytes).put(VERSION).put(kind);
    return out.putLong(slot.producerId()).putInt(slot.sequence());
  }

  private static Piece.Slot slot(ByteBuffer in) {
    return new Piece.Slot(in.getLong(), in.getInt());
  }

  private static Piece piece(ByteBuffer in) {
    return new Piece(in.getInt(), in.getInt(), in.getLong(), in.getInt(), in.getLong());
  }
}
