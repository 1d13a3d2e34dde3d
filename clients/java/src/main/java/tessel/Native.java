package tessel;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Calls the C ABI, which docs/abi.md in Tessel's repository specifies. */
final class Native {
  private static final int ABI_VERSION = 2;
  private static final long NO_CLIENT = -1;
  private static final int MIN_BUFFER = 512;

  private static final SymbolLookup LIBRARY = open();
  private static final MethodHandle CLIENT = function("client");
  private static final MethodHandle CLOSE = function("close", JAVA_LONG);
  private static final MethodHandle NEXT =
      function("next", JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_INT);

  /**
   * This function takes locks and may read files. As a critical one, it would stop every thread.
   */
  private static final MethodHandle SUBMIT =
      function("submit", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG);

  private Native() {}

  static long newClient() {
    MethodHandle version = link("abi_version", FunctionDescriptor.of(JAVA_INT));
    if (call(() -> (int) version.invokeExact()) != ABI_VERSION) {
      throw new LinkageError("Tessel's native library does not have ABI " + ABI_VERSION);
    }
    return checked(call(() -> (long) CLIENT.invokeExact()));
  }

  /** Returns the reply, or null if the pump will deliver it. */
  static byte[] submit(long client, long token, byte[] request) {
    return submit(client, token, request, MIN_BUFFER);
  }

  private static byte[] submit(long client, long token, byte[] request, int room) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment from = arena.allocateFrom(JAVA_BYTE, request);
      MemorySegment to = arena.allocate(room);
      Downcall submit =
          () -> (long) SUBMIT.invokeExact(client, token, from, from.byteSize(), to, to.byteSize());
      long length = checked(call(submit));
      return length == 0 ? null : to.asSlice(0, length).toArray(JAVA_BYTE);
    }
  }

  /** Makes a request that needs no connection. */
  static <T> T askProcess(Type result, Object... request) {
    return askProcess(MIN_BUFFER, result, request);
  }

  /** The same, for a reply of up to {@code room} bytes. */
  static <T> T askProcess(int room, Type result, Object... request) {
    try {
      return Decoder.reply(submit(0, 0, Encoder.request(request), room), result);
    } finally {
      Reference.reachabilityFence(request); // An array lasts until its element is held.
    }
  }

  /** Delivers a client's replies, a batch at a time, until the client has been closed. */
  static void pump(long client, Consumer<byte[]> deliver) {
    for (long capacity = 64 << 10; capacity > 0; ) {
      try (Arena arena = Arena.ofConfined()) {
        capacity = pumpThrough(arena.allocate(capacity), client, deliver);
      }
    }
  }

  /** Gives each reply of a batch, with its token, to {@code action}. */
  static void forEachReply(byte[] batch, BiConsumer<Long, byte[]> action) {
    for (ByteBuffer frames = ByteBuffer.wrap(batch).order(LITTLE_ENDIAN); frames.hasRemaining(); ) {
      long token = frames.getLong();
      byte[] reply = new byte[frames.getInt()];
      frames.get(reply);
      action.accept(token, reply);
    }
  }

  static void close(long client) {
    call(() -> (long) CLOSE.invokeExact(client));
  }

  /** Returns the capacity that the next reply needs, or a negative status. */
  private static long pumpThrough(MemorySegment buffer, long client, Consumer<byte[]> deliver) {
    while (true) {
      long length = call(() -> (long) NEXT.invokeExact(client, buffer, buffer.byteSize(), 1));
      if (length < 0 || length > buffer.byteSize()) {
        return length;
      }
      deliver.accept(buffer.asSlice(0, length).toArray(JAVA_BYTE));
    }
  }

  private static long checked(long status) {
    if (status == NO_CLIENT) {
      throw new TesselException(TesselException.Kind.CLOSED, "the connection has been closed");
    }
    if (status < 0) {
      throw new IllegalStateException("Tessel's native library returned status " + status);
    }
    return status;
  }

  private interface Downcall {
    long invoke() throws Throwable;
  }

  private static long call(Downcall downcall) {
    try {
      return downcall.invoke();
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new AssertionError("a C function throws no exception", checked);
    }
  }

  private static MethodHandle function(String name, MemoryLayout... arguments) {
    return link(name, FunctionDescriptor.of(JAVA_LONG, arguments));
  }

  private static MethodHandle link(String name, FunctionDescriptor type) {
    MemorySegment address = LIBRARY.find("tessel_" + name).orElseThrow();
    return Linker.nativeLinker().downcallHandle(address, type);
  }

  private static SymbolLookup open() {
    String chosen = System.getenv("TESSEL_LIBRARY");
    if (chosen != null && !chosen.isEmpty()) {
      return SymbolLookup.libraryLookup(Path.of(chosen), Arena.global());
    }
    String system = System.getProperty("os.name").toLowerCase(Locale.ROOT);
    String name = "libtessel-" + system + "-" + System.getProperty("os.arch") + ".so";
    try (InputStream bundled = Native.class.getResourceAsStream(name)) {
      if (bundled == null) {
        throw new UnsatisfiedLinkError("this jar does not contain " + name);
      }
      Path copy = Files.createTempFile("libtessel", ".so");
      try {
        Files.write(copy, bundled.readAllBytes());
        return SymbolLookup.libraryLookup(copy, Arena.global());
      } finally {
        Files.delete(copy);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("could not unpack Tessel's native library", e);
    }
  }
}
