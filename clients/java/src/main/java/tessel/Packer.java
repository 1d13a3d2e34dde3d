package tessel;

import static tessel.TesselException.Kind.TOO_LARGE;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Writes MessagePack. It uses each item's shortest form, as the native library does, so most values
 * that have been read are encoded to the very bytes that are stored.
 *
 * <p>The msgpack-core library would make every program print warnings about {@code sun.misc.Unsafe}
 * as it starts.
 */
final class Packer {
  static final byte HANDLE_EXTENSION = 84;
  private static final byte MARK_EXTENSION = 85;

  /**
   * This limit is above the native library's exact one. It only stops a value that repeats its
   * parts.
   */
  private static final int MAX_BYTES = 16 << 20;

  private ByteBuffer buffer = ByteBuffer.allocate(160);

  void nil() {
    start(0xc0, 0);
  }

  void bool(boolean truth) {
    start(truth ? 0xc3 : 0xc2, 0);
  }

  void signed(long number) {
    if (number >= -32 && number < 128) {
      start((int) number, 0);
    } else if (number >= 0 && number >>> 32 == 0) {
      sized(0xcc, (int) number, 0);
    } else if (number == (byte) number) {
      start(0xd0, 1).put((byte) number);
    } else if (number == (short) number) {
      start(0xd1, 2).putShort((short) number);
    } else if (number == (int) number) {
      start(0xd2, 4).putInt((int) number);
    } else {
      start(number < 0 ? 0xd3 : 0xcf, 8).putLong(number);
    }
  }

  void unsigned(long bits) {
    start(0xcf, 8).putLong(bits);
  }

  void real(double number) {
    start(0xcb, 8).putDouble(number);
  }

  void utf8(byte[] bytes) {
    int length = bytes.length;
    (length < 32 ? start(0xa0 + length, length) : sized(0xd9, length, length)).put(bytes);
  }

  void binary(byte[] bytes) {
    sized(0xc4, bytes.length, bytes.length).put(bytes);
  }

  void handle(byte[] bytes) {
    start(0xc7, 2 + bytes.length).put((byte) bytes.length).put(HANDLE_EXTENSION).put(bytes);
  }

  void mark(char letter) {
    start(0xd4, 2).put(MARK_EXTENSION).put((byte) letter);
  }

  /** Adds an item that is encoded already. */
  void item(byte[] bytes) {
    start(bytes[0], bytes.length - 1).put(bytes, 1, bytes.length - 1);
  }

  void array(int items) {
    counted(0x90, 0xdc, items);
  }

  void map(int entries) {
    counted(0x80, 0xde, entries);
  }

  int position() {
    return buffer.position();
  }

  byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  /** Starts an array or a map, whose markers for a count of 4 bits and of 16 are given. */
  private void counted(int tiny, int wider, int count) {
    if (count < 16) {
      start(tiny + count, 0);
    } else if (count < 1 << 16) {
      start(wider, 2).putShort((short) count);
    } else {
      start(wider + 1, 4).putInt(count);
    }
  }

  /** Writes an unsigned number in 1, 2 or 4 bytes, for which there are three markers in a row. */
  private ByteBuffer sized(int firstMarker, int number, long room) {
    if (number >>> 8 == 0) {
      return start(firstMarker, 1 + room).put((byte) number);
    }
    return number >>> 16 == 0
        ? start(firstMarker + 1, 2 + room).putShort((short) number)
        : start(firstMarker + 2, 4 + room).putInt(number);
  }

  /** Writes a marker, and makes room for the {@code length} bytes that follow it. */
  private ByteBuffer start(int marker, long length) {
    long end = buffer.position() + 1 + length;
    if (end > MAX_BYTES) {
      throw new TesselException(
          TOO_LARGE,
          "this is too much for one operation: a value may have 1 MiB, and a transaction 8 MiB");
    }
    if (end > buffer.capacity()) {
      buffer = ByteBuffer.allocate(2 * (int) end).put(buffer.flip());
    }
    return buffer.put((byte) marker);
  }
}
