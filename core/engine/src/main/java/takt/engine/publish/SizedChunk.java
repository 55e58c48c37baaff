package takt.engine.publish;

import java.util.List;
import takt.api.connector.Logs.Chunk;
import takt.api.connector.Logs.Entry;
import takt.api.connector.Logs.Loose;

/** A chunk and its measures. It may be of a user's class, whose code the loop must not call. */
record SizedChunk(Chunk chunk, int count, long sizeBytes) {
  static SizedChunk of(Chunk chunk) {
    return new SizedChunk(chunk, chunk.count(), chunk.sizeBytes());
  }

  static List<SizedChunk> loose(List<Entry> entries) {
    return List.of(of(new Loose(entries)));
  }
}
