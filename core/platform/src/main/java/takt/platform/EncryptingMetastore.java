package takt.platform;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import takt.base.Metastore;

/**
 * Keeps jobs' records, whose sources, sinks and options may hold passwords, encrypted in the
 * metastore. The entries that each commit writes pass through untouched.
 */
final class EncryptingMetastore implements Metastore {
  private static final String JOBS = "/jobs/";

  private final Metastore stored;
  private final JobCipher cipher;

  /** Only jobs from before this process began can be among them. */
  private final Set<String> outdated = new HashSet<>();

  EncryptingMetastore(Metastore stored, JobCipher cipher) {
    this.stored = stored;
    this.cipher = cipher;
  }

  /** Loads the cipher's code, which would otherwise run cold during a recovery. */
  void prepare() {
    var unused = cipher.decrypt(JOBS, cipher.encrypt(JOBS, new byte[1]));
  }

  @Override
  public void read(String path, Consumer<Read> answer) {
    stored.read(path, decrypting(path, answer));
  }

  @Override
  public void readLatest(String path, Consumer<Read> answer) {
    stored.readLatest(path, decrypting(path, answer));
  }

  @Override
  public void list(String path, Consumer<Optional<List<String>>> answer) {
    stored.list(path, answer);
  }

  @Override
  public void write(List<Change> changes, Consumer<Outcome> answer) {
    stored.write(changes.stream().map(this::encrypted).toList(), answer);
  }

  @Override
  public Watch watch(String path, Runnable changed) {
    return stored.watch(path, changed);
  }

  @Override
  public boolean needsRewrite(String path) {
    return outdated.contains(path);
  }

  private Change encrypted(Change change) {
    if (change instanceof Create made && made.path().startsWith(JOBS)) {
      return new Create(made.path(), cipher.encrypt(made.path(), made.data()));
    }
    if (change instanceof Update next && next.path().startsWith(JOBS)) {
      return new Update(next.path(), next.version(), cipher.encrypt(next.path(), next.data()));
    }
    return change;
  }

  private Consumer<Read> decrypting(String path, Consumer<Read> answer) {
    if (!path.startsWith(JOBS)) {
      return answer;
    }
    return read -> answer.accept(read instanceof Found found ? decrypted(path, found) : read);
  }

  private Found decrypted(String path, Found found) {
    JobCipher.Opened opened = cipher.decrypt(path, found.data());
    if (opened.isOutdated()) {
      outdated.add(path);
    } else {
      outdated.remove(path);
    }
    return new Found(opened.plain(), found.version());
  }
}
