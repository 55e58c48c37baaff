package takt.engine.meta;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import takt.base.Metastore;
import takt.base.World;

/**
 * What a dry run has in place of the metastore: some fixed entries, and writes that succeed and
 * change nothing. In a write's place the real one is sent a bare condition, so that the call is as
 * slow as a true one, and its code is compiled too.
 */
public final class DryMetastore implements Metastore {
  private static final List<Change> NO_CHANGE = List.of(new Exists(MetastorePaths.JOBS));

  private final World world;
  private final Map<String, byte[]> entries;

  public DryMetastore(World world, Map<String, byte[]> entries) {
    this.world = world;
    this.entries = entries;
  }

  @Override
  public void read(String path, Consumer<Read> answer) {
    byte[] data = entries.get(path);
    world.loop().execute(() -> answer.accept(data == null ? new Missing() : new Found(data, 0)));
  }

  @Override
  public void readLatest(String path, Consumer<Read> answer) {
    read(path, answer);
  }

  @Override
  public void list(String path, Consumer<Optional<List<String>>> answer) {
    world.loop().execute(() -> answer.accept(Optional.of(List.of())));
  }

  @Override
  public void write(List<Change> changes, Consumer<Outcome> answer) {
    world.metastore().write(NO_CHANGE, outcome -> answer.accept(Outcome.DONE));
  }

  @Override
  public Watch watch(String path, Runnable changed) {
    return () -> {};
  }
}
