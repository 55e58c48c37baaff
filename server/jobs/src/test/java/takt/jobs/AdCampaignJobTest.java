package takt.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import takt.jobs.AdCampaignJob.Event;
import takt.jobs.AdCampaignJob.Views;
import takt.testkit.JobDriver;

class AdCampaignJobTest {
  private static final long START_MS = 1_700_000_000_000L;
  private static final List<String> TYPES = List.of("view", "click", "purchase");

  record Late(long timeMs) {}

  private final JobDriver<Event> job = JobDriver.start(new AdCampaignJob(), Event.class);

  @Test
  void theCountsAreThoseOfAPlainMapWhateverOneClockSays() {
    SplittableRandom random = new SplittableRandom(8);
    Map<Views, Long> expected = new HashMap<>();
    int late = 0;
    for (int batch = 0; batch < 350; batch++) {
      for (int i = 0; i < 40; i++) {
        int ad = random.nextInt(1000);
        String type = TYPES.get(random.nextInt(3));
        long timeMs = START_MS + 100L * batch - random.nextInt(900);
        boolean stale = batch > 160 && i == 7;
        timeMs += stale ? -15_000 : i == 23 && batch % 9 == 0 ? 1_000_000_000L : 0;
        // The fourth partition falls silent after five seconds.
        job.sendTo(i % (batch < 50 ? 4 : 3), new Event("ad-" + ad, type, timeMs));
        if (type.equals("view") && stale) {
          late++;
        } else if (type.equals("view")) {
          expected.merge(
              new Views("campaign-" + ad / 10, timeMs / 10_000 * 10_000, 0), 1L, Long::sum);
        }
      }
      job.runBatch();
    }
    List<Views> views = job.take("views", Views.class);
    assertThat(views).anyMatch(row -> row.windowStartMs() == START_MS + 20_000);
    views.addAll(job.endInput().take("views", Views.class));
    assertThat(views)
        .containsExactlyInAnyOrderElementsOf(
            expected.entrySet().stream()
                .map(
                    e ->
                        new Views(
                            e.getKey().campaignId(), e.getKey().windowStartMs(), e.getValue()))
                .toList());
    assertThat(job.take("campaigns-late", Late.class)).hasSize(late);
  }

  @Test
  void theTableOfAdsCanBeReplaced() {
    job.setParameter(AdCampaignJob.ADS, "[{\"ad_id\": \"a\", \"campaign_id\": \"c\"}]");
    job.send(new Event("a", "view", 5), new Event("ad-1", "view", 5)).endInput();
    assertThat(job.take("views", Views.class)).containsExactly(new Views("c", 0, 1));
    assertThat(job.takeRejects().get(0).reason()).contains("'ad-1' is not in");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                job.setParameter(
                    AdCampaignJob.ADS,
                    "[{\"ad_id\": \"b\", \"campaign_id\": \"c\"}, {\"ad_id\": \"a\", \"campaign_id\": \"c\"}]"))
        .withMessageContaining("sort by ad_id");
  }
}
