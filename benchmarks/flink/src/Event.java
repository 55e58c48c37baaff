import java.io.IOException;
import org.apache.flink.api.common.serialization.SerializerConfig;
import org.apache.flink.api.common.typeutils.SimpleTypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.base.TypeSerializerSingleton;
import org.apache.flink.api.java.typeutils.GenericTypeInfo;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/** A transaction on its way through the job. A shuffle carries only what later stages need. */
public final class Event {
  long txnId;
  long merchant;
  int batch;
  boolean hasCardSignals;

  // Until the card's stage.
  long timeMs;
  long card;
  long cents;
  short mcc;
  short country;
  byte channel;

  // From there on.
  short cardRisk;
  int weighted;

  /** Gives Flink the serializer below, in place of its slower generic ones. */
  public static final class Type extends GenericTypeInfo<Event> {
    public Type() {
      super(Event.class);
    }

    @Override
    public TypeSerializer<Event> createSerializer(SerializerConfig config) {
      return new Serializer();
    }
  }

  /** Flink asks for this at each checkpoint. */
  public static final class Snapshot extends SimpleTypeSerializerSnapshot<Event> {
    public Snapshot() {
      super(Serializer::new);
    }
  }

  private static final class Serializer extends TypeSerializerSingleton<Event> {
    @Override
    public void serialize(Event event, DataOutputView out) throws IOException {
      out.writeLong(event.txnId);
      out.writeLong(event.merchant);
      out.writeInt(event.batch);
      out.writeBoolean(event.hasCardSignals);
      if (event.hasCardSignals) {
        out.writeShort(event.cardRisk);
        out.writeInt(event.weighted);
      } else {
        out.writeLong(event.timeMs);
        out.writeLong(event.card);
        out.writeLong(event.cents);
        out.writeShort(event.mcc);
        out.writeShort(event.country);
        out.writeByte(event.channel);
      }
    }

    @Override
    public Event deserialize(Event event, DataInputView in) throws IOException {
      event.txnId = in.readLong();
      event.merchant = in.readLong();
      event.batch = in.readInt();
      event.hasCardSignals = in.readBoolean();
      if (event.hasCardSignals) {
        event.cardRisk = in.readShort();
        event.weighted = in.readInt();
      } else {
        event.timeMs = in.readLong();
        event.card = in.readLong();
        event.cents = in.readLong();
        event.mcc = in.readShort();
        event.country = in.readShort();
        event.channel = in.readByte();
      }
      return event;
    }

    @Override
    public Event deserialize(DataInputView in) throws IOException {
      return deserialize(new Event(), in);
    }

    @Override
    public Event createInstance() {
      return new Event();
    }

    @Override
    public Event copy(Event from) {
      throw new UnsupportedOperationException("Flink copies only if it may not reuse objects");
    }

    @Override
    public Event copy(Event from, Event reuse) {
      return copy(from);
    }

    @Override
    public void copy(DataInputView in, DataOutputView out) throws IOException {
      serialize(deserialize(in), out);
    }

    @Override
    public boolean isImmutableType() {
      return false;
    }

    @Override
    public int getLength() {
      return -1;
    }

    @Override
    public TypeSerializerSnapshot<Event> snapshotConfiguration() {
      return new Snapshot();
    }
  }
}
