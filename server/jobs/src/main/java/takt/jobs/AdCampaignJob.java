package takt.jobs;

import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import takt.api.Aggregator;
import takt.api.Job;
import takt.api.Options;
import takt.api.Parameter;
import takt.api.Pipeline;
import takt.api.RejectedException;
import takt.api.Windows;

/** The Yahoo streaming benchmark: counts each campaign's ad views in windows of event time. */
public final class AdCampaignJob implements Job {
  /**
   * The parameter that stands in for the benchmark's Redis table: a JSON array of {@link Ad}, in
   * the order of the ads' ids. At first {@code ad-0} to {@code ad-999} belong, ten each, to {@code
   * campaign-0} to {@code campaign-99}.
   */
  public static final String ADS = "ads";

  private static final int DAY_MS = 86_400_000;
  private static final Comparator<Ad> BY_ID = Comparator.comparing(Ad::adId);

  /** The fields of the benchmark's events that the job needs. */
  public record Event(String adId, String eventType, long eventTime) {}

  public record Ad(String adId, String campaignId) {}

  public record Views(String campaignId, long windowStartMs, long views) {}

  record View(String campaignId, long timeMs) {}

  @Override
  public void define(Pipeline pipeline, Options options) {
    Duration size = Duration.ofMillis(options.integer("window-ms", 10_000, 1, DAY_MS));
    Duration lag = Duration.ofMillis(options.integer("lag-ms", 1000, 0, DAY_MS));
    Parameter<Ad[]> ads = pipeline.parameter(ADS, Ad[].class, firstAds(), AdCampaignJob::check);
    pipeline
        .source(Event.class)
        .watermarks(Event::eventTime, lag)
        .filter(event -> event.eventType().equals("view"))
        .map(View.class, (event, context) -> join(event, context.get(ads)))
        .keyBy(String.class, View::campaignId)
        .window("campaigns", Windows.tumbling(size), View::timeMs)
        .aggregate(
            Aggregator.count(),
            Views.class,
            (campaign, window, count) -> new Views(campaign, window.startMs(), count))
        .output("views");
  }

  private static View join(Event event, Ad[] ads) {
    int index = Arrays.binarySearch(ads, new Ad(event.adId(), ""), BY_ID);
    if (index < 0) {
      throw new RejectedException("ad '" + event.adId() + "' is not in the parameter " + ADS);
    }
    return new View(ads[index].campaignId(), event.eventTime());
  }

  private static Ad[] firstAds() {
    return IntStream.range(0, 1000)
        .mapToObj(ad -> new Ad("ad-" + ad, "campaign-" + ad / 10))
        .sorted(BY_ID)
        .toArray(Ad[]::new);
  }

  private static void check(Ad[] ads) {
    for (int i = 0; i < ads.length; i++) {
      if (ads[i] == null || ads[i].adId() == null || ads[i].campaignId() == null) {
        throw new IllegalArgumentException("entry " + i + " needs an ad_id and a campaign_id");
      }
      if (i > 0 && BY_ID.compare(ads[i - 1], ads[i]) >= 0) {
        throw new IllegalArgumentException(
            "ad '" + ads[i].adId() + "' is out of order; sort by ad_id, and give each ad once");
      }
    }
  }
}
