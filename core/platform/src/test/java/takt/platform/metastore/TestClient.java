package takt.platform.metastore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  /**
   * What became of a write, which is never {@code UNKNOWN}. Any try may be answered so, as when
   * another member takes the session over. Each therefore makes a mark of its own: if the mark can
   * still be made afterwards, that try was not applied and never will be.
   */
  Outcome settle(Change... changes) {
    for (int left = 20; left > 0; left--) {
      String mark = "/try-" + UUID.randomUUID();
      Change[] marked = Arrays.copyOf(changes, changes.length + 1);
      marked[changes.length] = new Metastore.Create(mark, new byte[0]);
      Outcome outcome = write(marked);
      if (outcome != Outcome.UNKNOWN) {
        return outcome;
      }
      while (!(latest(mark) instanceof Found)) {
        write(new Metastore.Create(mark, "fenced".getBytes(UTF_8)));
      }
      if (text(mark).isEmpty()) {
        return Outcome.DONE;
      }
    }
    throw new AssertionError("no try of the write is answered");
  }

  Read latest(String path) {
    return askUntil(
        (metastore, answer) -> metastore.readLatest(path, answer),
        read -> !(read instanceof Unreachable));
  }

  List<String> list(String path) {
    Optional<List<String>> names =
        askUntil((metastore, answer) -> metastore.list(path, answer), Optional::isPresent);
    return names.orElseThrow();
  }

  private <T> T askUntil(BiConsumer<Metastore, Consumer<T>> call, Predicate<T> answered) {
    for (int left = 20; left > 0; left--) {
      T result = ask(call);
      if (answered.test(result)) {
        return result;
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
