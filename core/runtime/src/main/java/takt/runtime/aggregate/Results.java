package takt.runtime.aggregate;

import takt.api.Window;
import takt.runtime.codec.Codec;
import takt.runtime.codec.Words;
import takt.runtime.exec.UserCode;

/** Takes an aggregate's values as they fall due. */
public interface Results {
  void emit(Words key, Window window, Object value);

  /** It is here since a template may have no lambda. */
  static Object decode(Codec codec, Words copy) {
    return UserCode.call("Copying an aggregate's value", () -> codec.read(copy));
  }
}
