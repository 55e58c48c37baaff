package takt.runtime.codec;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.V17;
import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.LONG_TYPE;
import static org.objectweb.asm.Type.getInternalName;
import static org.objectweb.asm.Type.getType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Generates a record's codec as straight-line code in a hidden class. It reaches the record through
 * method handles in static final fields, which the compiler inlines. So it names no class of the
 * user's, works for private records, and is unloaded with its last instance.
 */
final class RecordCodecs {
  private final Class<?> record;
  private final RecordComponent[] components;
  private final Type.Struct struct;
  private final List<Codec> parts;
  private final String name;
  private final ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
  private final List<Object> constants = new ArrayList<>();
  private final List<Class<?>> constantTypes = new ArrayList<>();

  private RecordCodecs(Class<?> record, Type.Struct struct, List<Codec> parts) {
    this.record = record;
    this.components = record.getRecordComponents();
    this.struct = struct;
    this.parts = parts;
    this.name = getInternalName(Codec.class) + "Of" + record.getSimpleName();
  }

  static Codec generate(Class<?> record, Type.Struct struct, List<Codec> parts) {
    try {
      return new RecordCodecs(record, struct, parts).define();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot reach the fields of " + record.getName(), e);
    }
  }

  private Codec define() throws ReflectiveOperationException {
    writer.visit(V17, ACC_FINAL, name, null, getInternalName(Codec.class), null);
    Method constructor = method("<init>", void.class, Type.class);
    GeneratorAdapter code = begin(ACC_PUBLIC, constructor);
    code.loadThis();
    code.loadArgs();
    code.invokeConstructor(getType(Codec.class), constructor);
    end(code);
    emitWrite();
    emitRead();
    emitConstants();
    return (Codec)
        MethodHandles.lookup()
            .defineHiddenClassWithClassData(writer.toByteArray(), constants, true)
            .lookupClass()
            .getConstructor(Type.class)
            .newInstance(struct);
  }

  private void emitWrite() throws ReflectiveOperationException {
    GeneratorAdapter code =
        begin(ACC_PUBLIC, method("write", void.class, Object.class, Words.class));
    Head head = head(code, 1, "extend");
    for (int word = 0; word < struct.headWords(); word++) {
      head.pushPlace(word);
      code.push(0L);
      for (int i = 0; i < components.length; i++) {
        Type.Field field = struct.fields().get(i);
        if (field.word() == word) {
          pushComponent(code, i);
          emitToBits(code, field, components[i].getType());
          code.push(field.shift());
          code.math(GeneratorAdapter.SHL, LONG_TYPE);
          code.math(GeneratorAdapter.OR, LONG_TYPE);
        }
      }
      code.arrayStore(LONG_TYPE);
    }
    for (int i = 0; i < components.length; i++) {
      if (struct.fields().get(i).hasBody()) {
        pushConstant(code, Codec.class, parts.get(i));
        pushComponent(code, i);
        code.push(struct.fields().get(i).nullWords());
        code.loadArg(1);
        code.invokeVirtual(
            getType(Codec.class),
            method("writeField", void.class, Object.class, int.class, Words.class));
      }
    }
    end(code);
  }

  private static void emitToBits(GeneratorAdapter code, Type.Field field, Class<?> type) {
    if (field.hasBody()) {
      code.invokeStatic(getType(Bits.class), method("presence", long.class, Object.class));
    } else if (type == boolean.class) {
      code.cast(INT_TYPE, LONG_TYPE);
    } else if (type.isPrimitive()) {
      code.invokeStatic(getType(Bits.class), method("of", long.class, type));
    } else {
      code.invokeStatic(getType(ChoiceCodec.class), method("code", long.class, Object.class));
    }
  }

  private void emitRead() throws ReflectiveOperationException {
    GeneratorAdapter code = begin(ACC_PUBLIC, method("read", Object.class, Words.class));
    Head head = head(code, 0, "take");
    var constructor =
        record.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    MethodHandle make = erase(MethodHandles.lookup().unreflectConstructor(constructor));
    pushConstant(code, MethodHandle.class, make);
    for (int i = 0; i < components.length; i++) {
      Type.Field field = struct.fields().get(i);
      Class<?> type = components[i].getType();
      if (field.hasBody()) {
        pushConstant(code, Codec.class, parts.get(i));
        head.pushBits(field);
        code.push(field.nullWords());
        code.loadArg(0);
        code.invokeVirtual(
            getType(Codec.class),
            method("readField", Object.class, long.class, int.class, Words.class));
      } else if (type == boolean.class) {
        // Bytecode can do without the branch that Java needs, which is as unpredictable as the
        // data.
        head.pushBits(field);
        code.cast(LONG_TYPE, INT_TYPE);
      } else if (type.isPrimitive()) {
        head.pushBits(field);
        String kind = type.getName();
        String to = "to" + kind.substring(0, 1).toUpperCase(Locale.ROOT) + kind.substring(1);
        code.invokeStatic(getType(Bits.class), method(to, type, long.class));
      } else {
        pushConstant(code, ChoiceCodec.class, parts.get(i));
        head.pushBits(field);
        code.invokeVirtual(
            getType(ChoiceCodec.class), method("constant", Object.class, long.class));
      }
    }
    invoke(code, make);
    end(code);
  }

  /** The locals that hold the array of words, and the place of the record's head in it. */
  private record Head(GeneratorAdapter code, int array, int start) {
    void pushPlace(int word) {
      code.loadLocal(array);
      code.loadLocal(start);
      code.push(word);
      code.math(GeneratorAdapter.ADD, INT_TYPE);
    }

    void pushBits(Type.Field field) {
      pushPlace(field.word());
      code.arrayLoad(LONG_TYPE);
      code.push(field.shift());
      code.math(GeneratorAdapter.USHR, LONG_TYPE);
      code.push(field.mask());
      code.math(GeneratorAdapter.AND, LONG_TYPE);
    }
  }

  private Head head(GeneratorAdapter code, int wordsArgument, String claim) {
    Head head = new Head(code, code.newLocal(getType(long[].class)), code.newLocal(INT_TYPE));
    code.loadArg(wordsArgument);
    code.push(struct.headWords());
    code.invokeVirtual(getType(Words.class), method(claim, int.class, int.class));
    code.storeLocal(head.start());
    code.loadArg(wordsArgument);
    code.getField(getType(Words.class), "array", getType(long[].class));
    code.storeLocal(head.array());
    return head;
  }

  private void pushComponent(GeneratorAdapter code, int i) throws ReflectiveOperationException {
    var field = record.getDeclaredField(components[i].getName());
    field.setAccessible(true);
    MethodHandle getter = erase(MethodHandles.lookup().unreflectGetter(field));
    pushConstant(code, MethodHandle.class, getter);
    code.loadArg(0);
    invoke(code, getter);
  }

  private void pushConstant(GeneratorAdapter code, Class<?> type, Object value) {
    code.getStatic(self(), "constant" + constants.size(), getType(type));
    constants.add(value);
    constantTypes.add(type);
  }

  private void emitConstants() {
    GeneratorAdapter code = begin(ACC_STATIC, method("<clinit>", void.class));
    var handles = getType(MethodHandles.class);
    Class<?> lookup = MethodHandles.Lookup.class;
    for (int i = 0; i < constants.size(); i++) {
      var type = getType(constantTypes.get(i));
      writer.visitField(ACC_STATIC | ACC_FINAL, "constant" + i, type.getDescriptor(), null, null);
      code.invokeStatic(handles, method("lookup", lookup));
      code.push("_");
      code.push(type);
      code.push(i);
      code.invokeStatic(
          handles,
          method("classDataAt", Object.class, lookup, String.class, Class.class, int.class));
      code.checkCast(type);
      code.putStatic(self(), "constant" + i, type);
    }
    end(code);
  }

  private org.objectweb.asm.Type self() {
    return org.objectweb.asm.Type.getObjectType(name);
  }

  private static MethodHandle erase(MethodHandle handle) {
    return handle.asType(handle.type().erase());
  }

  private static void invoke(GeneratorAdapter code, MethodHandle handle) {
    code.invokeVirtual(
        getType(MethodHandle.class),
        new Method("invokeExact", handle.type().toMethodDescriptorString()));
  }

  private static Method method(String name, Class<?> result, Class<?>... arguments) {
    return new Method(name, MethodType.methodType(result, arguments).toMethodDescriptorString());
  }

  private GeneratorAdapter begin(int access, Method method) {
    return new GeneratorAdapter(access, method, null, null, writer);
  }

  private static void end(GeneratorAdapter code) {
    code.returnValue();
    code.endMethod();
  }
}
