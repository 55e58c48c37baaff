package takt.platform.metastore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import takt.base.Metastore;
import takt.base.Metastore.Change;
import takt.base.Metastore.Found;
import takt.base.Metastore.Outcome;
import takt.base.Metastore.Read;
import takt.base.Metastore.Unreachable;
import takt.platform.Access;
import takt.platform.RealWorld;

/** A blocking view of the metastore. */
final class TestClient implements AutoCloseable {
  final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  final RealWorld world;

  TestClient(Access access) {
    world = RealWorld.client(access, failure::complete);
  }

  <T> T ask(BiConsumer<Metastore, Consumer<T>> call) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    world.loop().execute(() -> call.accept(world.metastore(), answer::complete));
    return answer.orTimeout(60, TimeUnit.SECONDS).join();
  }

  Outcome write(Change... changes) {
    return ask((metastore, answer) -> metastore.write(List.of(changes), answer));
  }

  /** Asks until the metastore answers. */
  Read latest(String path) {
    for (int left = 20; left > 0; left--) {
      Read read = ask((metastore, answer) -> metastore.readLatest(path, answer));
      if (!(read instanceof Unreachable)) {
        return read;
      }
    }
    throw new AssertionError("the metastore stays out of reach");
  }

  String text(String path) {
    return latest(path) instanceof Found found ? new String(found.data(), UTF_8) : "(missing)";
  }

  /** Writes until the entry is confirmed to hold the text. */
  void put(String path, String text) {
    byte[] data = text.getBytes(UTF_8);
    Outcome outcome;
    do {
      outcome =
          write(
              latest(path) instanceof Found found
                  ? new Metastore.Update(path, found.version(), data)
                  : new Metastore.Create(path, data));
    } while (outcome != Outcome.DONE);
  }

  @Override
  public void close() {
    world.close();
  }
}
