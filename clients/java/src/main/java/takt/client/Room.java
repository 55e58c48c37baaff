package takt.client;

/** The memory of one piece of work, which it reserves before it allocates. */
public interface Room {
  /** For a process that has its heap for this work alone. */
  Room UNBOUNDED = bytes -> {};

  /**
   * Reserves so many more bytes, and may wait for them. A negative number gives bytes back.
   *
   * @throws NoRoomException with nothing more reserved
   */
  void reserve(long bytes);

  /** The room of one buffer, or of one step of the work. */
  default Part part() {
    return new Part(this);
  }

  /** For one thread at a time. */
  final class Part implements Room, AutoCloseable {
    private final Room room;
    private long sizeBytes;

    private Part(Room room) {
      this.room = room;
    }

    @Override
    public void reserve(long bytes) {
      if (bytes != 0) {
        room.reserve(bytes);
        sizeBytes += bytes;
      }
    }

    @Override
    public void close() {
      resize(0);
    }

    public void resize(long bytes) {
      reserve(bytes - sizeBytes);
    }

    public void growTo(long bytes) {
      resize(Math.max(bytes, sizeBytes));
    }
  }
}
