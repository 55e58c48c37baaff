package takt.runtime.collect;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import takt.api.CollectionSpec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;

/** One operator's lists and maps on one lane. */
public final class KeyCollections {
  private final Stage stage;
  private final Journal journal = new Journal();
  private final Words key = new Words();
  private final Map<String, Elements> byName = new LinkedHashMap<>();

  public KeyCollections(Stage stage, List<CollectionLayout> layouts) {
    this.stage = stage;
    for (CollectionLayout layout : layouts) {
      byName.put(
          layout.spec().name(),
          layout.mapKey() == null
              ? new StoredList(stage, layout, journal, key)
              : new StoredMap(stage, layout, journal, key));
    }
  }

  /** Starts a batch, without the elements that have expired. */
  public void begin() {
    journal.keep();
    for (Elements elements : byName.values()) {
      elements.begin(stage.frame.step());
      elements.expire();
    }
  }

  /** The next batch in which an element expires. */
  public long nextBatch() {
    return byName.values().stream().mapToLong(Elements::expire).min().orElseThrow();
  }

  public void open(Words current) {
    key.clear();
    key.add(current.array, current.at, current.size - current.at);
  }

  /** The {@code ListState} or {@code MapState}, or null if the operator has none such. */
  public @Nullable Object get(CollectionSpec spec) {
    Elements found = byName.get(spec.name());
    return found != null && found.layout.spec().equals(spec) ? found : null;
  }

  /** Lets the current call's changes stand. */
  public void keep() {
    stage.addWork(journal.keep());
  }

  public void takeBack() {
    journal.takeBack();
  }
}
