package tessel;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads the MessagePack that the native library wrote, which is always well formed. */
final class Unpacker {
  /** The start of an array. Its items come next. */
  record Items(int count) {}

  /** The start of a map. Its keys and values come next. */
  record Entries(int count) {}

  record Extension(byte type, byte[] bytes) {}

  private final ByteBuffer buffer;

  Unpacker(byte[] bytes) {
    buffer = ByteBuffer.wrap(bytes);
  }

  int position() {
    return buffer.position();
  }

  /** The bytes that have been read since a {@link #position}. */
  byte[] since(int start) {
    return Arrays.copyOfRange(buffer.array(), start, position());
  }

  /** Returns an action that goes back to the present place. */
  Runnable mark() {
    int position = buffer.position();
    return () -> buffer.position(position);
  }

  /** Null, a Boolean, Long, BigInteger, Double, String or byte[], or one of the records above. */
  Object next() {
    int marker = Byte.toUnsignedInt(buffer.get());
    if (marker < 0x80 || marker >= 0xe0) {
      return (long) (byte) marker;
    } else if (marker < 0x90) {
      return new Entries(marker - 0x80);
    } else if (marker < 0xa0) {
      return new Items(marker - 0x90);
    } else if (marker < 0xc0) {
      return new String(bytes(marker - 0xa0), UTF_8);
    }
    return switch (marker) {
      case 0xc2, 0xc3 -> marker == 0xc3;
      case 0xc4, 0xc5, 0xc6 -> bytes(length(marker - 0xc4));
      case 0xc7, 0xc8, 0xc9 -> extension(length(marker - 0xc7));
      case 0xca -> (double) buffer.getFloat();
      case 0xcb -> buffer.getDouble();
      case 0xcc, 0xcd, 0xce -> Integer.toUnsignedLong(length(marker - 0xcc));
      case 0xcf -> {
        long bits = buffer.getLong();
        yield bits >= 0 ? (Object) bits : new BigInteger(Long.toUnsignedString(bits));
      }
      case 0xd0 -> (long) buffer.get();
      case 0xd1 -> (long) buffer.getShort();
      case 0xd2 -> (long) buffer.getInt();
      case 0xd3 -> buffer.getLong();
      case 0xd4, 0xd5, 0xd6, 0xd7, 0xd8 -> extension(1 << (marker - 0xd4));
      case 0xd9, 0xda, 0xdb -> new String(bytes(length(marker - 0xd9)), UTF_8);
      case 0xdc, 0xdd -> new Items(length(marker - 0xdb));
      case 0xde, 0xdf -> new Entries(length(marker - 0xdd));
      default -> null;
    };
  }

  /** Passes over one whole value. */
  void skip() {
    for (long left = 1; left > 0; left--) {
      left +=
          switch (next()) {
            case Items(int count) -> count;
            case Entries(int count) -> 2L * count;
            case null, default -> 0;
          };
    }
  }

  /** The bytes of the next value, which is still to be read. */
  byte[] peek() {
    int start = buffer.position();
    skip();
    byte[] bytes = since(start);
    buffer.position(start);
    return bytes;
  }

  /** An unsigned number of 1, 2 or 4 bytes, for an order of 0, 1 or 2. */
  private int length(int order) {
    return switch (order) {
      case 0 -> Byte.toUnsignedInt(buffer.get());
      case 1 -> Short.toUnsignedInt(buffer.getShort());
      default -> buffer.getInt();
    };
  }

  private Extension extension(int length) {
    return new Extension(buffer.get(), bytes(length));
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }
}
