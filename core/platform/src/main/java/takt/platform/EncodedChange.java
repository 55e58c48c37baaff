package takt.platform;

import takt.base.Metastore.Change;
import takt.base.Metastore.Check;
import takt.base.Metastore.Create;
import takt.base.Metastore.Delete;
import takt.base.Metastore.Exists;
import takt.base.Metastore.Update;

/** A {@link Change} of any kind in one shape, as it travels. */
record EncodedChange(Kind kind, String path, int version, byte[] data) {
  private static final byte[] NO_DATA = {};

  enum Kind {
    CREATE,
    UPDATE,
    CHECK,
    DELETE,
    EXISTS
  }

  static EncodedChange of(Change change) {
    if (change instanceof Create c) {
      return new EncodedChange(Kind.CREATE, c.path(), 0, c.data());
    }
    if (change instanceof Update u) {
      return new EncodedChange(Kind.UPDATE, u.path(), u.version(), u.data());
    }
    if (change instanceof Check c) {
      return new EncodedChange(Kind.CHECK, c.path(), c.version(), NO_DATA);
    }
    if (change instanceof Exists e) {
      return new EncodedChange(Kind.EXISTS, e.path(), 0, NO_DATA);
    }
    return new EncodedChange(Kind.DELETE, ((Delete) change).path(), 0, NO_DATA);
  }

  boolean isCondition() {
    return kind == Kind.CHECK || kind == Kind.EXISTS;
  }

  Change change() {
    return switch (kind) {
      case CREATE -> new Create(path, data);
      case UPDATE -> new Update(path, version, data);
      case CHECK -> new Check(path, version);
      case DELETE -> new Delete(path);
      case EXISTS -> new Exists(path);
    };
  }
}
