package takt.runtime.shuffle;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import takt.runtime.JobFailedException;
import takt.runtime.Parcel;
import takt.runtime.codec.Words;

/** Opens a stage's parcels, and deals their records to its operators. A lane has one. */
public final class Inbox {
  private static final long MAX_BYTES = 8L << 30;

  /** Smaller sheets cost more to put in order than {@link Stretches} save. */
  private static final int LEAST_MEAN_SHEET_WORDS = 64;

  /**
   * One operator runs after another, so each of several unpacks every stretch. Only memory is worth
   * that.
   */
  private static final int MOST_WORDS_AT_ONCE = 1 << 21;

  private final Edge[] edges;
  private final Words words = new Words();
  private final List<Arrivals> arrivals = new ArrayList<>();
  private final SheetReader reader = new SheetReader();
  private final Stretches stretches = new Stretches();
  private final OriginSorter sorter = new OriginSorter();
  private List<ByteBuf> inStretches = List.of();
  private int reading;
  private int stage;
  private int operators;
  private int dealt;

  public Inbox(Edge[] edges) {
    this.edges = edges;
  }

  /** Replaces the inbox's content. The parcels must stay valid until their records are taken. */
  public void load(List<Parcel> parcels, int stage, int operators) {
    this.stage = stage;
    this.operators = operators;
    while (arrivals.size() < operators) {
      arrivals.add(new Arrivals(this, words));
    }
    clear();
    List<ByteBuf> sheets = new ArrayList<>(parcels.size());
    for (Parcel parcel : parcels) {
      ParcelFormat.addSheets(parcel.bytes(), sheets);
    }
    long total = 0;
    boolean inOrder = true;
    for (ByteBuf sheet : sheets) {
      total += SheetReader.words(sheet);
      inOrder &= SheetReader.isInOrder(sheet);
    }
    if (Long.BYTES * total > MAX_BYTES) {
      throw new JobFailedException(
          "One batch sends %d bytes to one thread, and the limit is 8 GB. Use smaller batches."
              .formatted(Long.BYTES * total));
    }
    boolean large = total > Math.max(Stretches.WORDS, LEAST_MEAN_SHEET_WORDS * sheets.size());
    if (large && inOrder && (operators == 1 || total > MOST_WORDS_AT_ONCE)) {
      inStretches = sheets;
      reading = -1;
      return;
    }
    inStretches = List.of();
    stretches.reset(List.of());
    words.extend((int) total);
    words.clear();
    for (ByteBuf sheet : sheets) {
      reader.open(sheet);
      reader.read(words);
      deal();
    }
  }

  /** The operator before must be done with its own. */
  public Arrivals arrivals(int operator) {
    if (!inStretches.isEmpty() && operator != reading) {
      reading = operator;
      clear();
      stretches.reset(inStretches);
    }
    return arrivals.get(operator);
  }

  /** Does {@link Arrivals#next}. */
  boolean advance(Arrivals records) {
    if (stretches.hasMore()) {
      clear();
      stretches.read(words, this::deal);
    } else if (records.taken || records.count == 0) {
      return false;
    }
    records.taken = true;
    records.shown += records.count;
    sorter.sort(records);
    return true;
  }

  private void clear() {
    words.clearAndTrim();
    arrivals.forEach(Arrivals::clear);
    dealt = 0;
  }

  /** Checks and deals the records that were added to {@link #words}. */
  private void deal() {
    while (dealt < words.size) {
      Edge edge = Envelope.check(words.array, dealt, words.size, edges);
      if (edge.stage() != stage || edge.operator() >= operators) {
        throw Envelope.damaged("a record for stage " + edge.stage() + " came to stage " + stage);
      }
      dealt = arrivals.get(edge.operator()).tightAddAlike(dealt, edge);
    }
  }
}
