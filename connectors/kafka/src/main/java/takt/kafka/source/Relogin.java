package takt.kafka.source;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.TopicDescription;
import org.jspecify.annotations.Nullable;
import takt.api.connector.InputLostException;
import takt.api.connector.SourceContext;
import takt.api.migrations.Rule;
import takt.connectors.Pins;
import takt.kafka.KafkaAddress;
import takt.kafka.KafkaConnection;
import takt.kafka.Topics;
import takt.kafka.migrations.Version1Source;
import takt.kafka.source.cuts.CutLogStarts;
import takt.kafka.source.cuts.CutTopic;
import takt.kafka.source.cuts.CutTopicPins;
import takt.kafka.source.cuts.CutTopicSetup;
import takt.kafka.source.cuts.LostCuts;
import takt.kafka.source.cuts.TopicRange;
import takt.kafka.source.fetch.OffsetGaps;
import takt.kafka.source.restore.OwnershipLog;
import takt.kafka.source.schemas.Decoders;
import takt.kafka.source.schemas.DecodingSettings;
import takt.kafka.source.schemas.RegistryMoves;

/** Gives a pinned topic the brokers and client settings of a new address, once they work. */
final class Relogin {
  private Relogin() {}

  static String of(String pinned, KafkaAddress address, SourceContext job) throws IOException {
    PinnedTopic old = PinnedTopic.read(pinned);
    return RegistryMoves.followed(withLogins(pinned, old, address, job), old.registryAddress());
  }

  private static String withLogins(
      String pinned, PinnedTopic old, KafkaAddress address, SourceContext job) throws IOException {
    KafkaConnection connection = address.connection();
    if (!address.topic().equals(old.topic())) {
      throw new IllegalArgumentException("the job reads topic '" + old.topic() + "'; name that");
    }
    DecodingSettings.of(connection).requireSameAs(DecodingSettings.of(old.connection()));
    address.requireKept("format", old.format());
    address.requireKept("decoder", old.decoder());
    address.requireKept("cap_bytes", old.capBytes());
    requireSameEnd(address, old.range());
    // With start=group, the option named the group to begin at, which is not stored.
    if (!address.option("start").orElse("").equals("group")) {
      address.requireKept("group", old.group());
    }
    if (old.cuts() == null && old.range() == null) {
      address.requireKept("cuts", "none");
    } else if (old.cuts() != null && address.option("cuts").filter("none"::equals).isPresent()) {
      throw new IllegalArgumentException("the job stores its cuts for life; leave cuts=none out");
    }
    String next = Pins.with(pinned, "", "connection", connection);
    next = Pins.with(next, "", "keep_ms", KafkaSourceProvider.keepMs(address, old.keepMs()));
    next = Pins.with(next, "", "backlog", KafkaSourceProvider.backlog(address, old.backlog()));
    next = Pins.with(next, "", "grace_ms", KafkaSourceProvider.graceMs(address, old.graceMs()));
    boolean takesKeyless = address.accepted().contains(TopicIngest.KEYLESS);
    if (takesKeyless != old.takesKeyless()) {
      next = Pins.with(next, "", "takes_keyless", takesKeyless);
    }
    Version1Source.refuseGaps(old, address);
    if (OffsetGaps.areAcceptedBy(address) && Version1Source.hasRisks(old)) {
      next = Pins.with(next, "", "gaps", true);
    }
    try (InputTopic topic = new InputTopic(PinnedTopic.read(next))) {
      var unused = topic.risks(job.rereadMs()); // The login must be able to check them.
      Set<String> accepted = new TreeSet<>(address.accepted());
      accepted.addAll(Objects.requireNonNullElse(old.accepted(), List.of()));
      if (Version1Source.hasRisks(old) || !accepted.isEmpty()) {
        next = Pins.with(next, "", "accepted", accepted);
      }
    } catch (InputLostException e) {
      throw new IllegalArgumentException("those brokers do not have the job's own topic", e);
    }
    new Decoders(connection, old.format(), old.decoder(), job, null).check(old.topic());
    CutTopic.Pin cuts = old.cuts();
    if (cuts == null) {
      return next;
    }
    KafkaConnection toCuts =
        !address.option("cuts").orElse("none").equals("none")
            ? CutTopicSetup.otherBrokers(address)
            : cuts.connection().equals(old.connection()) ? connection : cuts.connection();
    boolean acceptsLoss = address.accepted().contains(LostCuts.RISK);
    if (acceptsLoss) {
      next = Pins.with(next, "", "cuts", cuts.acceptingLoss());
    }
    try (Topics topics = new Topics(toCuts)) {
      int home = old.isRangeWithoutCuts() ? cuts.home() : topics.clusterId().hashCode();
      if (home != cuts.home()) {
        boolean isMoved = !toCuts.bootstrap().equals(cuts.connection().bootstrap());
        if (!isMoved && !acceptsLoss && (old.accepted() != null || cuts.topicId() != null)) {
          throw new IllegalArgumentException(cuts.notHome());
        }
        next = Pins.with(next, "/cuts", "home", home);
      }
      if (old.range() == null) {
        String id = topicOfCuts(topics, cuts, PinnedTopic.read(next), acceptsLoss);
        // Under older semantics, some nodes may not read the id.
        if (cuts.topicId() != null || Rule.CUTS_ARE_PINNED_BY_ID.holdsIn(job.semantics())) {
          next = CutTopicPins.withId(next, id);
        }
      } else if (!old.isRangeWithoutCuts() && topics.describe(cuts.topic()).isEmpty()) {
        throw new IllegalArgumentException(topics.missing(cuts.topic()));
      }
    }
    boolean acceptsOtherAnswers = address.accepted().contains(OwnershipLog.RISK);
    if (acceptsOtherAnswers != cuts.acceptsOtherAnswers()) {
      next = Pins.with(next, "/cuts", "accepts_other_answers", acceptsOtherAnswers);
    }
    return Pins.with(next, "/cuts", "connection", toCuts);
  }

  /** The id of the topic with which the job goes on. That is another only if it accepts a loss. */
  private static String topicOfCuts(
      Topics topics, CutTopic.Pin cuts, PinnedTopic source, boolean acceptsLoss)
      throws IOException {
    TopicDescription found = topics.describe(cuts.topic()).orElse(null);
    if (found != null && cuts.allows(found.topicId()) && CutLogStarts.haveBegun(topics, found)) {
      return found.topicId().toString();
    }
    if (!acceptsLoss) {
      throw new IllegalArgumentException(
          "the job's cuts are lost: the brokers at %s have %s topic '%s'. To go on without them, add accept=%s to the address"
              .formatted(
                  topics.connection(),
                  found == null ? "no" : "another",
                  cuts.topic(),
                  LostCuts.RISK));
    }
    try (InputTopic input = new InputTopic(source)) {
      return CutLogStarts.afterLoss(topics, cuts, input).topicId().toString();
    }
  }

  private static void requireSameEnd(KafkaAddress address, @Nullable TopicRange range) {
    if (range == null) {
      address.requireKept("end", null);
    } else if (address
        .option("end")
        .filter(end -> Beginning.parseEnd(end, Beginning.Place.EARLIEST) != range.endMs())
        .isPresent()) {
      address.requireKept(
          "end", range.endMs() == Long.MAX_VALUE ? "latest" : Instant.ofEpochMilli(range.endMs()));
    }
  }
}
