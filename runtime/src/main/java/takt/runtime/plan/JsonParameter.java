package takt.runtime.plan;

import java.util.function.Consumer;
import takt.runtime.Step;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Words;
import takt.runtime.exec.UserCode;

/** A parameter that an operator of the job can set. */
record JsonParameter(String name, Codec codec, Object initial, Consumer<Object> check) {
  Object valueIn(Step step) {
    String json = step.parameters().get(name);
    return json == null ? initial : UserCode.call("Reading a parameter", () -> parse(json));
  }

  /** Throws {@link IllegalArgumentException} for a value that the job does not take. */
  Object parse(String json) {
    try {
      Words words = new Words();
      Trees.fromJson(name, codec.type, json, words);
      Object value = codec.read(words);
      check.accept(value);
      return value;
    } catch (RuntimeException | Error e) {
      String reason = e instanceof Error || e.getMessage() == null ? e.toString() : e.getMessage();
      throw new IllegalArgumentException("Bad value for parameter '" + name + "': " + reason, e);
    }
  }
}
