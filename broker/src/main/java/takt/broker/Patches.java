package takt.broker;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Changes some of Kafka's classes as they are loaded, where it has no setting. A version of Kafka
 * that they do not fit is refused, so an upgrade must look at them.
 */
final class Patches {
  private static final String SYNCED = "synced";
  private static boolean applied;

  private Patches() {}

  /** Must come before the first use of Kafka's server in this process. */
  static synchronized void apply() throws IOException {
    if (!applied) {
      define("kafka.network.", "Processor", "ConnectionQuotas", Patches::acknowledgeAtOnce);
      define(
          "org.apache.kafka.storage.internals.log.",
          "AbstractIndex",
          "OffsetPosition",
          index -> {
            syncOnlyIfChanged(index);
            redirect(index, "/RandomAccessFile", "setLength", Guards.class);
          });
      define(
          "org.apache.kafka.metadata.",
          "KRaftMetadataCache",
          "LeaderConstants",
          Patches::tellLeaderlessFromDeleted);
      define(
          "org.apache.kafka.storage.internals.log.",
          "UnifiedLog",
          "OffsetPosition",
          Patches::guard);

      define(
          "org.apache.kafka.storage.internals.log.",
          "LogSegment",
          "OffsetPosition",
          Patches::rememberAborts);
      define("kafka.server.", "ReplicaManager", "Server", Patches::noteFollowing);
      define(
          "org.apache.kafka.server.", "LogAppendResult", "ProcessRole", Patches::explainRefusals);
      applied = true;
    }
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
    InsnList find = method(cache, "lambda$getPartitionLeaderEndpoint$1").instructions;
    for (AbstractInsnNode step : find.toArray()) {
      if (step.getOpcode() == Opcodes.ARETURN) {
        InsnList orNoNode = new InsnList();
        orNoNode.add(new MethodInsnNode(Opcodes.INVOKESTATIC, node, "noNode", "()L" + node + ";"));
        orNoNode.add(
            new MethodInsnNode(
                Opcodes.INVOKEVIRTUAL, optional, "orElse", "(" + object + ")" + object));
        orNoNode.add(
            new MethodInsnNode(
                Opcodes.INVOKESTATIC, optional, "of", "(" + object + ")L" + optional + ";"));
        find.insertBefore(step, orNoNode);
      }
    }
  }

  /** Kafka drops the message of a storage error, which tells a producer that it lacks room. */
  private static void explainRefusals(ClassNode result) {
    InsnList isShown = method(result, "lambda$errorMessage$0").instructions;
    for (AbstractInsnNode step : isShown.toArray()) {
      if (step.getOpcode() == Opcodes.IRETURN) {
        isShown.insertBefore(step, new InsnNode(Opcodes.POP));
        isShown.insertBefore(step, new InsnNode(Opcodes.ICONST_1));
      }
    }
  }

  private static void acknowledgeAtOnce(ClassNode processor) {
    redirect(processor, "/Selector", "poll", PromptAcks.class);
  }

  private static void rememberAborts(ClassNode segment) {
    for (String call : List.of("append", "reset", "truncateTo", "collectAbortedTxns")) {
      redirect(segment, "/TransactionIndex", call, Aborts.class);
    }
  }

  private static void noteFollowing(ClassNode replicas) {
    String log = "Lorg/apache/kafka/storage/internals/log/UnifiedLog;";
    callFirst(replicas, "initialFetchOffset", "follow", new VarInsnNode(Opcodes.ALOAD, 1), log);
  }

  private static void guard(ClassNode log) {
    redirect(log, "/LocalLog", "read", Guards.class);
    String origin = "Lorg/apache/kafka/storage/internals/log/AppendOrigin;";
    callFirst(log, "append", "admit", new VarInsnNode(Opcodes.ALOAD, 2), origin);
    callFirst(log, "assignEpochStartOffset", "lead", new VarInsnNode(Opcodes.ILOAD, 1), "I");
  }

  /** Makes a method begin with one of the {@link Guards}, which gets the object and an argument. */
  private static void callFirst(
      ClassNode type, String method, String guard, VarInsnNode argument, String descriptor) {
    InsnList call = new InsnList();
    call.add(new VarInsnNode(Opcodes.ALOAD, 0));
    call.add(argument);
    call.add(
        new MethodInsnNode(
            Opcodes.INVOKESTATIC,
            Type.getInternalName(Guards.class),
            guard,
            "(L" + type.name + ";" + descriptor + ")V"));
    method(type, method).instructions.insert(call);
  }

  /**
   * Turns calls into those of a static method with the same name, which gets the receiver first.
   */
  private static void redirect(ClassNode caller, String owner, String name, Class<?> to) {
    List<MethodInsnNode> calls =
        caller.methods.stream()
            .flatMap(method -> Arrays.stream(method.instructions.toArray()))
            .filter(MethodInsnNode.class::isInstance)
            .map(MethodInsnNode.class::cast)
            .filter(call -> call.owner.endsWith(owner) && call.name.equals(name))
            .toList();
    if (calls.isEmpty()) {
      throw new IllegalStateException("this version of Kafka has no call of " + name);
    }
    for (MethodInsnNode call : calls) {
      call.setOpcode(Opcodes.INVOKESTATIC);
      call.desc = "(L" + call.owner + ";" + call.desc.substring(1);
      call.owner = Type.getInternalName(to);
    }
  }

  /**
   * Each append syncs the log, and both of its indexes twice, though few appends change them. An
   * index sets a field with every change, under the lock that its flush takes.
   */
  private static void syncOnlyIfChanged(ClassNode index) {
    index.fields.add(
        new FieldNode(Opcodes.ACC_PRIVATE | Opcodes.ACC_VOLATILE, SYNCED, "Z", null, null));
    for (MethodNode method : index.methods) {
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (step.getOpcode() == Opcodes.PUTFIELD) {
          method.instructions.insert(step, setSynced(index, Opcodes.ICONST_0));
        }
      }
    }
    InsnList flush = method(index, "lambda$flush$0").instructions;
    for (AbstractInsnNode step : flush.toArray()) {
      if (step.getOpcode() == Opcodes.RETURN) {
        flush.insertBefore(step, setSynced(index, Opcodes.ICONST_1));
      }
    }
    LabelNode changed = new LabelNode();
    InsnList guard = new InsnList();
    guard.add(new VarInsnNode(Opcodes.ALOAD, 0));
    guard.add(new FieldInsnNode(Opcodes.GETFIELD, index.name, SYNCED, "Z"));
    guard.add(new JumpInsnNode(Opcodes.IFEQ, changed));
    guard.add(new InsnNode(Opcodes.RETURN));
    guard.add(changed);
    guard.add(new FrameNode(Opcodes.F_SAME, 0, null, 0, null));
    flush.insert(guard);
  }

  private static InsnList setSynced(ClassNode index, int constant) {
    InsnList steps = new InsnList();
    steps.add(new VarInsnNode(Opcodes.ALOAD, 0));
    steps.add(new InsnNode(constant));
    steps.add(new FieldInsnNode(Opcodes.PUTFIELD, index.name, SYNCED, "Z"));
    return steps;
  }

  /** A class can be defined only through a neighbour in its package. */
  private static void define(String prefix, String name, String neighbour, Consumer<ClassNode> edit)
      throws IOException {
    ClassLoader loader = Patches.class.getClassLoader();
    ClassNode type = new ClassNode();
    try (InputStream in =
        loader.getResourceAsStream((prefix + name).replace('.', '/') + ".class")) {
      new ClassReader(Objects.requireNonNull(in, name)).accept(type, 0);
    }
    edit.accept(type);
    ClassWriter edited = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(edited);
    try {
      MethodHandles.privateLookupIn(loader.loadClass(prefix + neighbour), MethodHandles.lookup())
          .defineClass(edited.toByteArray());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot change Kafka's " + name, e);
    }
  }

  private static MethodNode method(ClassNode type, String name) {
    return only(type.methods.stream().filter(each -> each.name.equals(name)).toList(), name);
  }

  private static <T> T only(List<T> found, String what) {
    if (found.size() != 1) {
      throw new IllegalStateException(
          "this version of Kafka has %d of '%s' where Takt expects one"
              .formatted(found.size(), what));
    }
    return found.get(0);
  }
}
