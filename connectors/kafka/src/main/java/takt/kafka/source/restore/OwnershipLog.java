package takt.kafka.source.restore;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.SimpleRecord;
import takt.api.connector.Position;
import takt.api.connector.RestorableCuts;
import takt.api.connector.RestorableCuts.OwnershipRecord;
import takt.kafka.BrokerRequests;
import takt.kafka.source.InputTopic;
import takt.kafka.source.PinnedTopic;
import takt.kafka.source.PlainWrites;
import takt.kafka.source.cuts.CutEntry;
import takt.kafka.source.cuts.CutTopic;
import takt.kafka.source.cuts.Seal;
import takt.kafka.source.fetch.Cursor;
import takt.kafka.source.fetch.Fetches;
import takt.kafka.source.fetch.Marks;
import takt.kafka.source.fetch.TimeSearch;
import takt.kafka.source.fetch.TopicRecord;

/**
 * Log 0 of a topic of cuts, which has the ownership records and the seals of the input's partition
 * 0.
 */
public record OwnershipLog(PinnedTopic input, CutTopic.Pin pin) implements RestorableCuts {
  /** See {@link #acceptsOtherAnswers}. */
  public static final String RISK = "other_answers";

  @Override
  public void file(OwnershipRecord ownershipRecord, long timeMs) throws IOException {
    try (InputTopic topic = new InputTopic(input);
        CutTopic cuts = new CutTopic(pin);
        BrokerRequests wire = new BrokerRequests(pin.connection(), pin.topic())) {
      var record = new SimpleRecord(timeMs, OwnershipEntry.toBytes(ownershipRecord));
      PlainWrites.appendTo(cuts.verify(topic), wire, pin.connection(), 0, record);
    }
  }

  @Override
  public Tail readFrom(long timeMs) throws IOException {
    try (InputTopic topic = new InputTopic(input);
        CutTopic cuts = new CutTopic(pin);
        BrokerRequests wire = new BrokerRequests(pin.connection(), pin.topic());
        Fetches fetches =
            new Fetches(wire, new CutTopic.Incarnation(wire), System::currentTimeMillis)) {
      Uuid id = cuts.verify(topic);
      long first =
          TimeSearch.firstFrom(cuts.links.topics(), pin.topic(), 1, false, timeMs).get(0).offset();
      Tail tail =
          first < 0 ? new Tail(List.of(), 0) : readToEnd(fetches, CutTopic.cursor(0, first));
      if (!cuts.verify(topic).equals(id)) {
        throw new IOException(wire + " has been made anew");
      }
      return tail;
    }
  }

  private static Tail readToEnd(Fetches fetches, Cursor cursor) throws IOException {
    List<OwnershipRecord> ownershipRecords = new ArrayList<>();
    long decidedMs = 0;
    List<TopicRecord> records;
    do {
      records = fetches.awaitRecords(cursor);
      ownershipRecords.addAll(OwnershipEntry.readAll(records));
      for (CutEntry entry : CutEntry.readAll(records)) {
        Seal seal = entry.sealOf(0);
        decidedMs = seal == null ? decidedMs : Math.max(decidedMs, seal.timeMs());
      }
    } while (!records.isEmpty());
    return new Tail(ownershipRecords, decidedMs);
  }

  /** This is not the cut's own batch where the cap has ended it, since that needs no later seal. */
  @Override
  public long batchNeededFor(Position end) {
    return Marks.dueBatch(end);
  }

  @Override
  public boolean acceptsOtherAnswers() {
    return pin.acceptsOtherAnswers();
  }
}
