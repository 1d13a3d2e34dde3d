package tessel;

import java.lang.reflect.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One attempt at a transaction, lent to its body, for that thread alone.
 *
 * <p>All that is read through it comes from one state of the whole cluster. Writes are kept until
 * the commit. Any method that takes a {@code Tx} composes with any other.
 *
 * <p>A variable is made on the connection's home, and exists once the transaction commits. For
 * contents of a generic type, follow with {@link Handle#as}.
 */
public final class Tx {
  /**
   * What runs in place of a branch that threw.
   *
   * @param <E> what was thrown
   * @param <T> its result
   * @param <X> the checked exception that it may throw
   */
  @FunctionalInterface
  public interface Handler<E, T, X extends Exception> {
    /** Runs once the branch's writes have been undone. */
    T run(Tx tx, E caught) throws X;
  }

  private final Attempt attempt;
  private final Integer host;

  Tx(Attempt attempt, Integer host) {
    this.attempt = attempt;
    this.host = host;
  }

  /** How many times the body has been run in this call, this time included. */
  public int attempt() {
    return attempt.number;
  }

  /** Why this attempt runs: "first", "conflict" or "woken". */
  public String reason() {
    return attempt.reason;
  }

  /**
   * Abandons this attempt, and parks the transaction until a commit changes something that it read.
   * Inside {@link #orElse} it abandons only the branch. It never returns.
   */
  public <T> T retry() {
    return ask(Object.class, "retry");
  }

  /** Retries unless {@code condition} holds. */
  public void check(boolean condition) {
    if (!condition) {
      retry();
    }
  }

  /**
   * Runs {@code first}, and if that retries, undoes its writes and runs the next, and so on. If all
   * retry, a change to what any of them read wakes the transaction.
   */
  @SafeVarargs
  public final <T, X extends Exception> T orElse(Body<T, X> first, Body<T, X>... others) throws X {
    Body<T, X> choice = first;
    for (Body<T, X> other : others) {
      Body<T, X> earlier = choice;
      choice = tx -> attempt.<T, X>branch(tx, earlier, _ -> "if_retried", _ -> other);
    }
    return choice.run(this);
  }

  /**
   * Runs {@code body}, and if that throws an {@code E}, undoes its writes and runs {@code handler}.
   * A plain {@code try} would keep those writes. Retries and conflicts pass through.
   */
  public <T, E extends Exception, X extends Exception> T catching(
      Class<E> type, Body<T, E> body, Handler<E, T, X> handler) throws X {
    // Every checked exception of the body is an E, and so is caught unless the attempt is over.
    @SuppressWarnings("unchecked")
    Body<T, X> handled = (Body<T, X>) (Body<T, ?>) body;
    return attempt.<T, X>branch(
        this,
        handled,
        thrown -> type.isInstance(thrown) ? "if_failed" : "never",
        thrown -> tx -> handler.run(tx, type.cast(thrown)));
  }

  /**
   * Has {@code action} run once, after the commit and before the call returns. Like a write, it is
   * dropped with an attempt or branch that is abandoned. It does not run if the call ends in doubt.
   * If it throws, that is only logged.
   */
  public void afterCommit(Runnable action) {
    attempt.afterCommit(action);
  }

  /**
   * Lets the rest of this attempt write the classes that this process has read with a loss.
   *
   * <p>A newer program may have added fields to a record. A program can read it without them, but
   * any later write of that class by the process fails its call with {@code MISUSE}. So it does
   * once the class has changed anything else that was stored, as by rounding a float to 32 bits.
   *
   * <p>Call this first to remove a field on purpose. To keep such fields, see {@link
   * Field#UNKNOWN}.
   */
  public void dropUnknownFields() {
    ask(Object.class, "drop_unknown_fields");
  }

  /** Reads variables in one round, whichever hosts they are on. All must hold the same type. */
  public <T> List<T> readVars(List<TVar<T>> vars) {
    Object[] all = vars.toArray();
    Type content = itemsOf(all);
    if (Arrays.stream(all)
        .anyMatch(it -> Decoder.raw(((Handle) it).content(0)) != Decoder.raw(content))) {
      throw new TesselException(
          TesselException.Kind.MISUSE, "these variables hold different types; read each by itself");
    }
    return ask(TypeOf.generic(List.class, content), "read_many", all);
  }

  /** Reads counters in one round, whichever hosts they are on. */
  public List<Long> readCounters(List<TCounter> counters) {
    return ask(List.class, "read_many", counters.toArray());
  }

  /** The same attempt, but making its variables on {@code host}: {@code tx.on(host).var(0)}. */
  public Tx on(int host) {
    return new Tx(attempt, host);
  }

  /**
   * Makes a variable, which holds values of the class of {@code value}. If that class does not show
   * what {@code T} is, as for a collection or a record that implements an interface, give the type
   * with {@link Handle#as}. Reading is otherwise a {@code MISUSE}.
   */
  public <T> TVar<T> var(T value) {
    return create(TypeOf.generic(TVar.class, classOf(value)), "var", declared(value));
  }

  /** Makes a counter. */
  public TCounter counter(long count) {
    return create(TCounter.class, "counter", count);
  }

  /** Makes an empty bag. */
  public <T> TBag<T> bag(Class<T> items) {
    return create(TypeOf.generic(TBag.class, items), "bag");
  }

  /** Makes a bag with room for {@code capacity} items. */
  public <T> TBoundedBag<T> boundedBag(Class<T> items, long capacity) {
    return create(TypeOf.generic(TBoundedBag.class, items), "bounded_bag", capacity);
  }

  /**
   * Makes an empty work queue. A job that has been claimed {@code maxTries} times without being
   * finished goes to its dead letters.
   */
  public <T> TWorkQueue<T> workQueue(Class<T> jobs, int maxTries) {
    return create(TypeOf.generic(TWorkQueue.class, jobs), "work_queue", maxTries);
  }

  /** Makes a timer that is not armed. {@link Target#putLater} makes one that is. */
  public TTimer timer() {
    return create(TTimer.class, "timer");
  }

  /** Makes an unbounded queue. */
  public <T> TQueue<T> queue(Class<T> items) {
    return create(TypeOf.generic(TQueue.class, items), "queue");
  }

  /** Makes a queue with room for {@code capacity} items. */
  public <T> TQueue<T> queue(Class<T> items, long capacity) {
    return create(TypeOf.generic(TQueue.class, items), "bounded_queue", capacity);
  }

  /** Makes {@code length} variables that each hold {@code fill}, as quickly as it makes one. */
  public <T> TArray<TVar<T>> array(long length, T fill) {
    Type element = TypeOf.generic(TVar.class, classOf(fill));
    return create(TypeOf.generic(TArray.class, element), "array", length, declared(fill));
  }

  /** As {@link #array}, but of counters. */
  public TArray<TCounter> counters(long length, long fill) {
    return create(TArray.class, "counters", length, fill);
  }

  /** Makes an empty map. */
  public <K, V> TMap<K, V> map(Class<K> keys, Class<V> values) {
    return create(TypeOf.generic(TMap.class, keys, values), "map");
  }

  /**
   * As {@link #map}, but its entries are spread evenly over {@code hosts}. If that is null, a
   * spread collection of any kind lies on every host, and follows the cluster as that grows.
   */
  public <K, V> TMap<K, V> spreadMap(List<Integer> hosts, Class<K> keys, Class<V> values) {
    return create(TypeOf.generic(TMap.class, keys, values), "spread_map", hosts);
  }

  /** As {@link #map}, for records in which the named fields are counters. */
  public <K, V> TRecordMap<K, V> recordMap(Class<K> keys, Class<V> values, List<String> counters) {
    return create(
        TypeOf.generic(TRecordMap.class, keys, values),
        "record_map",
        counters,
        Schema.namesIn(values));
  }

  /** As {@link #recordMap}, but its records are spread evenly over {@code hosts}. */
  public <K, V> TRecordMap<K, V> spreadRecordMap(
      List<Integer> hosts, Class<K> keys, Class<V> values, List<String> counters) {
    Type type = TypeOf.generic(TRecordMap.class, keys, values);
    return create(type, "spread_record_map", hosts, counters, Schema.namesIn(values));
  }

  /** Makes a map that is sorted by its keys, and by the indexes in {@code schema}. */
  public <K, V> TOrderedMap<K, V> orderedMap(Class<K> keys, Class<V> values, Schema schema) {
    Type type = TypeOf.generic(TOrderedMap.class, keys, values);
    return create(
        type,
        "ordered_map",
        schema.indexes(),
        schema.counters(),
        schema.numbers(),
        Schema.namesIn(values),
        schema.prefixLength(),
        List.of(),
        Schema.decimalsIn(values));
  }

  /** As {@link #orderedMap}, but its entries are spread evenly over {@code hosts}. */
  public <K, V> TOrderedMap<K, V> spreadOrderedMap(
      List<Integer> hosts, Class<K> keys, Class<V> values, Schema schema) {
    Type type = TypeOf.generic(TOrderedMap.class, keys, values);
    return create(
        type,
        "spread_ordered_map",
        hosts,
        schema.indexes(),
        schema.counters(),
        schema.numbers(),
        Schema.namesIn(values),
        schema.prefixLength(),
        List.of(),
        Schema.decimalsIn(values));
  }

  /**
   * Makes a variable with a copy on each of {@code hosts}. Any other host gets its copy when a
   * transaction there first reads the variable, up to 1,000 copies in all.
   */
  public <T> TCopied<T> copied(List<Integer> hosts, T value) {
    return create(TypeOf.generic(TCopied.class, classOf(value)), "copied", hosts, declared(value));
  }

  /** As {@link #array}, but spread over {@code hosts}. */
  public <T> TSpreadArray<TVar<T>> spreadArray(List<Integer> hosts, long length, T fill) {
    Type element = TypeOf.generic(TVar.class, classOf(fill));
    return create(
        TypeOf.generic(TSpreadArray.class, element), "spread_array", hosts, length, declared(fill));
  }

  /** As {@link #counters}, but spread over {@code hosts}. */
  public TSpreadArray<TCounter> spreadCounters(List<Integer> hosts, long length, long fill) {
    return create(TSpreadArray.class, "spread_counters", hosts, length, fill);
  }

  /** Makes a full box. */
  public <T> TMVar<T> mvar(T value) {
    return create(TypeOf.generic(TMVar.class, classOf(value)), "mvar", declared(value));
  }

  /** Makes an empty box. */
  public <T> TMVar<T> emptyMVar(Class<T> values) {
    return create(TypeOf.generic(TMVar.class, values), "mvar");
  }

  /** Makes a channel that is also its own first reader. */
  public <T> TChan<T> chan(Class<T> items) {
    return create(TypeOf.generic(TChan.class, items), "chan");
  }

  /** Makes a channel that is only for writing and for making readers. */
  public <T> TChan<T> broadcastChan(Class<T> items) {
    return create(TypeOf.generic(TChan.class, items), "broadcast_chan");
  }

  /** Makes a semaphore. */
  public TSem sem(long units) {
    return create(TSem.class, "sem", units);
  }

  /** Gives {@code handle} a name, which keeps it. It fails if another variable has that name. */
  public void register(String name, Handle handle) {
    ask(Object.class, "name.register", name, handle);
  }

  /** Gives {@code handle} a name, and returns whatever had that name before. */
  public Optional<Handle> replace(String name, Handle handle) {
    return Optional.ofNullable(ask(Handle.class, "name.replace", name, handle));
  }

  /** Frees a name and returns what had it. It fails if nothing did. */
  public Handle unregister(String name) {
    return ask(Handle.class, "name.unregister", name);
  }

  /** What has this name: {@code TBag<Job> jobs = tx.lookup("jobs", new TypeOf<>() {})}. */
  public <H extends Handle> H lookup(String name, TypeOf<H> type) {
    return ask(type.type, "name.lookup", name);
  }

  /** As {@link #lookup}, but retries while nothing has the name. */
  public <H extends Handle> H waitFor(String name, TypeOf<H> type) {
    return ask(type.type, "name.wait_for", name);
  }

  /** The names that start with {@code prefix}. This conflicts with every change to any name. */
  public Map<String, Handle> names(String prefix) {
    return ask(Map.class, "name.names", prefix);
  }

  /** This snapshot has exactly the transactions that a {@link Feed} has up to this position. */
  public String position() {
    return ask(String.class, "position");
  }

  /** Each entry that a map has in this snapshot, in no order. */
  public <K, V> Iterable<Map.Entry<K, V>> scan(TMap<K, V> map) {
    return Scan.ofEntries(this, map);
  }

  /** Each item that a bag has in this snapshot. */
  public <T> Iterable<T> scan(TBag<T> bag) {
    return Scan.ofItems(this, bag, bag.content(0));
  }

  /** Each item that a bounded bag has in this snapshot. */
  public <T> Iterable<T> scan(TBoundedBag<T> bag) {
    return Scan.ofItems(this, bag, bag.content(0));
  }

  /** Each item that a queue has in this snapshot, in order. */
  public <T> Iterable<T> scan(TQueue<T> queue) {
    return Scan.ofItems(this, queue, queue.content(0));
  }

  /** Each index of an array with its value in this snapshot, in order. */
  public <T> Iterable<Map.Entry<Long, T>> scanVars(TArray<TVar<T>> array) {
    return Scan.ofElements(this, array);
  }

  /** The same for a spread array, in no order. */
  public <T> Iterable<Map.Entry<Long, T>> scanVars(TSpreadArray<TVar<T>> array) {
    return Scan.ofElements(this, array);
  }

  /** Each index of an array with its count in this snapshot, in order. */
  public Iterable<Map.Entry<Long, Long>> scanCounters(TArray<TCounter> array) {
    return Scan.ofElements(this, array);
  }

  /** The same for a spread array, in no order. */
  public Iterable<Map.Entry<Long, Long>> scanCounters(TSpreadArray<TCounter> array) {
    return Scan.ofElements(this, array);
  }

  /**
   * Takes from the first of the sources that has an item, or retries if none has.
   *
   * <p>Their host chooses the item as it commits, so takers never conflict. The first few sources
   * may be on another host than the rest, as a rush queue for all workers is.
   */
  public <T> Later<T> takeLater(List<? extends Target<T>> sources) {
    Object[] all = sources.toArray();
    return later(itemsOf(all), "take_later", all);
  }

  /** As {@link #takeLater}, but claims a job as {@link TWorkQueue#claim} does. */
  public <T> Later<Claim<T>> claimLater(List<TWorkQueue<T>> queues, Duration duration) {
    List<Object> arguments = new ArrayList<>(queues);
    Type job = itemsOf(arguments.toArray());
    arguments.addFirst(Tessel.seconds(duration));
    return later(job, "claim_later", arguments.toArray());
  }

  <T> Later<T> later(Type item, String verb, Object... arguments) {
    return attempt.later(item, verb, arguments);
  }

  /** The type of what the first holds. The native library refuses a take that has no sources. */
  private static Type itemsOf(Object[] sources) {
    return sources.length > 0 && sources[0] instanceof Handle it ? it.content(0) : Object.class;
  }

  <T> T ask(Type result, String verb, Object... arguments) {
    return attempt.ask(result, verb, arguments);
  }

  private <H> H create(Type type, String kind, Object... contents) {
    List<Object> arguments = new ArrayList<>(Arrays.asList(kind, host));
    Collections.addAll(arguments, contents);
    H handle = ask(type, "new", arguments.toArray());
    if (arguments.getLast() instanceof Encoder.Declared(Object first, Type declared)
        && declared == Decoder.Unknown.class) {
      attempt.awaitType((Handle) handle, first);
    }
    return handle;
  }

  private static Object declared(Object value) {
    return new Encoder.Declared(value, classOf(value));
  }

  /** The type that {@code value} must have been declared with, as far as its class shows that. */
  private static Type classOf(Object value) {
    return switch (value) {
      case Handle handle -> handle.type();
      case Enum<?> constant -> constant.getDeclaringClass();
      case Record _ when isWholeType(value.getClass()) -> value.getClass();
      case Number _, String _, Boolean _, byte[] _ -> value.getClass();
      case Object _ when Codec.of(value.getClass()) != null -> value.getClass();
      case null, default -> Decoder.Unknown.class;
    };
  }

  /** Whether a record implements an interface of the program's own. */
  static boolean isOneCase(Class<?> record) {
    return !Arrays.stream(record.getInterfaces()).allMatch(it -> it.getName().startsWith("java."));
  }

  private static boolean isWholeType(Class<?> record) {
    return record.getTypeParameters().length == 0 && !isOneCase(record);
  }
}
