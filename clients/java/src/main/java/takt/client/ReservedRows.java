package takt.client;

import java.io.IOException;
import java.util.stream.IntStream;
import takt.runtime.OutputSchema;
import takt.runtime.RowReader;

/** Reserves the memory for a long row's text before a writer makes it. */
public final class ReservedRows implements RowWriter {
  /** A shorter row fits in any writer's buffers. */
  private static final int LONG_BYTES = 16 << 10;

  /** The text passes through two buffers that grow by doubling. */
  private static final int COPIES = 4;

  /** JSON writes a control character as six. */
  private static final int ESCAPE_BYTES = 6;

  private final RowWriter writer;
  private final Room.Part room;
  private final int[] texts;

  public ReservedRows(OutputSchema schema, RowWriter writer, Room room) {
    this.writer = writer;
    this.room = room.part();
    texts =
        IntStream.range(0, schema.columns().size())
            .filter(i -> isText(schema.columns().get(i).type()))
            .toArray();
  }

  private static boolean isText(OutputSchema.Type type) {
    return type == OutputSchema.Type.TEXT || type == OutputSchema.Type.JSON;
  }

  @Override
  public void write(RowReader row) {
    long sizeBytes = 0;
    for (int column : texts) {
      sizeBytes += row.isNull(column) ? 0 : row.getUtf8(column).length;
    }
    if (sizeBytes > LONG_BYTES) {
      room.growTo(
          COPIES
              * IntStream.of(texts)
                  .filter(i -> !row.isNull(i))
                  .mapToLong(i -> escapedBytes(row.getUtf8(i)))
                  .sum());
    }
    writer.write(row);
  }

  private static long escapedBytes(byte[] text) {
    long bytes = 0;
    for (byte each : text) {
      bytes += each >= 0 && each < ' ' ? ESCAPE_BYTES : each == '"' || each == '\\' ? 2 : 1;
    }
    return bytes;
  }

  @Override
  public void flush() throws IOException {
    writer.flush();
  }
}
