package takt.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.metadata.BrokerRegistration;
import org.junit.jupiter.api.Test;
import takt.broker.Pace.Race;

/** How brokers come to agree that one is slow. */
class SlowVerdictsTest {
  private final Pace pace = new Pace(false);

  @Test
  void aFollowerIsSlowAfterASecondAndReturnsEverLater() {
    for (int trialRounds : new int[] {20, 40, 80}) {
      rounds(3, 10);
      assertThat(pace.isSlow()).isFalse();
      rounds(1, 10);
      assertThat(roundsUntilItReturns()).isEqualTo(trialRounds);
    }
    rounds(10 * 60 * 4, 0);
    rounds(4, 10);
    assertThat(roundsUntilItReturns()).as("after ten good minutes").isEqualTo(20);
  }

  @Test
  void oneNearTheLimitStaysOut() {
    rounds(4, 6);
    rounds(1_000, 4);
    assertThat(pace.isSlow()).isTrue();
  }

  @Test
  void twoThatTakeTurnsAtBeingLateAreNotSlow() {
    rounds(4, 10);
    Random random = new Random(1);
    for (int round = 0; round < 1_000; round++) {
      random.ints(40, 0, 2).forEach(loser -> pace.addRace(loser == 0 ? Race.LOST : Race.WON));
      pace.endRound();
      assertThat(pace.isSlow() && round >= 40).as("slow in round %d", round).isFalse();
    }
  }

  @Test
  void aFewLostRacesDecideNothing() {
    for (int races = 1; races <= 8; races++) {
      pace.addRace(Race.LOST);
      pace.endRound();
      assertThat(pace.isSlow()).isEqualTo(races == 8);
    }
  }

  @Test
  void aRaceTimesTheOthersAgainstTheFirst() {
    List<String> results = new ArrayList<>();
    FollowerRace.Results noted =
        (first, later, by) -> results.add(first + " before " + later + ": " + by);
    var race = new FollowerRace();
    long[][] fetches = {
      {1, 0, 0},
      {2, 0, 0},
      {1, 5, 10},
      {1, 9, 20},
      {2, 4, 30},
      {2, 5, 40},
      {2, 9, 50},
      {3, 11, 55},
      {2, 12, 60}
    };
    for (long[] fetch : fetches) {
      race.arrive((int) fetch[0], fetch[1], 7, fetch[2], () -> List.of(1, 2), noted);
    }
    race.tellOfStragglers(7, 100, 250, follower -> true, noted);
    race.tellOfStragglers(7, 400, 250, follower -> true, noted);
    race.tellOfStragglers(8, 700, 250, follower -> true, noted);
    assertThat(results).containsExactly("1 before 2: 30", "2 before 1: 340");
  }

  @Test
  void onlyVerdictsOfSoundJudgesOnThePresentRunCount() {
    assertThat(sitters(-1, "2.7.by.0")).containsExactly(2);
    assertThat(sitters(-1, "2.6.by.0")).as("it has restarted").isEmpty();
    assertThat(sitters(0, "2.7.by.0")).as("its judge is away").isEmpty();
    assertThat(sitters(0, "2.7.by.0", "2.7.by.1")).containsExactly(2);
    assertThat(sitters(-1, "0.7.by.1", "0.7.by.2", "2.7.by.0")).containsExactly(0);
    assertThat(sitters(-1, "0.7.by.2", "2.7.by.0")).as("one of two that disagree").hasSize(1);
    assertThat(sitters(-1, "2.7.by.0", "4.7.by.1", "x.7.by.1")).containsOnly(2, 4);
  }

  private static Set<Integer> sitters(int fenced, String... verdicts) {
    Map<String, String> settings = new HashMap<>();
    for (String verdict : verdicts) {
      settings.put("takt.slow." + verdict, "true");
    }
    return Verdicts.of(new ClusterFacts(settings))
        .sitters(
            id ->
                new BrokerRegistration.Builder()
                    .setId(id)
                    .setEpoch(7)
                    .setIncarnationId(Uuid.ONE_UUID)
                    .setFenced(id == fenced)
                    .build());
  }

  private void rounds(int count, int lateOfTen) {
    for (int round = 0; round < count; round++) {
      for (int race = 0; race < 10; race++) {
        pace.addRace(race < lateOfTen ? Race.LOST : Race.CLOSE);
      }
      pace.endRound();
    }
  }

  private int roundsUntilItReturns() {
    int rounds = 0;
    for (; pace.isSlow(); rounds++) {
      rounds(1, 0);
    }
    return rounds;
  }
}
