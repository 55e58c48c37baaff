package takt.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import takt.api.CollectionSpec;
import takt.api.ListSpec;
import takt.api.MapSpec;
import takt.api.State;
import takt.api.StateSpec;
import takt.runtime.UpgradeTest.Grown;
import takt.runtime.UpgradeTest.Level;
import takt.runtime.UpgradeTest.MoreLevels;
import takt.runtime.UpgradeTest.Old;

class CollectionPagesTest {
  @Test
  void aChangeToAVeryLongListOrALargeMapAddsLittleToACheckpoint() {
    var list = ListSpec.of("list", Long.class);
    var map = MapSpec.of("map", Long.class, Long.class);
    Lines.Run run =
        start(
            (count, state) -> {
              LongStream.range(0, count).forEach(state.list(list)::add);
              LongStream.rangeClosed(0, count / 100).forEach(i -> state.map(map).put(i, i));
              return state.list(list).removeFirst() + " " + state.list(list).get(500_000);
            },
            list,
            map);
    assertThat(shown(run, 1_000_000)).isEqualTo("0 500001");
    assertThat(run.local.stateBytes()).isLessThan(25_000_000);
    long before = checkpointBytes(run);

    assertThat(shown(run, 1)).isEqualTo("1 500002");
    assertThat(checkpointBytes(run) - before).isLessThan(3000);
  }

  @Test
  void anUpgradeConvertsTheElementsInHeadsAndPages() {
    var oldList = ListSpec.of("list", Old.class);
    var oldMap = MapSpec.of("map", Long.class, Level.class);
    Lines.Run old =
        start(
            (count, state) -> {
              LongStream.range(0, count)
                  .forEach(i -> state.list(oldList).add(new Old((int) i, Level.LOW)));
              state.map(oldMap).put(7L, Level.LOW);
              return state.list(oldList).removeFirst();
            },
            oldList,
            oldMap);
    old.batch("100");

    var list = ListSpec.of("list", Grown.class);
    var map = MapSpec.of("map", Long.class, MoreLevels.class);
    Lines.Run next =
        start(
            (index, state) -> {
              state.list(list).add(new Grown("new", MoreLevels.NONE, 1, 1));
              return state.list(list).get(index) + " " + state.map(map).get(7L);
            },
            list,
            map);
    next.program.checkUpgrade(old.program.shape());
    next.local.restore(old.local.checkpoint());

    assertThat(shown(next, 0)).isEqualTo("Grown[note=null, level=LOW, extra=0, count=1] LOW");
    assertThat(shown(next, 98)).isEqualTo("Grown[note=null, level=LOW, extra=0, count=99] LOW");
    assertThat(shown(next, 99)).isEqualTo("Grown[note=new, level=NONE, extra=1, count=1] LOW");
  }

  private static Lines.Run start(
      BiFunction<Integer, State<Long>, Object> step, CollectionSpec... collections) {
    return new Lines.Run(
        Lines.job(
            lines ->
                lines
                    .keyBy(line -> 0)
                    .with(collections)
                    .map(
                        StateSpec.of("none", Long.class),
                        String.class,
                        (line, state, context) ->
                            step.apply(Integer.valueOf(line.text()), state).toString())),
        1);
  }

  private static String shown(Lines.Run run, int number) {
    return String.valueOf(run.read(run.batch("" + number), "out").get(0).get(0));
  }

  private static long checkpointBytes(Lines.Run run) {
    return run.local.checkpoint().chunks().stream().mapToLong(each -> each.bytes().length).sum();
  }
}
