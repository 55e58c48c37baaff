package takt.connectors.format;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * Finds the values that Protobuf's parser would change in silence: a number that is too wide for
 * its field, and a string that is not UTF-8. The parser lists a value of the wrong wire type among
 * a message's unknown fields, so each of these gets such a value added under its number.
 */
final class ProtobufMisfits {
  /** The parser refuses a message that is nested deeper. */
  private static final int MAX_DEPTH = 100;

  private static final UnknownFieldSet.Field MARK =
      UnknownFieldSet.Field.newBuilder().addGroup(UnknownFieldSet.getDefaultInstance()).build();

  private ProtobufMisfits() {}

  /** The message with its misfits marked, at any depth. */
  static ByteString marked(ProtobufFields fields, Descriptor type, ByteString message)
      throws IOException {
    return marked(fields, type, message, 0);
  }

  private static ByteString marked(
      ProtobufFields fields, Descriptor type, ByteString message, int depth) throws IOException {
    CodedInputStream in = message.newCodedInput();
    ByteString done = ByteString.EMPTY;
    int doneUpTo = 0;
    for (int start = 0, tag; (tag = in.readTag()) != 0; start = in.getTotalBytesRead()) {
      FieldDescriptor field = fields.byNumber(type, WireFormat.getTagFieldNumber(tag));
      int wireType = WireFormat.getTagWireType(tag);
      if (field != null
          && field.getType() == FieldDescriptor.Type.MESSAGE
          && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED
          && depth < MAX_DEPTH) {
        ByteString inner = delimited(message, in);
        ByteString changed = marked(fields, field.getMessageType(), inner, depth + 1);
        if (changed.size() != inner.size()) {
          var value = UnknownFieldSet.Field.newBuilder().addLengthDelimited(changed).build();
          done = done.concat(message.substring(doneUpTo, start)).concat(bytesOf(field, value));
          doneUpTo = in.getTotalBytesRead();
        }
      } else if (field == null) {
        in.skipField(tag);
      } else if (!fits(field, tag, message, in)) {
        done = done.concat(message.substring(doneUpTo, start)).concat(bytesOf(field, MARK));
        doneUpTo = start;
      }
    }
    return done.concat(message.substring(doneUpTo));
  }

  /** Moves past a value, or a packed run of them. */
  private static boolean fits(
      FieldDescriptor field, int tag, ByteString message, CodedInputStream in) throws IOException {
    int wireType = WireFormat.getTagWireType(tag);
    if (wireType == WireFormat.WIRETYPE_VARINT) {
      return fits(field, in.readRawVarint64());
    }
    if (wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
      in.skipField(tag);
      return true;
    }
    ByteString value = delimited(message, in);
    if (field.isPackable() && field.getLiteType().getWireType() == WireFormat.WIRETYPE_VARINT) {
      for (CodedInputStream run = value.newCodedInput(); !run.isAtEnd(); ) {
        if (!fits(field, run.readRawVarint64())) {
          return false;
        }
      }
    }
    return field.getType() != FieldDescriptor.Type.STRING || value.isValidUtf8();
  }

  private static boolean fits(FieldDescriptor field, long varint) {
    return switch (field.getType()) {
      case INT32, ENUM -> varint == (int) varint;
      case UINT32, SINT32 -> varint >>> Integer.SIZE == 0;
      case BOOL -> varint >>> 1 == 0;
      default -> true;
    };
  }

  private static ByteString delimited(ByteString message, CodedInputStream in) throws IOException {
    int length = in.readRawVarint32();
    int start = in.getTotalBytesRead();
    in.skipRawBytes(length);
    return message.substring(start, start + length);
  }

  private static ByteString bytesOf(FieldDescriptor field, UnknownFieldSet.Field value) {
    return value.toByteString(field.getNumber());
  }
}
