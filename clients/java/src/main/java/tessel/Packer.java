package tessel;

import static tessel.TesselException.Kind.TOO_LARGE;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Writes MessagePack. It uses each type's widest form, which the native library then shortens.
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
    start(0xd3, 8).putLong(number);
  }

  void unsigned(long bits) {
    start(0xcf, 8).putLong(bits);
  }

  void real(double number) {
    start(0xcb, 8).putDouble(number);
  }

  void utf8(byte[] bytes) {
    start(0xdb, 4L + bytes.length).putInt(bytes.length).put(bytes);
  }

  void binary(byte[] bytes) {
    start(0xc6, 4L + bytes.length).putInt(bytes.length).put(bytes);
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
    start(0xdd, 4).putInt(items);
  }

  void map(int entries) {
    start(0xdf, 4).putInt(entries);
  }

  byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), buffer.position());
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
