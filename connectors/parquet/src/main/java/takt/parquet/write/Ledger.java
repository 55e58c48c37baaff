package takt.parquet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import takt.api.connector.ShardProgress;
import takt.connectors.Pins;
import takt.parquet.place.Place;

/**
 * One job's numbered entries in {@code _takt/JOB/}, of which the highest says how far the sink is
 * filled. It gives a place transactions, from nothing but files that can be made only once.
 *
 * <p>A claim and a commit each make the entry after the last that their writer knows. So a claim
 * fences the earlier writer, whose next number it has taken. A commit first stores its files under
 * hidden names, then lists them in its entry, and then moves them into view. A claim repeats that
 * move, in case the writer has died.
 *
 * <p>Old entries are deleted, so a writer that has slept may make one again. It therefore counts an
 * entry as its own only if no higher one is there afterwards. The highest is never deleted.
 */
final class Ledger {
  private static final int VERSION = 1;
  private static final String ROOT = "_takt/";

  /** A listing of a folder may miss what is made and deleted meanwhile, but not all of these. */
  private static final int KEPT_ENTRIES = 8;

  private static final Pattern ENTRY = Pattern.compile(ROOT + "([0-9a-f]{16})/([0-9]{12})\\.json");
  private static final Pattern STAGED = Pattern.compile(".*/staged-([0-9]{1,12})-[0-9]+");

  /** A file that is committed, and perhaps not in view yet. */
  record Move(String from, String to) {}

  /**
   * @param nonce tells it from an entry that another writer has made of the same facts
   * @param outputs those whose folders the job fills
   */
  record Entry(
      String nonce, ShardProgress progress, long writer, List<Move> files, List<String> outputs) {}

  private final Place place;
  private final String job;

  Ledger(Place place, long jobId) {
    this.place = place;
    job = HexFormat.of().toHexDigits(jobId);
  }

  /** Makes the first entry, at submit. A writer that finds none is in the wrong place. */
  void found(List<String> outputs) throws IOException {
    if (numbers().isEmpty()) {
      Entry first = new Entry("", ShardProgress.START, 0, List.of(), outputs);
      byte[] bytes = bytesOf(first);
      var unused = place.create(nameOf(0), bytes);
      if (place.create(
          nameOf(0), bytesOf(new Entry("again", first.progress, 0, List.of(), outputs)))) {
        place.delete(nameOf(0));
        throw new IllegalArgumentException(
            place + " ignores the condition If-None-Match, without which rows could be repeated");
      }
    }
  }

  /** Whether the job has committed anything. */
  boolean isUsed() throws IOException {
    SortedSet<Long> all = numbers();
    return !all.isEmpty() && !read(nameOf(all.last())).progress().equals(ShardProgress.START);
  }

  /** Refuses outputs whose folders have files, or will get another job's. */
  void requireNoOthersRows(List<String> outputs) throws IOException {
    for (String output : outputs) {
      Optional<String> file = place.list(output + "/").keySet().stream().findFirst();
      if (file.isPresent()) {
        throw mixed("has the file " + file.get());
      }
    }
    String seen = "";
    for (String name : new TreeSet<>(place.list(ROOT).keySet()).descendingSet()) {
      Matcher entry = ENTRY.matcher(name);
      if (entry.matches() && !entry.group(1).equals(seen) && !entry.group(1).equals(job)) {
        seen = entry.group(1);
        // A first entry alone is what a refused submit leaves.
        if (Long.parseLong(entry.group(2)) > 0
            && !Collections.disjoint(read(name).outputs(), outputs)) {
          throw mixed("is the sink of another job, as " + name + " says");
        }
      }
    }
  }

  private IllegalArgumentException mixed(String why) {
    return new IllegalArgumentException(
        "%s %s, so a reader would get those rows with this job's; give an empty place, or add ?append=true"
            .formatted(place, why));
  }

  /** Takes the sink over, and finishes what the last writer has left. Empty without a ledger. */
  Optional<Claim> claim() throws IOException {
    SortedSet<Long> all = numbers();
    if (all.isEmpty()) {
      return Optional.empty();
    }
    Claim claim = new Claim(all.last(), read(nameOf(all.last())));
    claim.commit(claim.last.progress(), claim.last.writer(), claim.last.files());
    for (String name : place.list(folder()).keySet()) {
      Matcher staged = STAGED.matcher(name);
      // Only an earlier claim's, since this one may have been fenced by now.
      if (staged.matches() && Long.parseLong(staged.group(1)) < claim.id) {
        place.delete(name);
      }
    }
    return Optional.of(claim);
  }

  /** One writer's hold on the ledger. For one thread. */
  final class Claim {
    private final long id;
    private long number;
    private Entry last;
    private long stagedFiles;

    private Claim(long number, Entry last) {
      this.number = number;
      this.last = last;
      id = number + 1;
    }

    Entry last() {
      return last;
    }

    /**
     * Where to store a file, and where it will show. The names sort as the rows do.
     *
     * @param batch that of its first row
     * @param part how many of the output's files this transaction has had
     */
    Move namesOf(String output, long batch, int part) {
      return new Move(
          folder() + "staged-" + id + "-" + stagedFiles++,
          String.format(Locale.ROOT, "%s/part-%012d-%06d-%s.parquet", output, batch, part, job));
    }

    /** If it throws, the next claim finds all of the commit or none. */
    void commit(ShardProgress progress, long writer, List<Move> files) throws IOException {
      Entry next = new Entry(UUID.randomUUID().toString(), progress, writer, files, last.outputs());
      if (!place.create(nameOf(number + 1), bytesOf(next))) {
        throw fenced();
      }
      SortedSet<Long> all = numbers();
      if (all.isEmpty() || all.last() != number + 1 || !all.contains(number)) {
        throw fenced();
      }
      number++;
      last = next;
      for (Move file : files) {
        place.move(file.from(), file.to());
      }
      for (long old : all.headSet(number - KEPT_ENTRIES)) {
        place.delete(nameOf(old));
      }
    }

    private IOException fenced() {
      return new IOException("another writer has taken over " + place);
    }
  }

  private SortedSet<Long> numbers() throws IOException {
    SortedSet<Long> all = new TreeSet<>();
    for (String name : place.list(folder()).keySet()) {
      Matcher entry = ENTRY.matcher(name);
      if (entry.matches()) {
        all.add(Long.parseLong(entry.group(2)));
      }
    }
    return all;
  }

  private Entry read(String name) throws IOException {
    byte[] bytes =
        place
            .readAll(name)
            .orElseThrow(() -> new IOException("another writer is at work in " + place));
    try {
      return Pins.read(new String(bytes, UTF_8), VERSION, Entry.class);
    } catch (IOException e) {
      throw new IOException("%s/%s cannot be read: %s".formatted(place, name, e.getMessage()), e);
    }
  }

  private static byte[] bytesOf(Entry entry) throws IOException {
    return Pins.write(VERSION, entry).getBytes(UTF_8);
  }

  String folder() {
    return ROOT + job + "/";
  }

  private String nameOf(long number) {
    return folder() + String.format(Locale.ROOT, "%012d.json", number);
  }
}
