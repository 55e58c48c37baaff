package takt.runtime.collect;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import takt.api.CollectionSpec;
import takt.runtime.codec.Words;
import takt.runtime.exec.Stage;
import takt.runtime.state.KeyList;
import takt.runtime.state.StoreCursor;

/** One operator's lists and maps on one lane. */
public final class KeyCollections {
  private final Stage stage;
  private final Journal journal;
  private final Words key = new Words();
  private final Elements[] all;

  public KeyCollections(Stage stage, List<CollectionLayout> layouts) {
    this.stage = stage;
    journal = new Journal(stage.state(), this::releaseViews);
    all = layouts.stream().map(each -> each.open(stage, journal, key)).toArray(Elements[]::new);
  }

  private List<StoreCursor> releaseViews() {
    return Arrays.stream(all).flatMap(each -> each.releaseViews().stream()).toList();
  }

  /** Starts a batch, without the elements that have expired. */
  public void begin() {
    journal.keep();
    for (Elements elements : all) {
      elements.begin(stage.frame.step());
      elements.expire();
    }
  }

  /** The next batch in which an element expires. */
  public long nextBatch() {
    return Arrays.stream(all).mapToLong(Elements::expire).min().orElseThrow();
  }

  /** Brings what these keys have into the cache. */
  public void fetch(KeyList keys) {
    for (Elements elements : all) {
      elements.maybeFetch(keys);
    }
  }

  public void open(Words current) {
    key.clear();
    key.add(current.array, current.at, current.size - current.at);
  }

  /** The {@code ListState} or {@code MapState}, or null if the operator has none such. */
  public @Nullable Object get(CollectionSpec spec) {
    for (Elements elements : all) {
      if (elements.layout.spec.equals(spec)) {
        return elements;
      }
    }
    return null;
  }

  /** Lets the current call's changes stand. */
  public void keep() {
    for (Elements elements : all) {
      elements.keep();
    }
    stage.addWork(journal.keep());
  }

  public void takeBack() {
    for (Elements elements : all) {
      elements.leave();
    }
    journal.takeBack();
  }
}
