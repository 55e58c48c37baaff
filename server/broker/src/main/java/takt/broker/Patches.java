package takt.broker;

import static takt.broker.Bytecode.afterReads;
import static takt.broker.Bytecode.alwaysReturn;
import static takt.broker.Bytecode.beforeReturns;
import static takt.broker.Bytecode.call;
import static takt.broker.Bytecode.callFirst;
import static takt.broker.Bytecode.callWithSelf;
import static takt.broker.Bytecode.code;
import static takt.broker.Bytecode.define;
import static takt.broker.Bytecode.isCall;
import static takt.broker.Bytecode.method;
import static takt.broker.Bytecode.methodWith;
import static takt.broker.Bytecode.redirect;
import static takt.broker.Bytecode.step;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Changes some of Kafka's classes as they are loaded, where it has no setting. A version of Kafka
 * that they do not fit is refused, so an upgrade must look at them.
 */
final class Patches {
  private static boolean applied;

  private Patches() {}

  /** Must come before the first use of Kafka's server in this process. */
  static synchronized void apply() {
    if (!applied) {
      bearStalls();
      define("kafka.network.", "Processor", "ConnectionQuotas", Patches::watchConnections);
      define("kafka.network.", "Acceptor", "ConnectionQuotas", Patches::watchArrivals);
      define(
          "org.apache.kafka.storage.internals.log.",
          "AbstractIndex",
          "OffsetPosition",
          index -> {
            syncOnlyIfFull(index);
            redirect(index, "/RandomAccessFile", "setLength", Guards.class);
          });
      define(
          "org.apache.kafka.metadata.",
          "KRaftMetadataCache",
          "LeaderConstants",
          Patches::tellLeaderlessFromDeleted);
      define(
          "org.apache.kafka.storage.internals.log.",
          "LogValidator",
          "OffsetPosition",
          Patches::stampByAgreement);
      define("org.apache.kafka.raft.", "RaftUtil", "Isolation", Patches::tellTheStampTime);
      define(
          "org.apache.kafka.storage.internals.log.",
          "UnifiedLog",
          "OffsetPosition",
          log -> {
            guard(log);
            FlowPatches.ofLog(log);
          });
      define(
          "org.apache.kafka.storage.internals.log.",
          "Cleaner",
          "OffsetPosition",
          Patches::guardCleaning);
      define(
          "org.apache.kafka.storage.internals.log.",
          "LogCleanerManager",
          "OffsetPosition",
          chooser -> {
            skipWithoutRoom(chooser);
            FlowPatches.ofCleaners(chooser);
          });
      define(
          "org.apache.kafka.storage.internals.log.",
          "LogSegment",
          "OffsetPosition",
          Patches::rememberAborts);
      define(
          "org.apache.kafka.storage.internals.log.",
          "CleanedTransactionMetadata",
          "OffsetPosition",
          kept -> redirect(kept, "/TransactionIndex", "append", AbortedTransactions.class));
      define("kafka.server.", "RemoteLeaderEndPoint", "Server", Patches::cutBeforeFetching);
      define(
          "kafka.server.",
          "ReplicaFetcherThread",
          "Server",
          fetcher -> {
            noteFollowing(fetcher);
            pauseWithoutQuorum(fetcher);
          });
      define(
          "org.apache.kafka.server.", "LogAppendResult", "ProcessRole", Patches::explainRefusals);
      define(
          "kafka.server.",
          "KafkaApis",
          "Server",
          requests -> {
            noteProducers(requests);
            applyTopicQuotas(requests);
            checkGreetings(requests, "isForBroker");
            FlowPatches.ofRequests(requests);
          });
      define(
          "kafka.server.",
          "ControllerApis",
          "Server",
          requests -> checkGreetings(requests, "isForController"));
      define("kafka.server.", "BrokerBlockingSender", "Server", Patches::greetByName);
      define("kafka.server.", "NetworkUtils", "Server", Patches::greetByName);
      define(
          "kafka.coordinator.transaction.",
          "TransactionMarkerChannelManager$",
          "TransactionCoordinator$",
          Patches::greetByName);
      define(
          "kafka.cluster.",
          "Partition",
          "DelayedOperations",
          partition -> {
            awaitStampedAppend(partition);
            FlowPatches.ofPartition(partition);
          });
      define("kafka.raft.", "KafkaRaftManager", "KafkaRaftManager$", Patches::awaitVoters);
      define(
          "org.apache.kafka.server.",
          "NodeToControllerRequestThread",
          "ProcessRole",
          Patches::followTheLeader);
      define(
          "org.apache.kafka.server.",
          "NodeToControllerChannelManagerImpl",
          "ProcessRole",
          Patches::awaitController);
      define(
          "org.apache.kafka.coordinator.group.classic.",
          "ClassicGroupMember",
          "ClassicGroupState",
          Patches::showSubscriptions);
      define(
          "org.apache.kafka.controller.",
          "ReplicationControlManager",
          "ControllerResult",
          control -> {
            keepReplicas(control);
            FlowPatches.ofElections(control);
          });
      define("kafka.server.", "ConfigAdminManager", "Server", Patches::keepInput);
      FlowPatches.apply();
      applied = true;
    }
  }

  /** Comes first, since other changed classes extend one of these. */
  private static void bearStalls() {
    String quorum = "org.apache.kafka.raft.";
    define(
        "org.apache.kafka.server.util.",
        "InterBrokerSendThread",
        "Scheduler",
        stretch("requestTimeoutMs"));
    define(quorum, "RequestManager$ConnectionState", "Isolation", stretch("requestTimeoutMs"));
    define(quorum, "LeaderState", "Isolation", stretch("checkQuorumTimeoutMs"));
    define(
        quorum,
        "FollowerState",
        "Isolation",
        stretch("fetchTimeoutMs")
            .andThen(follower -> redirect(follower, "/Time", "timer", Stalls.class)));
    define(quorum, "QuorumState", "Isolation", stretch("electionTimeoutMs"));
  }

  private static Consumer<ClassNode> stretch(String timeout) {
    return owner -> afterReads(owner, timeout, call(Stalls.class, "stretch"));
  }

  /** Kafka's default count is fixed at the start, and no policy is asked about a reassignment. */
  private static void keepReplicas(ClassNode control) {
    MethodNode create = method(control, "createTopic");
    String brokers = "Lorg/apache/kafka/controller/ClusterControlManager;";
    create.instructions.insert(
        step(
            create,
            s -> s instanceof FieldInsnNode read && read.name.equals("defaultReplicationFactor")),
        code(
            new VarInsnNode(Opcodes.ALOAD, 0),
            new FieldInsnNode(Opcodes.GETFIELD, control.name, "clusterControl", brokers),
            call(Replicas.class, "ofNewTopic")));
    int now = 2;
    int target = 3;
    method(control, "changePartitionReassignment")
        .instructions
        .insert(
            code(
                new VarInsnNode(Opcodes.ALOAD, now),
                new VarInsnNode(Opcodes.ALOAD, target),
                call(Replicas.class, "checkMove")));
  }

  private static void keepInput(ClassNode changes) {
    String takes = "preprocess(Lorg/apache/kafka/common/message/";
    var self = new VarInsnNode(Opcodes.ALOAD, 0);
    var request = new VarInsnNode(Opcodes.ALOAD, 1);
    var broker =
        new FieldInsnNode(Opcodes.GETFIELD, changes.name, "conf", "Lkafka/server/KafkaConfig;");
    var present =
        new FieldInsnNode(
            Opcodes.GETFIELD,
            changes.name,
            "configRepository",
            "Lorg/apache/kafka/metadata/ConfigRepository;");
    beforeReturns(
        method(changes, takes + "IncrementalAlterConfigs"),
        request,
        self,
        broker,
        self,
        present,
        call(HeldInput.class, "checkChanges"));
    beforeReturns(
        method(changes, takes + "AlterConfigs"),
        request,
        self,
        broker,
        self,
        present,
        call(HeldInput.class, "checkReplacements"));
  }

  private static void showSubscriptions(ClassNode member) {
    String protocols =
        "Lorg/apache/kafka/common/message/JoinGroupRequestData$JoinGroupRequestProtocolCollection;";
    beforeReturns(
        method(member, "describeNoMetadata"),
        new VarInsnNode(Opcodes.ALOAD, 0),
        new FieldInsnNode(Opcodes.GETFIELD, member.name, "supportedProtocols", protocols),
        call(GroupMembers.class, "withSubscription"));
  }

  /**
   * Kafka 4.4.0 gives the same empty answer for a partition without a leader as for one that is
   * deleted. A transaction's coordinator then leaves out that partition's marker, so its records
   * hide all later ones, or share the fate of the next transaction. For "no node" it waits.
   */
  private static void tellLeaderlessFromDeleted(ClassNode cache) {
    String optional = "java/util/Optional";
    String node = "org/apache/kafka/common/Node";
    String object = "Ljava/lang/Object;";
    beforeReturns(
        method(cache, "lambda$getPartitionLeaderEndpoint$1"),
        new MethodInsnNode(Opcodes.INVOKESTATIC, node, "noNode", "()L" + node + ";"),
        new MethodInsnNode(Opcodes.INVOKEVIRTUAL, optional, "orElse", "(" + object + ")" + object),
        new MethodInsnNode(
            Opcodes.INVOKESTATIC, optional, "of", "(" + object + ")L" + optional + ";"));
  }

  /** Kafka drops the message of a storage error, which tells a producer that it lacks room. */
  private static void explainRefusals(ClassNode result) {
    alwaysReturn(method(result, "lambda$errorMessage$0"), Opcodes.ICONST_1);
  }

  /**
   * A follower then asks where its log parts from the leader's, as before Kafka 2.7. Otherwise its
   * first fetch would count toward an acknowledgement before it could note that they match.
   */
  private static void cutBeforeFetching(ClassNode leader) {
    alwaysReturn(method(leader, "isTruncationOnFetchSupported"), Opcodes.ICONST_0);
  }

  private static void watchConnections(ClassNode processor) {
    redirect(processor, "/Selector", "poll", ConnectionGate.class);
  }

  private static void watchArrivals(ClassNode acceptor) {
    beforeReturns(
        method(acceptor, "configureAcceptedSocketChannel"),
        new VarInsnNode(Opcodes.ALOAD, 1),
        call(ConnectionGate.class, "accepted"));
  }

  private static void awaitVoters(ClassNode quorum) {
    lengthenGreeting(quorum, "requestTimeoutMs()I");
    greetByName(quorum);
  }

  private static void awaitController(ClassNode channel) {
    lengthenGreeting(channel, "min(II)I");
    greetByName(channel);
    int settings = 4;
    int timeout = 7;
    method(channel, "<init>")
        .instructions
        .insert(
            code(
                new VarInsnNode(Opcodes.ALOAD, timeout),
                new VarInsnNode(Opcodes.ALOAD, settings),
                call(ControllerLine.class, "requestMs"),
                new VarInsnNode(Opcodes.ASTORE, timeout)));
  }

  /** The client's own timeout, which a call gives, bounds only its request for versions. */
  private static void lengthenGreeting(ClassNode owner, String timeout) {
    MethodNode build = method(owner, "buildNetworkClient");
    build.instructions.insert(
        step(build, s -> s instanceof MethodInsnNode call && timeout.equals(call.name + call.desc)),
        call(ControllerLine.class, "greetingMs"));
  }

  private static void greetByName(ClassNode dialer) {
    Predicate<AbstractInsnNode> makesClient = isCall("/NetworkClient", "<init>");
    MethodNode build = methodWith(dialer, makesClient, "make a client");
    build.instructions.insert(
        step(build, makesClient),
        code(new InsnNode(Opcodes.DUP), call(NamedLinks.class, "greetByName")));
  }

  private static void checkGreetings(ClassNode requests, String hook) {
    callWithSelf(
        methodWith(requests, isCall("/ApiVersionsRequest", "isValid"), "check a greeting"),
        "isValid",
        NamedLinks.class,
        hook);
  }

  private static void followTheLeader(ClassNode sender) {
    MethodNode work = method(sender, "doWork");
    work.instructions.set(
        step(work, s -> s instanceof LdcInsnNode wait && wait.cst.equals(Long.MAX_VALUE)),
        new LdcInsnNode(ControllerLine.LOOK_EVERY_MS));
    var self = new VarInsnNode(Opcodes.ALOAD, 0);
    String supplier = "Ljava/util/function/Supplier;";
    String client = "Lorg/apache/kafka/clients/KafkaClient;";
    LabelNode current = new LabelNode();
    InsnList check =
        code(
            self,
            self,
            new FieldInsnNode(Opcodes.GETFIELD, sender.name, "networkClient", client),
            self,
            new FieldInsnNode(Opcodes.GETFIELD, sender.name, "controllerNodeProvider", supplier),
            call(ControllerLine.class, "isOutdated"));
    check.add(new JumpInsnNode(Opcodes.IFEQ, current));
    MethodNode leave = method(sender, "maybeDisconnectAndUpdateController");
    check.add(
        code(self, new MethodInsnNode(Opcodes.INVOKEVIRTUAL, sender.name, leave.name, leave.desc)));
    check.add(current);
    check.add(new FrameNode(Opcodes.F_SAME, 0, null, 0, null));
    work.instructions.insert(check);
  }

  private static void noteProducers(ClassNode requests) {
    MethodNode produce = method(requests, "handleProduceRequest");
    produce.instructions.insert(
        code(new VarInsnNode(Opcodes.ALOAD, 1), call(SequenceGaps.class, "begin")));
    beforeReturns(produce, call(SequenceGaps.class, "end"));
  }

  private static void applyTopicQuotas(ClassNode requests) {
    MethodNode answer = method(requests, "sendResponseCallback$1");
    AbstractInsnNode count =
        step(answer, isCall("/ClientQuotaManager", "maybeRecordAndGetThrottleTimeMs"));
    int written = 1;
    answer.instructions.insertBefore(count, new VarInsnNode(Opcodes.ALOAD, written));
    answer.instructions.set(count, call(TopicQuotas.class, "throttleMs"));
  }

  private static void rememberAborts(ClassNode segment) {
    for (String call : List.of("append", "reset", "truncateTo", "collectAbortedTxns")) {
      redirect(segment, "/TransactionIndex", call, AbortedTransactions.class);
    }
  }

  private static void noteFollowing(ClassNode fetcher) {
    String replicas = "Lkafka/server/ReplicaManager;";
    beforeReturns(
        method(fetcher, "truncate"),
        new VarInsnNode(Opcodes.ALOAD, 0),
        new VarInsnNode(Opcodes.ALOAD, 1),
        new VarInsnNode(Opcodes.ALOAD, 2),
        new VarInsnNode(Opcodes.ALOAD, 0),
        new FieldInsnNode(Opcodes.GETFIELD, fetcher.name, "replicaMgr", replicas),
        call(LedgerHooks.class, "follow"));
  }

  private static void pauseWithoutQuorum(ClassNode fetcher) {
    var self = new VarInsnNode(Opcodes.ALOAD, 0);
    var settings =
        new FieldInsnNode(
            Opcodes.GETFIELD, fetcher.name, "brokerConfig", "Lkafka/server/KafkaConfig;");
    method(fetcher, "doWork")
        .instructions
        .insert(code(self, self, settings, call(FetcherPause.class, "awaitQuorum")));
  }

  private static void guardCleaning(ClassNode cleaner) {
    method(cleaner, "doClean")
        .instructions
        .insert(code(new VarInsnNode(Opcodes.ALOAD, 1), call(CleanerGuard.class, "check")));
    redirect(cleaner, "/FileRecords", "readInto", CleanerGuard.class);
    beforeReturns(
        method(cleaner, "buildOffsetMap"),
        new VarInsnNode(Opcodes.ALOAD, 1),
        new VarInsnNode(Opcodes.LLOAD, 2),
        new VarInsnNode(Opcodes.LLOAD, 4),
        call(CleanerGuard.class, "checkRange"));
    guardAppends(cleaner);
    redirect(cleaner, "/UnifiedLog", "replaceSegments", CleanerGuard.class);
    keepTombstones(cleaner);
  }

  private static void guardAppends(ClassNode cleaner) {
    Predicate<AbstractInsnNode> appends = isCall("/LogSegment", "append");
    MethodNode copy = methodWith(cleaner, appends, "write a cleaned segment");
    AbstractInsnNode append = step(copy, appends);
    int partition = 1;
    copy.instructions.insertBefore(
        append,
        code(
            new VarInsnNode(Opcodes.ALOAD, partition),
            new VarInsnNode(Opcodes.ALOAD, 0),
            new FieldInsnNode(
                Opcodes.GETFIELD, cleaner.name, "checkDone", "Ljava/util/function/Consumer;")));
    copy.instructions.set(append, call(CleanerGuard.class, "append"));
  }

  /** Kafka would choose a log again at once whose cleaning has found no room, and no other. */
  private static void skipWithoutRoom(ClassNode chooser) {
    beforeReturns(
        method(chooser, "lambda$grabFilthiestCompactedLog$1(Ljava/util/Map$Entry;)Z"),
        new VarInsnNode(Opcodes.ALOAD, 1),
        call(CleanerRoom.class, "mayClean"));
  }

  private static void keepTombstones(ClassNode cleaner) {
    var first = new VarInsnNode(Opcodes.ALOAD, 1);
    method(cleaner, "doClean").instructions.insert(code(first, call(Tombstones.class, "decide")));
    redirect(cleaner, "/Record", "hasValue", Tombstones.class);
    beforeReturns(
        method(cleaner, "shouldDiscardBatch"), first, call(Tombstones.class, "mayDiscard"));
  }

  private static void expireByAgreement(ClassNode log) {
    for (MethodNode expiry :
        List.of(method(log, "deleteRetentionMsBreachedSegments"), method(log, "lambda$new$0"))) {
      callWithSelf(expiry, "milliseconds", AgreedClock.class, "milliseconds");
    }
    Predicate<AbstractInsnNode> loadsProducers = isCall("truncateAndReload");
    MethodNode load = methodWith(log, loadsProducers, "load producers");
    load.instructions.insertBefore(
        step(load, loadsProducers),
        code(new InsnNode(Opcodes.POP2), call(StampClock.class, "nowMs")));
  }

  private static void stampByAgreement(ClassNode validator) {
    var self = new VarInsnNode(Opcodes.ALOAD, 0);
    String origin = "Lorg/apache/kafka/storage/internals/log/AppendOrigin;";
    String type = "Lorg/apache/kafka/common/record/TimestampType;";
    String time = "Lorg/apache/kafka/common/utils/Time;";
    beforeReturns(
        methodWith(
            validator,
            step ->
                step.getOpcode() == Opcodes.PUTFIELD && ((FieldInsnNode) step).name.equals("time"),
            "take a clock"),
        self,
        self,
        new FieldInsnNode(Opcodes.GETFIELD, validator.name, "origin", origin),
        self,
        new FieldInsnNode(Opcodes.GETFIELD, validator.name, "timestampType", type),
        call(StampClock.class, "ofAppend"),
        new FieldInsnNode(Opcodes.PUTFIELD, validator.name, "time", time));
  }

  /** Readers take the last fetch of the quorum's leader, which is now, for the brokers' time. */
  private static void tellTheStampTime(ClassNode answers) {
    int nowMs = 3;
    method(answers, "toReplicaState(SILorg/apache/kafka/raft/LeaderState$ReplicaState;J)")
        .instructions
        .insert(code(call(StampClock.class, "nowMs"), new VarInsnNode(Opcodes.LSTORE, nowMs)));
  }

  private static void guardTimes(ClassNode log) {
    callWithSelf(
        method(log, "searchOffsetInLocalLog"), "findOffsetByTimestamp", TimeGuard.class, "find");
    callFirst(
        method(log, "fetchOffsetByTimestamp"),
        Opcodes.LLOAD,
        1,
        call(TimeGuard.class, "checkLatest"));
  }

  private static void noteStamping(ClassNode log) {
    Predicate<AbstractInsnNode> stamps = isCall("validateMessagesAndAssignOffsets");
    MethodNode append = methodWith(log, stamps, "stamp records");
    append.instructions.insertBefore(
        step(append, stamps),
        code(new VarInsnNode(Opcodes.ALOAD, 0), call(StampedAppends.class, "begin")));
  }

  private static void awaitStampedAppend(ClassNode partition) {
    MethodNode lookUp = method(partition, "$anonfun$fetchOffsetForTimestamp$1");
    lookUp.instructions.set(
        step(lookUp, isCall("logEndOffset")), call(StampedAppends.class, "logEndOffset"));
    int isolation = 3;
    int soughtTime = 4;
    beforeReturns(
        lookUp,
        new VarInsnNode(Opcodes.ALOAD, isolation),
        new MethodInsnNode(Opcodes.INVOKEVIRTUAL, "scala/Option", "isEmpty", "()Z"),
        new VarInsnNode(Opcodes.LLOAD, soughtTime),
        call(StampedAppends.class, "withTick"));
  }

  private static void guard(ClassNode log) {
    noteStamping(log);
    guardTimes(log);
    expireByAgreement(log);
    callWithSelf(method(log, "read"), "read", Guards.class, "read");
    callFirst(method(log, "append"), Opcodes.ALOAD, 2, call(Guards.class, "admit"));
    callFirst(
        method(log, "assignEpochStartOffset"), Opcodes.ILOAD, 1, call(LedgerHooks.class, "lead"));
    callFirst(method(log, "truncateTo"), Opcodes.LLOAD, 1, call(LedgerHooks.class, "cutting"));
    var self = new VarInsnNode(Opcodes.ALOAD, 0);
    redirect(log, "/ProducerAppendInfo", "append", SequenceGaps.class);
    method(log, "analyzeAndValidateProducerState")
        .instructions
        .insert(code(self, call(SequenceGaps.class, "enter")));
    beforeReturns(method(log, "truncateTo"), self, call(LedgerHooks.class, "cut"));
    for (String name :
        List.of("flush(JZ)", "maybeIncrementLogStartOffset", "truncateFullyAndStartAt")) {
      beforeReturns(method(log, name), self, call(LedgerHooks.class, "moved"));
    }
  }

  /**
   * Each append would sync both of its segment's indexes, although every start makes an open
   * segment's anew; see {@link FolderSurvey#prepare}. A closed segment's are cut to their entries,
   * and so are full.
   */
  private static void syncOnlyIfFull(ClassNode index) {
    LabelNode full = new LabelNode();
    InsnList guard = new InsnList();
    guard.add(new VarInsnNode(Opcodes.ALOAD, 0));
    guard.add(new MethodInsnNode(Opcodes.INVOKEVIRTUAL, index.name, "isFull", "()Z"));
    guard.add(new JumpInsnNode(Opcodes.IFNE, full));
    guard.add(new InsnNode(Opcodes.RETURN));
    guard.add(full);
    guard.add(new FrameNode(Opcodes.F_SAME, 0, null, 0, null));
    method(index, "flush").instructions.insert(guard);
  }
}
