package takt.kafka.practice;

import java.net.InetSocketAddress;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ListGroupsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;
import takt.kafka.source.retention.DeletedJobs;

/**
 * Answers the requests that Takt's source and sink need. Consumer groups are refused, but for the
 * traces of earlier jobs, which are empty. Thread-safe.
 */
final class PracticeAnswers {
  private static final List<ApiKeys> OFFERED =
      List.of(
          ApiKeys.API_VERSIONS,
          ApiKeys.METADATA,
          ApiKeys.CREATE_TOPICS,
          ApiKeys.DESCRIBE_CONFIGS,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.PRODUCE,
          ApiKeys.FETCH,
          ApiKeys.LIST_OFFSETS,
          ApiKeys.DESCRIBE_PRODUCERS,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.OFFSET_FETCH,
          ApiKeys.LIST_GROUPS);

  private final PracticeTopics topics;
  private final Node self;
  private long producers;

  PracticeAnswers(InetSocketAddress address) {
    topics = new PracticeTopics(address);
    self = new Node(0, address.getHostString(), address.getPort());
  }

  /** Does nothing if there is no such partition. */
  synchronized void append(String topic, int partition, MemoryRecords batch) {
    PracticeLog log = topics.log(topic, Uuid.ZERO_UUID, partition);
    if (log != null) {
      log.append(batch);
    }
  }

  synchronized long endOffset(String topic, int partition) {
    PracticeLog log = topics.log(topic, Uuid.ZERO_UUID, partition);
    return log == null ? 0 : log.end();
  }

  /** Whether a fetch would find nothing to tell. */
  synchronized boolean isAtEnd(FetchRequestData request) {
    for (var topic : request.topics()) {
      for (var part : topic.partitions()) {
        PracticeLog log = topics.log(topic.topic(), topic.topicId(), part.partition());
        if (log == null || log.end() != part.fetchOffset()) {
          return false;
        }
      }
    }
    return true;
  }

  synchronized AbstractResponse answer(AbstractRequest request) {
    return switch (request.apiKey()) {
      case API_VERSIONS -> versions();
      case METADATA -> topics.describe((MetadataRequest) request);
      case CREATE_TOPICS -> topics.create((CreateTopicsRequestData) request.data());
      case DESCRIBE_CONFIGS -> topics.settings((DescribeConfigsRequestData) request.data());
      case INIT_PRODUCER_ID ->
          new InitProducerIdResponse(new InitProducerIdResponseData().setProducerId(++producers));
      case PRODUCE -> produce((ProduceRequestData) request.data());
      case FETCH -> fetch((FetchRequestData) request.data());
      case LIST_OFFSETS -> offsets((ListOffsetsRequestData) request.data());
      case DESCRIBE_PRODUCERS -> producers((DescribeProducersRequestData) request.data());
      case LIST_GROUPS -> new ListGroupsResponse(new ListGroupsResponseData());
      case FIND_COORDINATOR -> coordinator((FindCoordinatorRequest) request);
      case OFFSET_FETCH -> noOffsets((OffsetFetchRequest) request);
      default -> request.getErrorResponse(Errors.GROUP_AUTHORIZATION_FAILED.exception());
    };
  }

  private AbstractResponse coordinator(FindCoordinatorRequest request) {
    List<String> groups = request.data().coordinatorKeys();
    return groups.size() == 1 && DeletedJobs.isTrace(groups.get(0))
        ? FindCoordinatorResponse.prepareResponse(Errors.NONE, groups.get(0), self)
        : request.getErrorResponse(Errors.GROUP_AUTHORIZATION_FAILED.exception());
  }

  private static OffsetFetchResponse noOffsets(OffsetFetchRequest request) {
    var answer = new OffsetFetchResponseData();
    request
        .groupIds()
        .forEach(group -> answer.groups().add(new OffsetFetchResponseGroup().setGroupId(group)));
    return new OffsetFetchResponse(answer, request.version());
  }

  private static ApiVersionsResponse versions() {
    var answer = new ApiVersionsResponseData();
    OFFERED.forEach(key -> answer.apiKeys().add(ApiVersionsResponse.toApiVersion(key)));
    return new ApiVersionsResponse(answer);
  }

  private ProduceResponse produce(ProduceRequestData request) {
    var answer = new ProduceResponseData();
    for (var topic : request.topicData()) {
      var ofTopic = new TopicProduceResponse().setName(topic.name()).setTopicId(topic.topicId());
      answer.responses().add(ofTopic);
      for (var part : topic.partitionData()) {
        PracticeLog log = topics.log(topic.name(), topic.topicId(), part.index());
        long offset = log == null ? -1 : log.append((MemoryRecords) part.records());
        short error =
            log != null && offset < 0 ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code() : errorOf(log);
        ofTopic
            .partitionResponses()
            .add(
                new PartitionProduceResponse()
                    .setIndex(part.index())
                    .setErrorCode(error)
                    .setBaseOffset(offset)
                    .setLogStartOffset(log == null ? 0 : log.start()));
      }
    }
    return new ProduceResponse(answer);
  }

  private FetchResponse fetch(FetchRequestData request) {
    var answer = new FetchResponseData();
    for (var topic : request.topics()) {
      var ofTopic =
          new FetchableTopicResponse().setTopic(topic.topic()).setTopicId(topic.topicId());
      answer.responses().add(ofTopic);
      for (var part : topic.partitions()) {
        PracticeLog log = topics.log(topic.topic(), topic.topicId(), part.partition());
        var found =
            new FetchResponseData.PartitionData()
                .setPartitionIndex(part.partition())
                .setErrorCode(errorOf(log))
                .setRecords(MemoryRecords.EMPTY);
        ofTopic.partitions().add(found);
        if (log == null) {
          continue;
        }
        found
            .setHighWatermark(log.end())
            .setLastStableOffset(log.end())
            .setLogStartOffset(log.start());
        if (part.fetchOffset() < log.start() || part.fetchOffset() > log.end()) {
          found.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
        } else {
          found.setRecords(log.read(part.fetchOffset(), part.partitionMaxBytes()));
        }
      }
    }
    return FetchResponse.of(answer);
  }

  /** A search by time finds nothing. */
  private ListOffsetsResponse offsets(ListOffsetsRequestData request) {
    var answer = new ListOffsetsResponseData();
    for (var topic : request.topics()) {
      var ofTopic = new ListOffsetsTopicResponse().setName(topic.name());
      answer.topics().add(ofTopic);
      for (var part : topic.partitions()) {
        PracticeLog log = topics.log(topic.name(), Uuid.ZERO_UUID, part.partitionIndex());
        var found =
            new ListOffsetsPartitionResponse()
                .setPartitionIndex(part.partitionIndex())
                .setErrorCode(errorOf(log));
        ofTopic.partitions().add(found);
        if (log != null && part.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
          found.setOffset(log.end());
        } else if (log != null && part.timestamp() == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
          found.setOffset(log.start());
        }
      }
    }
    return new ListOffsetsResponse(answer);
  }

  private DescribeProducersResponse producers(DescribeProducersRequestData request) {
    var answer = new DescribeProducersResponseData();
    for (var topic : request.topics()) {
      var ofTopic = new DescribeProducersResponseData.TopicResponse().setName(topic.name());
      answer.topics().add(ofTopic);
      for (int partition : topic.partitionIndexes()) {
        PracticeLog log = topics.log(topic.name(), Uuid.ZERO_UUID, partition);
        var found =
            new DescribeProducersResponseData.PartitionResponse()
                .setPartitionIndex(partition)
                .setErrorCode(errorOf(log));
        ofTopic.partitions().add(found);
        RecordBatch last = log == null ? null : log.lastWrite();
        if (last != null) {
          found
              .activeProducers()
              .add(
                  new DescribeProducersResponseData.ProducerState()
                      .setProducerId(last.producerId())
                      .setLastSequence(last.lastSequence()));
        }
      }
    }
    return new DescribeProducersResponse(answer);
  }

  private static short errorOf(@Nullable PracticeLog log) {
    return (log == null ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.NONE).code();
  }
}
