package takt.runtime.plan;

import java.util.function.Consumer;
import takt.api.connector.Semantics;
import takt.api.migrations.Rule;
import takt.runtime.Step;
import takt.runtime.codec.Codec;
import takt.runtime.codec.ExactJson;
import takt.runtime.codec.Trees;
import takt.runtime.codec.Words;
import takt.runtime.exec.UserCode;

/** A parameter that an operator of the job can set. */
record JsonParameter(
    String name, Codec codec, Object initial, Consumer<Object> check, Semantics semantics) {
  Object valueIn(Step step) {
    String json = step.parameters().get(name);
    return UserCode.call("Reading a parameter", () -> json == null ? initialValue() : parse(json));
  }

  /** Its maps are read back in the order of their keys, whatever order the job gave them. */
  private Object initialValue() {
    if (!Rule.MAPS_ARE_SORTED.holdsIn(semantics)) {
      return initial;
    }
    Words words = new Words();
    codec.write(initial, words);
    return codec.read(words);
  }

  /**
   * Reads a stored value, which may have been set for earlier code with other fields. Throws {@link
   * IllegalArgumentException} for one that the job does not take.
   */
  Object parse(String json) {
    return parse(json, Rule.PARAMETERS_MAY_BE_OLDER.holdsIn(semantics));
  }

  private Object parse(String json, boolean mayBeOlder) {
    try {
      Words words = new Words();
      if (mayBeOlder) {
        Trees.migrateJson(name, codec.type, json, words);
      } else {
        Trees.fromJson(name, codec.type, json, semantics, words);
      }
      Object value = codec.read(words);
      check.accept(value);
      return value;
    } catch (RuntimeException | Error e) {
      throw badValue(e);
    }
  }

  /** Checks a new value, which must have every field; see also {@link ExactJson}. */
  void requireExact(String json) {
    parse(json, false);
    try {
      ExactJson.require(name, codec.type, json);
    } catch (IllegalArgumentException e) {
      throw badValue(e);
    }
  }

  private IllegalArgumentException badValue(Throwable e) {
    String reason = e instanceof Error || e.getMessage() == null ? e.toString() : e.getMessage();
    return new IllegalArgumentException("Bad value for parameter '" + name + "': " + reason, e);
  }
}
