package takt.platform.metastore;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import takt.platform.PrivateFiles;

/**
 * ZooKeeper's snapshots and log, made to survive a power loss. Left to itself, ZooKeeper syncs the
 * bytes of its log but no file's name, and writes most snapshots unsynced and in place, even over
 * the only one that the log can be read from.
 *
 * <p>After one write has failed, as on a full disk, this object writes no more. ZooKeeper would go
 * on with the same buffer and file, and put what it confirms behind bytes that cannot be read. The
 * same holds once a read has not given the whole history; see {@link Continuity}.
 */
final class DataFolder extends FileTxnSnapLog {
  /** Where, in the folder that it is given, ZooKeeper keeps its files. */
  static final String FILES = "version-2";

  /** An empty file, in a folder whose tree differed from the other members'. */
  private static final String DIVERGED = "diverged";

  private static final int SNAPSHOTS_KEPT = 3;
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

  private final CompletableFuture<IOException> failure = new CompletableFuture<>();
  private final Object saving = new Object();
  private final AtomicLong lastStored = new AtomicLong();
  private final Path files;
  private final EpochFiles epochs;
  private volatile @Nullable DataTree copy;

  /** Whether the next append makes a file, and whether the name of one is not yet synced. */
  private volatile boolean logEnded = true;

  private volatile boolean logIsNew;

  DataFolder(File data) throws IOException {
    super(data, data);
    files = getSnapDir().toPath();
    epochs = new EpochFiles(files);
  }

  /**
   * Reads all that a start will read, and gives its last zxid. Throws unless that is a whole
   * history. In an empty folder, this writes the first snapshot.
   */
  static long check(Path data) throws IOException {
    return check(data, new MemberTree());
  }

  /** Like {@link #check}, and leaves what it could read in a tree. */
  static long check(Path data, DataTree tree) throws IOException {
    DataFolder folder = new DataFolder(data.toFile());
    try {
      long zxid = folder.restore(tree, new ConcurrentHashMap<>(), (header, write, digest) -> {});
      folder.epochs.check(zxid);
      folder.requireNotDiverged();
      return zxid;
    } finally {
      folder.close();
    }
  }

  /**
   * Like {@link #check}, but first gives up what can be spared: a write that a power loss tore,
   * which was never synced and so never confirmed, and refused writes or an epoch that may not
   * follow from the rest. The member then is like any other with an old disk.
   */
  static void checkOrMend(Path data) throws IOException {
    Path files = data.resolve(FILES);
    long zxid;
    try {
      zxid = checkOrCutTorn(data);
    } catch (Continuity.Unproven e) {
      LOG.info("Cutting refused writes off the log in {}: {}", files, e.getMessage());
      LogFile.discardAfter(files, e.lastProven);
      zxid = check(data);
    }
    new EpochFiles(files).lowerIfUnproven(zxid);
    LogFile.syncAll(files);
  }

  private static long checkOrCutTorn(Path data) throws IOException {
    try {
      long zxid = check(data);
      // ZooKeeper takes a wrong length or end mark for the end of the log.
      if (zxid < LogFile.lastZxidIn(data.resolve(FILES))) {
        throw new IOException("its log is damaged after zxid 0x" + Long.toHexString(zxid));
      }
      return zxid;
    } catch (IOException | RuntimeException e) {
      Optional<LogFile> newest = LogFile.newestIn(data.resolve(FILES));
      if (newest.isEmpty() || !newest.get().isTorn()) {
        throw e;
      }
      LOG.warn("Cutting a torn write off the end of {}", newest.get().path());
      newest.get().cut();
      return check(data);
    }
  }

  /** Removes old snapshots and their logs. ZooKeeper's own purging runs hourly at best. */
  static void purge(File data) {
    try {
      PurgeTxnLog.purge(data, data, SNAPSHOTS_KEPT);
    } catch (IOException e) {
      LOG.warn("Cannot remove old snapshots from {}: {}", data, e.toString());
    }
  }

  @Override
  public long restore(DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener)
      throws IOException {
    synchronized (saving) {
      long stored = lastStored.get();
      long zxid = unlessFailed(() -> reaching(stored, super.restore(tree, sessions, listener)));
      lastStored.set(zxid);
      return zxid;
    }
  }

  /** Ends a {@link #restore}. A server that loses its leader also reads what it has not applied. */
  @Override
  public long fastForwardFromEdits(
      DataTree tree, Map<Long, Integer> sessions, PlayBackListener listener) throws IOException {
    boolean live = !Thread.holdsLock(saving);
    long stored = lastStored.get();
    return unlessFailed(
        () -> {
          synchronized (tree) {
            Continuity continuity = new Continuity(files, tree, live, listener);
            long zxid = super.fastForwardFromEdits(tree, sessions, continuity);
            continuity.require();
            return reaching(stored, zxid);
          }
        });
  }

  /** Says that this tree is a leader's copy, whose snapshot replaces the history before. */
  void expectCopy(DataTree tree) {
    copy = tree;
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync)
      throws IOException {
    synchronized (saving) {
      if (tree instanceof MemberTree own && own.isReplaced()) {
        return findMostRecentSnapshot();
      }
      DataTree exact = tree instanceof MemberTree own ? own.frozen() : tree;
      long zxid = exact.lastProcessedZxid;
      File snapshot = unlessFailed(() -> super.save(exact, sessions, true));
      syncNames();
      if (tree.equals(copy)) {
        copy = null;
        discardAfter(zxid);
      }
      lastStored.accumulateAndGet(zxid, Math::max);
      purge(getSnapDir().getParentFile());
      return snapshot;
    }
  }

  @Override
  public boolean append(Request request) throws IOException {
    if (request.getHdr() == null) {
      return false;
    }
    long zxid = request.getHdr().getZxid();
    boolean opensEpoch = ZxidUtils.getCounterFromZxid(zxid) == 1;
    if (opensEpoch) {
      rollLog();
    }
    boolean logged = unlessFailed(() -> super.append(request));
    long before = lastStored.getAndAccumulate(zxid, Math::max);
    if (opensEpoch) {
      write(() -> LogFile.link(files, zxid, before));
    }
    logIsNew = logIsNew || logEnded;
    logEnded = false;
    return logged;
  }

  @Override
  public void commit() throws IOException {
    write(super::commit);
    if (logIsNew) {
      syncNames();
      logIsNew = false;
    }
  }

  @Override
  public void rollLog() throws IOException {
    write(super::rollLog);
    logEnded = true;
  }

  /**
   * Gives up writes that the leader lacks. ZooKeeper's own way leaves them in a snapshot, and one
   * in a log that begins after the zxid.
   */
  @Override
  public boolean truncateLog(long zxid) {
    try {
      synchronized (saving) {
        discardAfter(zxid);
      }
      return true;
    } catch (IOException e) {
      LOG.error("Cannot cut the history in {}: {}", files, e.toString());
      return false;
    }
  }

  /** Raises the current epoch with a write that is ZooKeeper's. */
  void joinEpoch(long epoch, IORunnable raise) throws IOException {
    long zxid = lastStored.get();
    write(() -> epochs.noteJoining(epoch, zxid));
    write(raise);
    syncNames();
    write(() -> epochs.forgetAllBut(epoch, zxid));
  }

  /** Fails this folder for good, since its tree is not the other members'. */
  void condemn() {
    try {
      write(
          () -> {
            Files.write(files.resolve(DIVERGED), new byte[0]);
            syncNames();
            requireNotDiverged();
          });
    } catch (IOException e) {
      LOG.debug("Giving up {}", files, e);
    }
  }

  /** Takes no more writes from this server, so that the member starts again from its disk. */
  void abandon(IOException cause) {
    failure.complete(cause);
  }

  /** Waits for a snapshot under way. A failed log stays open, since closing it would flush it. */
  @Override
  public void close() throws IOException {
    synchronized (saving) {
      if (!hasFailed()) {
        super.close();
      }
    }
  }

  /** Completes with the first write or read that fails. */
  CompletableFuture<IOException> failure() {
    return failure;
  }

  boolean hasFailed() {
    return failure.isDone();
  }

  /** Makes a write to the folder, unless one has failed. */
  void write(IORunnable write) throws IOException {
    unlessFailed(
        () -> {
          write.run();
          return true;
        });
  }

  /**
   * The last write in a snapshot or a log, committed or not; 0 if none. It is remembered, because
   * ZooKeeper's reader deletes a log file that it finds empty, as a new one briefly is.
   */
  long lastStored() {
    return lastStored.get();
  }

  void syncNames() throws IOException {
    write(() -> PrivateFiles.sync(files));
  }

  private <T> T unlessFailed(IOSupplier<T> write) throws IOException {
    if (hasFailed()) {
      throw new IOException("an earlier write or read has failed", failure.join());
    }
    try {
      return write.get();
    } catch (IOException e) {
      failure.complete(e);
      throw e;
    }
  }

  private void discardAfter(long zxid) throws IOException {
    rollLog();
    commit();
    write(() -> LogFile.discardAfter(files, zxid));
    lastStored.set(zxid);
  }

  private void requireNotDiverged() throws IOException {
    if (Files.exists(files.resolve(DIVERGED))) {
      throw new IOException("its tree differs from that of the other members");
    }
  }

  /** Files can go missing under a member that runs, which would then vote as if it lagged. */
  private static long reaching(long stored, long read) throws IOException {
    if (read < stored) {
      throw new IOException(
          "writes are missing after zxid 0x%x: 0x%x was stored".formatted(read, stored));
    }
    return read;
  }
}
