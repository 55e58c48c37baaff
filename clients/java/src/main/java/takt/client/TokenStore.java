package takt.client;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import takt.base.Metastore;
import takt.base.World;
import takt.engine.job.Submission;
import takt.engine.meta.MetastoreCalls;
import takt.engine.meta.MetastorePaths;
import takt.engine.meta.Scope;
import takt.engine.meta.Tokens;
import takt.platform.Secret;

/**
 * Makes and revokes the HTTP API's tokens. It needs no coordinator, so that a token can be revoked
 * while none leads. Calls block, and are thread-safe.
 */
public final class TokenStore {
  private static final long POLL_MS = 1_000;

  /**
   * The list at one moment.
   *
   * @param asOfNanos a {@link System#nanoTime} before which no change was missed
   */
  public record Listing(Tokens tokens, int version, long asOfNanos) {}

  private final World world;
  private final MetastoreReads catalog;
  private final Secret secret;

  TokenStore(World world, MetastoreReads catalog, Secret secret) {
    this.world = world;
    this.catalog = catalog;
    this.secret = secret;
  }

  /** It depends on the secret, so a new secret ends all tokens. */
  public static String digest(Secret secret, String text) {
    return secret.password("token " + text);
  }

  /** Gives the text of a new token that can only read. It cannot be had again. */
  public String createReader(String name) {
    return create(name, "");
  }

  /** Gives the text of a new token that can only send input to a job of that name. */
  public String createSender(String name, String job) {
    Submission.checkName(job);
    return create(name, job);
  }

  public void revoke(String name) {
    Tokens.Entry entry =
        list()
            .named(name)
            .orElseThrow(
                () ->
                    new NotFoundException(
                        "the cluster has no token '" + name + "'; see 'takt token list'"));
    change((tokens, version) -> tokens.without(entry));
  }

  public Tokens list() {
    return catalog.readLatest(MetastorePaths.TOKENS, Tokens.FORMAT).orElse(Tokens.NONE);
  }

  /**
   * Tells a listener the list after each change and every second, until the client closes. It must
   * not block.
   */
  public void follow(Consumer<Listing> listener) {
    Scope scope = new Scope(world);
    Runnable read =
        () -> {
          long askedNanos = System.nanoTime();
          world
              .metastore()
              .readLatest(
                  MetastorePaths.TOKENS,
                  answer -> {
                    if (answer instanceof Metastore.Found found) {
                      listener.accept(
                          new Listing(
                              Tokens.FORMAT.decode(found.data()), found.version(), askedNanos));
                    } else if (answer instanceof Metastore.Missing) {
                      listener.accept(new Listing(Tokens.NONE, -1, askedNanos));
                    }
                  });
        };
    scope.execute(
        () -> {
          var unused = world.metastore().watch(MetastorePaths.TOKENS, read);
          read.run();
          scope.every(POLL_MS, read);
        });
  }

  private String create(String name, String sendsTo) {
    String random = Secret.generate().token();
    AtomicReference<String> text = new AtomicReference<>("");
    Supplier<Tokens.Entry> entry =
        () -> new Tokens.Entry(name, sendsTo, digest(secret, String.valueOf(text.get())));
    change(
        (tokens, version) -> {
          if (!tokens.all().contains(entry.get())) {
            text.set(TokenText.of(secret, random, version));
          }
          return tokens.with(entry.get());
        });
    return String.valueOf(text.get());
  }

  /**
   * Writes until the list shows the change, which must do nothing to a list that does. It is told
   * the version that its list will have.
   */
  private void change(BiFunction<Tokens, Integer, Tokens> change) {
    while (true) {
      Optional<Metastore.Found> found = catalog.latest(MetastorePaths.TOKENS);
      Tokens before = found.map(entry -> Tokens.FORMAT.decode(entry.data())).orElse(Tokens.NONE);
      Tokens after = change.apply(before, found.map(Metastore.Found::version).orElse(-1) + 1);
      Metastore.Change put =
          MetastoreCalls.put(
              MetastorePaths.TOKENS, found.orElse(null), Tokens.FORMAT.encode(after));
      if (after.equals(before)
          || catalog.<Boolean>await((meta, done) -> meta.write(() -> List.of(put), done))) {
        return;
      }
    }
  }
}
