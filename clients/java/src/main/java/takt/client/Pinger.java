package takt.client;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import takt.base.Message;
import takt.base.Messenger;
import takt.base.World;
import takt.engine.meta.Scope;

/**
 * Finds out which workers and coordinators answer, by having each pass a message back to this
 * client. That takes a turn of the node's loop, so a frozen node is found out.
 */
final class Pinger {
  /** Counted from the latest answer, so that a large cluster gets the time its links need. */
  private static final long SILENCE_MS = 1500;

  private static final long RESEND_MS = 250;

  @Message(tag = 400)
  record Echo(long round) {}

  private final class Round {
    final long number = rounds++;
    final Scope scope = new Scope(world);
    final Set<String> open;
    final Set<String> answered = new HashSet<>();
    final CompletableFuture<Set<String>> result;
    long heardAtMs = scope.millis();

    Round(Collection<String> addresses, CompletableFuture<Set<String>> result) {
      open = new TreeSet<>(addresses);
      this.result = result;
    }

    void ask() {
      if (open.isEmpty() || scope.millis() - heardAtMs >= SILENCE_MS) {
        finish();
      } else {
        open.forEach(
            node ->
                messenger.send(new Messenger.Route(messenger.address(), node), new Echo(number)));
        scope.after(RESEND_MS, this::ask);
      }
    }

    void settle(String address, boolean answers) {
      if (!open.remove(address)) {
        return;
      }
      if (answers) {
        answered.add(address);
        heardAtMs = scope.millis();
      }
      if (open.isEmpty()) {
        finish();
      }
    }

    void finish() {
      scope.close();
      running.remove(number);
      result.complete(answered);
    }
  }

  private final World world;
  private final Messenger messenger;
  private final Breakdown breakdown;
  private final Map<Long, Round> running = new HashMap<>();
  private long rounds;

  /** Made on the loop. */
  Pinger(World world, Messenger messenger, Breakdown breakdown) {
    this.world = world;
    this.messenger = messenger;
    this.breakdown = breakdown;
    messenger.on(
        Echo.class,
        (route, echo) -> {
          Round round = running.get(echo.round());
          if (round != null && route.via() != null) {
            round.settle(route.via(), true);
          }
        });
    messenger.onBroken(
        (address, refused) -> {
          if (refused) {
            List.copyOf(running.values()).forEach(round -> round.settle(address, false));
          }
        });
  }

  /** Gives those of the addresses that answer. May be called on any thread. */
  CompletableFuture<Set<String>> ask(Collection<String> addresses) {
    CompletableFuture<Set<String>> result = breakdown.guard(new CompletableFuture<>());
    world
        .loop()
        .execute(
            () -> {
              Round round = new Round(addresses, result);
              running.put(round.number, round);
              round.ask();
            });
    return result;
  }
}
