package tessel;

import java.lang.ref.Reference;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;

/** A client of the native library, and the thread that hands its replies to those who wait. */
final class Connection {
  private final long client = Native.newClient();
  private final AtomicLong tokens = new AtomicLong();
  private final Map<Long, CompletableFuture<byte[]>> waiting = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  Connection() {
    Thread.ofPlatform().name("tessel-pump").daemon().start(this::pump);
  }

  long newToken() {
    return tokens.incrementAndGet();
  }

  /** Makes a request and waits for its reply. An interrupt cancels {@code job}, and is kept. */
  <T> T ask(long job, long token, Type result, Object... request) {
    return askNoting(null, job, token, result, request);
  }

  /** As {@link #ask}, and adds to {@code written} the classes of the records that it stores. */
  <T> T askNoting(List<Class<?>> written, long job, long token, Type result, Object[] request) {
    CompletableFuture<byte[]> completion = new CompletableFuture<>();
    waiting.put(token, completion);
    try {
      byte[] reply = Native.submit(client, token, Encoder.storing(written, request));
      return Decoder.reply(reply == null ? await(completion, job) : reply, result);
    } finally {
      waiting.remove(token);
      // The request's handles keep their variables until the attempt holds them.
      Reference.reachabilityFence(request);
    }
  }

  void cancel(long job) {
    try {
      Native.submit(client, newToken(), Encoder.request("cancel", job)); // No one needs the reply.
    } catch (TesselException closedAlready) {
      // Closing the connection has ended every wait too.
    }
  }

  void close() {
    Native.close(client);
    closed.join();
  }

  private byte[] await(CompletableFuture<byte[]> completion, long job) {
    try {
      return completion.get();
    } catch (InterruptedException | ExecutionException interrupted) {
      cancel(job);
      Thread.currentThread().interrupt();
      return completion.join();
    }
  }

  private void deliver(long token, byte[] reply) {
    CompletableFuture<byte[]> completion = waiting.get(token);
    if (completion != null) {
      completion.complete(reply);
    }
  }

  private void pump() {
    // No virtual thread may do this, because every carrier may be busy, or pinned by a waiting
    // call.
    Native.pump(client, batch -> Native.forEachReply(batch, this::deliver));
    closed.complete(null);
  }
}
