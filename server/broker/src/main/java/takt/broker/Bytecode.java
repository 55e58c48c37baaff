package takt.broker;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** The edits that {@link Patches} are made of. Each throws if a class is not as expected. */
final class Bytecode {
  private Bytecode() {}

  /** Turns a method's one call of a name into that of a hook, which gets the caller last. */
  static void callWithSelf(MethodNode caller, String name, Class<?> hooks, String hook) {
    AbstractInsnNode old = step(caller, isCall(name));
    caller.instructions.insertBefore(old, new VarInsnNode(Opcodes.ALOAD, 0));
    caller.instructions.set(old, call(hooks, hook));
  }

  /** Makes a method begin with a call that gets the object and one of the arguments. */
  static void callFirst(MethodNode method, int load, int argument, MethodInsnNode call) {
    method.instructions.insert(
        code(new VarInsnNode(Opcodes.ALOAD, 0), new VarInsnNode(load, argument), call));
  }

  static void alwaysReturn(MethodNode method, int constant) {
    beforeReturns(method, new InsnNode(Opcodes.POP), new InsnNode(constant));
  }

  static void beforeReturns(MethodNode method, AbstractInsnNode... steps) {
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step.getOpcode() >= Opcodes.IRETURN && step.getOpcode() <= Opcodes.RETURN) {
        method.instructions.insertBefore(step, code(steps));
      }
    }
  }

  /** Passes a field's value through a hook, wherever its class reads it. */
  static void afterReads(ClassNode owner, String field, MethodInsnNode hook) {
    var unused =
        only(owner.fields.stream().filter(each -> each.name.equals(field)), "'" + field + "'");
    for (MethodNode method : owner.methods) {
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (step.getOpcode() == Opcodes.GETFIELD && ((FieldInsnNode) step).name.equals(field)) {
          method.instructions.insert(step, code(hook));
        }
      }
    }
  }

  static InsnList code(AbstractInsnNode... steps) {
    InsnList list = new InsnList();
    Arrays.stream(steps).forEach(step -> list.add(step.clone(Map.of())));
    return list;
  }

  /** The class is read as bytes, since reflection would load Kafka's classes unchanged. */
  static MethodInsnNode call(Class<?> hooks, String name) {
    ClassNode type = read(hooks.getName());
    return new MethodInsnNode(Opcodes.INVOKESTATIC, type.name, name, method(type, name).desc);
  }

  /**
   * Turns calls into those of a static method with the same name, which gets the receiver first.
   */
  static void redirect(ClassNode caller, String owner, String name, Class<?> to) {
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
      call.itf = false;
      call.desc = "(L" + call.owner + ";" + call.desc.substring(1);
      call.owner = Type.getInternalName(to);
    }
  }

  /** A class can be defined only through a neighbour in its package. */
  static void define(String prefix, String name, String neighbour, Consumer<ClassNode> edit) {
    ClassLoader loader = Bytecode.class.getClassLoader();
    ClassNode type = read(prefix + name);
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

  private static ClassNode read(String name) {
    ClassNode type = new ClassNode();
    try (InputStream in =
        Bytecode.class.getResourceAsStream("/" + name.replace('.', '/') + ".class")) {
      new ClassReader(Objects.requireNonNull(in, name)).accept(type, 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return type;
  }

  /** The name may be followed by the arguments' descriptor. */
  static MethodNode method(ClassNode type, String name) {
    return only(
        type.methods.stream()
            .filter(
                each -> (each.name + each.desc).startsWith(name.contains("(") ? name : name + "(")),
        "'" + name + "'");
  }

  static MethodNode methodWith(
      ClassNode type, Predicate<AbstractInsnNode> step, String ownershipRecord) {
    return only(
        type.methods.stream()
            .filter(each -> Arrays.stream(each.instructions.toArray()).anyMatch(step)),
        "the methods that " + ownershipRecord);
  }

  static int slotOf(MethodNode method, String variable) {
    return only(
            method.localVariables.stream().filter(each -> each.name.equals(variable)),
            "'" + variable + "' in '" + method.name + "'")
        .index;
  }

  static Predicate<AbstractInsnNode> isCall(String name) {
    return step -> step instanceof MethodInsnNode call && call.name.equals(name);
  }

  static Predicate<AbstractInsnNode> isCall(String owner, String name) {
    return isCall(name).and(step -> ((MethodInsnNode) step).owner.endsWith(owner));
  }

  static AbstractInsnNode step(MethodNode method, Predicate<AbstractInsnNode> wanted) {
    return only(
        Arrays.stream(method.instructions.toArray()).filter(wanted),
        "a step in '" + method.name + "'");
  }

  private static <T> T only(Stream<T> matches, String what) {
    List<T> found = matches.toList();
    if (found.size() != 1) {
      throw new IllegalStateException(
          "this version of Kafka has %d of %s where Takt expects one"
              .formatted(found.size(), what));
    }
    return found.get(0);
  }
}
