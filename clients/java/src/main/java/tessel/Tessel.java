package tessel;

import static tessel.TesselException.Kind.CANCELLED;
import static tessel.TesselException.Kind.MISUSE;

import java.lang.reflect.Type;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import tessel.Encoder.Encoded;

/**
 * A connection to a Tessel cluster: distributed, durable software transactional memory.
 *
 * <p>Any number of threads may use it at once, and a virtual thread that waits holds no platform
 * thread. If its node goes away it connects to another, and its transactions carry on. To cancel a
 * call, interrupt its thread.
 */
public final class Tessel implements AutoCloseable {
  private static final int FIRST_CHUNK = 64;
  private static final int CHECKED_CHUNK = 1000;
  private static final ThreadLocal<Boolean> IN_BODY = ThreadLocal.withInitial(() -> false);

  private final Connection connection;
  private final int home;
  private final Duration timeout;
  private final String name;

  private Tessel(Connection connection, int home, Duration timeout, String name) {
    this.connection = connection;
    this.home = home;
    this.timeout = timeout;
    this.name = name;
  }

  /** Connects to one of the addresses that answers, or with none to $TESSEL_ADDRESS. */
  public static Tessel connect(String... addresses) {
    Connection connection = new Connection();
    try {
      Tessel unconnected = new Tessel(connection, 0, null, null);
      int home = unconnected.ask(Integer.class, "connect", (Object[]) addresses);
      return new Tessel(connection, home, null, null);
    } catch (RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Has this process use TLS, with a folder from {@code tessel certs}, in place of $TESSEL_TLS.
   * Call it before the first connection.
   */
  public static void useIdentity(Path folder) {
    Native.askProcess(Object.class, "use_identity", folder.toString());
  }

  /** The same connection, but each call through it gives up after {@code timeout}. */
  public Tessel within(Duration timeout) {
    return new Tessel(connection, home, timeout, name);
  }

  /**
   * The same connection, but {@code tessel top} and metrics show its calls under {@code name}. By
   * default a call is named after its body's class, or for a lambda the method that first runs it.
   * A name is for a kind of call, so put no id in it.
   */
  public Tessel named(String name) {
    return new Tessel(connection, home, timeout, Objects.requireNonNull(name));
  }

  /**
   * Runs {@code body} as one transaction, and returns its result once that is on disk.
   *
   * <p>The body may run many times. If it throws, nothing is applied.
   *
   * @throws TesselException if nothing was applied
   * @throws InDoubtException if a timeout, an interrupt or {@link #close} came while a commit was
   *     on its way, or if an operator has declared this process gone
   */
  public <T, X extends Exception> T atomically(Body<T, X> body) throws X {
    return atomically(body.getClass(), body);
  }

  /**
   * Under overload, calls take turns by {@code code}, which is the class of the caller's lambda.
   */
  private <T, X extends Exception> T atomically(Class<?> code, Body<T, X> body) throws X {
    refuseNesting();
    long call = newJob();
    long start = System.nanoTime();
    String shown = name == null ? CallNames.of(code) : name;
    List<Object> next =
        connection.ask(call, call, List.class, "begin", seconds(timeout), code.hashCode(), shown);
    boolean mayWait = true;
    while (true) {
      Attempt attempt = new Attempt(connection, call, next);
      NewThreads threads = new NewThreads();
      T result;
      try {
        IN_BODY.set(true);
        result = threads.watch(body, new Tx(attempt, null));
      } catch (Throwable failure) {
        IN_BODY.set(false);
        if ((next = attempt.end("failed")) == null) {
          throw failure;
        }
        continue;
      }
      IN_BODY.set(false);
      if (mayWait && threads.await(NewThreads.patience(start, timeout))) {
        // The wait may cause a conflict, so a rerun does not wait for the same harmless work.
        mayWait = attempt.wasRefused();
      }
      if ((next = attempt.end("returned")) == null) {
        attempt.runActions();
        return result;
      }
    }
  }

  /** As {@link #atomically}, for a body with no result. */
  public <X extends Exception> void run(Body.Statement<X> body) throws X {
    atomically(
        body.getClass(),
        tx -> {
          body.run(tx);
          return null;
        });
  }

  /**
   * Runs {@code read} once, on one state of the whole cluster. That state has every commit that
   * returned before this call.
   *
   * <p>Any method that only reads can take the snapshot for its {@code tx}. It takes no locks and
   * has no limit of size, and can {@link Tx#scan(TMap) scan} whole collections. Since {@code read}
   * never runs again, it may have side effects. Reads fail with {@link
   * TesselException.Kind#SNAPSHOT_LOST} after five minutes, if a node that has part of the snapshot
   * fails, or if the snapshot keeps too much memory that has since been overwritten.
   */
  public <T, X extends Exception> T snapshot(Body<T, X> read) throws X {
    return snapshot(null, read);
  }

  /** As {@link #snapshot(Body)}, with a {@code lifetime} of up to an hour. */
  public <T, X extends Exception> T snapshot(Duration lifetime, Body<T, X> read) throws X {
    refuseNesting();
    long call = newJob();
    List<Object> only =
        connection.ask(call, call, List.class, "snapshot", seconds(timeout), seconds(lifetime));
    Attempt attempt = new Attempt(connection, call, only);
    T result;
    try {
      result = read.run(new Tx(attempt, null));
    } catch (Throwable failure) {
      try {
        attempt.end("failed");
      } catch (TesselException e) {
        if (failure instanceof Retry) {
          throw e;
        }
        failure.addSuppressed(e); // It may be the doubt of a call.
      }
      throw failure;
    }
    attempt.end("returned");
    attempt.runActions();
    return result;
  }

  /**
   * Inserts any number of entries, in many transactions, and returns how many there were. For a
   * stream, pass {@code stream::iterator}.
   *
   * <p>Now and then it tells {@code progress} how many of the first entries are on disk. A load is
   * not atomic. If it fails, those entries stay, and so may some later ones. It is safe to go on
   * from that count, which a {@link PartlyLoaded} gives. If a key comes twice, its last value wins.
   */
  public <K, V> long load(
      TMap<K, V> map, Iterable<Map.Entry<K, V>> entries, LongConsumer progress) {
    long[] loaded = {0};
    try {
      refuseNesting();
      return loadChunks(map, entries, count -> progress.accept(loaded[0] = count));
    } catch (TesselException e) {
      throw new PartlyLoaded(loaded[0], e);
    } catch (PartlyLoaded e) {
      throw new PartlyLoaded(loaded[0], e.getCause(), e.inDoubt().toArray(String[]::new));
    } catch (RuntimeException e) {
      e.addSuppressed(new PartlyLoaded(loaded[0], null));
      throw e;
    }
  }

  private <K, V> long loadChunks(
      TMap<K, V> map, Iterable<Map.Entry<K, V>> entries, LongConsumer progress) {
    long start = System.nanoTime();
    long loaded = 0;
    int length = FIRST_CHUNK;
    for (var rest = entries.iterator(); rest.hasNext(); ) {
      List<Map.Entry<Encoded, Encoded>> chunk = new ArrayList<>();
      try {
        while (chunk.size() < length && rest.hasNext()) {
          Map.Entry<K, V> entry = rest.next(); // An iterator may refill this, or any part of it.
          chunk.add(
              Map.entry(
                  Encoded.of(map.checkedKey(entry.getKey())),
                  Encoded.of(map.checked(entry.getValue(), 1))));
        }
        Tessel timed =
            timeout == null ? this : within(timeout.minusNanos(System.nanoTime() - start));
        length = timed.store(map, chunk);
      } finally {
        for (var entry : chunk) {
          entry.getKey().handles().forEach(Handle::close);
          entry.getValue().handles().forEach(Handle::close);
        }
      }
      loaded += chunk.size();
      progress.accept(loaded);
    }
    return loaded;
  }

  /**
   * Changes an ordered map while it is in use, and returns whether there was anything to do.
   *
   * <p>If a record does not fit, {@link TesselException.Kind#MISUSE} names it, and the map stays as
   * it was. After {@link PartlyAltered} the alteration may be under way. Then make the same call
   * again, or {@linkplain Alteration#resume resume} or {@linkplain Alteration#cancel cancel} it.
   */
  public boolean alter(TOrderedMap<?, ?> map, Alteration alteration) {
    refuseNesting();
    Class<?> records = Decoder.raw(map.content(1));
    List<String> decimals = Schema.decimalsIn(records);
    return ask(
        Boolean.class, "alter", map, alteration.options(), decimals, Schema.namesIn(records));
  }

  /** Stores one chunk of a load, and returns how many entries the next should have. */
  private int store(TMap<?, ?> map, List<Map.Entry<Encoded, Encoded>> chunk) {
    try {
      List<?> keys = chunk.stream().map(Map.Entry::getKey).toList();
      List<?> values = chunk.stream().map(Map.Entry::getValue).toList();
      var records = chunk.stream().flatMap(it -> it.getValue().records().stream()).toList();
      if (UnknownFields.objectionTo(records) == null) {
        String verb = records.isEmpty() ? "load" : "load_new";
        Integer next = ask(Integer.class, verb, map, keys, values);
        if (next != null) {
          return next;
        }
      }
      // Only this package can see that a record would replace one that has more fields.
      atomically(tx -> map.insertAll(tx, keys, values));
      return CHECKED_CHUNK;
    } catch (TesselException e) {
      if (e.kind() != TesselException.Kind.TOO_LARGE || chunk.size() == 1) {
        throw e;
      }
      store(map, chunk.subList(0, chunk.size() / 2));
      return store(map, chunk.subList(chunk.size() / 2, chunk.size()));
    }
  }

  /**
   * Opens the consumer with this name, to follow the changes {@code of} some variables, or else of
   * everything. A new consumer starts now, and any other at its saved position. With a null name it
   * saves nothing.
   *
   * <p>Each host keeps up to 256 MiB of changes for a consumer. It fails with {@link
   * TesselException.Kind#FEED_LOST} if it falls further behind, or is opened again elsewhere.
   */
  public Feed feed(String name, Handle... of) {
    return openFeed(name, null, of);
  }

  /**
   * As {@link #feed(String, Handle...)}, with another limit on what each host keeps for a new
   * consumer.
   */
  public Feed feed(String name, long keepBytes, Handle... of) {
    return openFeed(name, keepBytes, of);
  }

  /** Ends the consumer with this name, if there is one, so that nothing is kept for it. */
  public void dropFeed(String name) {
    refuseNesting();
    ask(Object.class, "feed.drop", name);
  }

  private Feed openFeed(String name, Long keepBytes, Handle[] of) {
    refuseNesting();
    return new Feed(this, this.<Long>ask(Long.class, "feed.open", name, List.of(of), keepBytes));
  }

  static void refuseNesting() {
    if (IN_BODY.get()) {
      throw new TesselException(MISUSE, "a transaction was started inside another; use its tx");
    }
  }

  /** The host on which variables are made, unless {@link Tx#on} names another. */
  public int home() {
    return home;
  }

  /** The hosts that variables can be made on. */
  public List<Integer> hosts() {
    return ask(TypeOf.generic(List.class, Integer.class), "hosts");
  }

  /** Makes a new, empty host, for variables that are used together. It is never deleted. */
  public int newHost() {
    return ask(Integer.class, "new_host");
  }

  /**
   * Whether the commit of an {@link InDoubtException} was applied. Any process may ask.
   *
   * @throws ForgottenException if the process that made the commit has been gone for some minutes
   */
  public boolean resolve(String id) {
    return resolving(Boolean.class, "resolve", id);
  }

  /** An interrupt or a closed connection must not say that the commit was not applied. */
  private <T> T resolving(Class<T> result, String verb, String id) {
    try {
      return ask(result, verb, id);
    } catch (TesselException e) {
      throw switch (e.kind()) {
        case TIMEOUT, CANCELLED, CLOSED -> new InDoubtException(id);
        default -> e;
      };
    }
  }

  /**
   * As {@link #resolve}, but empty if the commit was not applied. Otherwise it has the results of
   * the commit's {@link Later} operations, in the order in which the body made them.
   */
  public Optional<List<Result>> resolveWithResults(String id) {
    List<?> reply = resolving(List.class, "resolve_with_results", id);
    return Optional.ofNullable(reply).map(Result::listOf);
  }

  /** A reference as text, which keeps its variable for {@code life} whoever else holds it. */
  public String export(Handle handle, Duration life) {
    return ask(String.class, "export", handle, seconds(life));
  }

  /** The handle that was exported as {@code text}. It is not found once that has expired. */
  public <H extends Handle> H importHandle(String text, TypeOf<H> type) {
    Map.Entry<Handle, Long> held =
        ask(TypeOf.generic(Map.Entry.class, Handle.class, Long.class), "import", text);
    Native.askProcess(Object.class, "release", held.getValue());
    try (Handle untyped = held.getKey()) {
      return untyped.as(type);
    }
  }

  /** Ends the connection. Calls that are waiting fail as closed, or in doubt. */
  @Override
  public void close() {
    connection.close();
  }

  static Double seconds(Duration span) {
    return span == null ? null : span.getSeconds() + span.getNano() / 1e9;
  }

  /** Makes a request that is not part of a transaction. */
  <T> T ask(Type result, String verb, Object... arguments) {
    Stream<Object> head = Stream.of(verb, seconds(timeout));
    long job = newJob();
    return connection.ask(
        job, job, result, Stream.concat(head, Arrays.stream(arguments)).toArray());
  }

  private long newJob() {
    if (Thread.currentThread().isInterrupted()) {
      throw new TesselException(CANCELLED, "the thread was interrupted");
    }
    return connection.newToken();
  }
}
