package tessel.programs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessel.Body;
import tessel.Claim;
import tessel.Delay;
import tessel.Due;
import tessel.Field;
import tessel.Guard;
import tessel.Handle;
import tessel.InDoubtException;
import tessel.Later;
import tessel.PartlyAltered;
import tessel.PartlyLoaded;
import tessel.Range;
import tessel.Result;
import tessel.Schema;
import tessel.TArray;
import tessel.TBag;
import tessel.TBoundedBag;
import tessel.TCounter;
import tessel.TMVar;
import tessel.TMap;
import tessel.TOrderedMap;
import tessel.TQueue;
import tessel.TRecordMap;
import tessel.TSpreadArray;
import tessel.TVar;
import tessel.TWorkQueue;
import tessel.Tessel;
import tessel.TesselException;
import tessel.Tx;
import tessel.TypeOf;

/** Runs the conformance suite's expressions on this package. clients/conformance defines them. */
@SuppressWarnings({"unchecked", "rawtypes"})
public final class Driver {
  /** An error that a body throws itself. */
  static final class Thrown extends RuntimeException {}

  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_LONG_FOR_INTS);
  private static final TypeOf<Handle> ANY = new TypeOf<>() {};
  private static final Map<String, String> RENAMED =
      Map.of("len", "size", "wait", "acquire", "signal", "release");

  private static final Map<Object, Object> variables = Collections.synchronizedMap(new HashMap<>());
  private static final Map<Object, Thread> commands = new ConcurrentHashMap<>();
  private static final List<Object> notes = new CopyOnWriteArrayList<>();
  private static volatile Tessel tessel;
  private static volatile Tx keptTx;

  static Object eval(Tx tx, Object expression) {
    return expression instanceof List<?> call
        ? form(tx, (String) call.getFirst(), call.subList(1, call.size()).toArray())
        : expression;
  }

  static Body<Object, RuntimeException> branch(Object expression) {
    return tx -> eval(tx, expression);
  }

  /** The expressions that decide when their arguments are evaluated. */
  static Object form(Tx tx, String name, Object[] args) {
    return switch (name) {
      case "atomically" ->
          (args.length > 1 ? tessel.within(seconds(args[1])) : tessel).atomically(branch(args[0]));
      case "snapshot" ->
          args.length > 1
              ? tessel.snapshot(seconds(args[1]), branch(args[0]))
              : tessel.snapshot(branch(args[0]));
      case "other_code" -> tessel.atomically(t -> eval(t, args[0]));
      case "named" -> tessel.named((String) args[0]).atomically(branch(args[1]));
      case "or_else" ->
          tx.<Object, RuntimeException>orElse(
              branch(args[0]), Stream.of(args).skip(1).map(Driver::branch).toArray(Body[]::new));
      case "catch" -> tx.catching(Thrown.class, t -> eval(t, args[0]), (t, _) -> eval(t, args[1]));
      case "try" -> {
        try {
          yield eval(tx, args[0]);
        } catch (Throwable error) {
          yield kindOf(error);
        }
      }
      case "in_thread" -> CompletableFuture.supplyAsync(() -> eval(tx, args[0])).join();
      case "in_background" -> {
        Thread.startVirtualThread(() -> eval(tx, args[0]));
        yield null;
      }
      case "repeat" -> {
        for (long i = 0; i < (Long) args[0]; i++) {
          variables.put("i", i);
          eval(tx, args[1]);
        }
        yield null;
      }
      case "on" -> eval(tx.on(((Number) eval(tx, args[0])).intValue()), args[1]);
      case "with_kept_tx" -> eval(keptTx, args[0]);
      default -> function(tx, name, Stream.of(args).map(arg -> eval(tx, arg)).toArray());
    };
  }

  static Object function(Tx tx, String name, Object[] args) {
    Object first = args.length > 0 ? args[0] : null;
    return switch (name) {
      case "do" -> args[args.length - 1];
      case "list", "together" -> Arrays.asList(args);
      case "map" -> {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int i = 0; i < args.length; i += 2) {
          map.put(args[i], args[i + 1]);
        }
        yield map;
      }
      case "int" -> {
        BigInteger number = new BigInteger((String) first);
        yield number.bitLength() < Long.SIZE ? (Object) number.longValue() : number;
      }
      case "bytes" -> HexFormat.of().parseHex((String) first);
      case "set" -> Set.of(args);
      case "float" -> Double.valueOf((String) first);
      case "instant" -> OffsetDateTime.parse((String) first);
      case "decimal" -> new BigDecimal((String) first);
      case "cyclic" -> {
        List<Object> list = new ArrayList<>();
        list.add(list);
        yield list;
      }
      case "unstorable" -> Thread.currentThread();
      case "get" -> variables.get(first);
      case "let" -> {
        variables.put(first, args[1]);
        yield args[1];
      }
      case "plus" -> (Long) first + (Long) args[1];
      case "equal" -> Objects.equals(first, args[1]);
      case "item" ->
          (first instanceof Map.Entry it ? Arrays.asList(it.getKey(), it.getValue()) : (List) first)
              .get(((Long) args[1]).intValue());
      case "count" -> (long) ((List) first).size();
      case "notes" -> List.copyOf(notes);

      case "position" -> tx.position();
      case "feed.open",
          "feed.read",
          "feed.position",
          "feed.save",
          "feed.save_in",
          "feed.seek",
          "feed.close",
          "feed.drop" ->
          Feeds.call(tessel, tx, name, args);
      case "hosts" -> tessel.hosts();
      case "new_host" -> tessel.newHost();
      case "resolve" -> tessel.resolve((String) first);
      case "export" -> tessel.export((Handle) first, seconds(args[1]));
      case "import" -> tessel.importHandle((String) first, ANY);
      case "host_of" -> ((Handle) first).host();
      case "at" -> ((TArray) first).at((Long) args[1]);
      case "length" -> first instanceof TSpreadArray it ? it.length() : ((TArray) first).length();
      case "capacity" ->
          first instanceof TBoundedBag it
              ? it.capacity()
              : ((TQueue) first).capacity().orElseThrow();
      case "max_tries" -> ((TWorkQueue) first).maxTries();
      case "dead_letters" -> ((TWorkQueue) first).deadLetters();
      case "seconds" -> seconds(first);
      case "after" -> Due.after(seconds(first));
      case "at_time" -> Due.at(Instant.EPOCH.plus(seconds(first)));
      case "delay" -> new Delay(seconds(first));

      case "claim_id" -> ((TWorkQueue<?>) first).claim(tx, (Duration) args[1]).id();
      case "result_id" -> ((Claim<?>) ((Later<?>) first).get()).id();
      case "work-queue.submit",
          "work-queue.job",
          "work-queue.set_priority",
          "work-queue.counts",
          "work-queue.page" ->
          Jobs.call(tx, name, (TWorkQueue) first, args);
      case "only_claim" ->
          plain(
              tessel
                  .within((Duration) args[2])
                  .atomically(t -> ((TWorkQueue) first).claim(t, (Duration) args[1])));
      case "take_later" -> tx.takeLater((List) Arrays.asList(args));
      case "take_stock_later" ->
          tx.takeLater(List.of(((Handle) first).as(new TypeOf<TBag<Stock>>() {})));
      case "claim_later" ->
          tx.claimLater((List) Stream.of(args).skip(1).toList(), (Duration) first);
      case "add_later" -> {
        long min = (Long) Objects.requireNonNullElse(args[3], Long.MIN_VALUE);
        long max = (Long) Objects.requireNonNullElse(args[4], Long.MAX_VALUE);
        yield ((TVar) first)
            .addToFieldLater(tx, (List) args[2], Long.class, (Long) args[1], new Guard(min, max));
      }
      case "job_of" -> Later.jobOf((Later) first);
      case "result" -> plain(((Later) first).get());
      case "untyped" -> plain(((Later) first).untyped());
      case "resolved" ->
          tessel
              .resolveWithResults((String) first)
              .map(it -> it.stream().map(Driver::plain).toList())
              .orElse(null);

      case "fail" -> throw new Thrown();
      case "retry" -> tx.retry();
      case "attempt" -> (long) tx.attempt();
      case "reason" -> tx.reason();
      case "relist" -> Relist.of(tx, (Handle) first, (String) args[1], (String) args[2]);
      case "scan" -> scan(tx, (Handle) first);
      case "read_vars" -> tx.readVars((List) Arrays.asList(args));
      case "read_counters" -> tx.readCounters((List) Arrays.asList(args));
      case "lookup_bag" -> tx.lookup((String) first, new TypeOf<TBag<Object>>() {});
      case "name.lookup" -> tx.lookup((String) first, ANY);
      case "name.wait_for" -> tx.waitFor((String) first, ANY);
      case "name.replace" -> tx.replace((String) first, (Handle) args[1]).orElse(null);
      case "new.var" -> tx.var(first).as(ANY);
      case "new.array" -> tx.array((Long) first, args[1]).as(ANY);
      case "new.mvar" -> args.length == 0 ? tx.emptyMVar(Object.class) : tx.mvar(first).as(ANY);
      case "new.bag" -> tx.bag(Object.class);
      case "new.queue" -> tx.queue(Object.class);
      case "new.bounded_queue" -> tx.queue(Object.class, (Long) first);
      case "new.map" -> tx.map(Object.class, Object.class);
      case "new.bounded_bag" -> tx.boundedBag(Object.class, (Long) first);
      case "new.work_queue" -> tx.workQueue(Object.class, ((Long) first).intValue());
      case "new.spread_map" -> tx.spreadMap((List) first, Object.class, Object.class);
      case "new.spread_array" -> tx.spreadArray((List) first, (Long) args[1], args[2]).as(ANY);
      case "new.copied" -> tx.copied((List) first, args[1]).as(ANY);
      case "new.record_map" -> tx.recordMap(Object.class, Object.class, (List) first);
      case "new.spread_record_map" ->
          tx.spreadRecordMap((List) first, Object.class, Object.class, (List) args[1]);
      case "record-map.check_field" -> {
        var guard = new Guard((Long) args[3], (Long) args[4]);
        ((TRecordMap) first).checkField(tx, args[1], (String) args[2], guard);
        yield null;
      }
      case "get_many" ->
          ((TMap<Object, Object>) first)
              .getMany(tx, Stream.of(args).skip(1).toList()).stream()
                  .map(it -> it.stream().toList())
                  .toList();
      case "insert_many" ->
          ((TMap) first)
              .insertMany(
                  tx,
                  ((List<List<?>>) args[1])
                      .stream().map(it -> new SimpleEntry<>(it.get(0), it.get(1))).toList());
      case "schema" ->
          new Schema((Map) first, (List) args[1], args.length > 2 ? (List) args[2] : List.of())
              .partitionBy(args.length > 3 ? ((Number) args[3]).intValue() : 0);
      case "range" -> range((Map) first);
      case "alter" -> tessel.alter((TOrderedMap) first, Alterations.of((Map) args[1]));
      case "only" ->
          ((TOrderedMap) first).only(Object.class, ((List<String>) args[1]).toArray(String[]::new));
      case "new.ordered_map" -> tx.orderedMap(Object.class, Object.class, (Schema) first);
      case "new.spread_ordered_map" ->
          tx.spreadOrderedMap((List) first, Object.class, Object.class, (Schema) args[1]);
      case "record-map.field" ->
          ((TRecordMap) first).field(tx, args[1], (String) args[2], Object.class);
      case "record-map.field_many" ->
          ((TRecordMap) first).fieldMany(tx, (List) args[1], (String) args[2], Object.class);
      case "new.chan" -> tx.chan(Object.class);
      case "new.broadcast_chan" -> tx.broadcastChan(Object.class);
      default -> name.contains(".") ? operation(tx, name, args) : statement(tx, name, first, args);
    };
  }

  static Object statement(Tx tx, String name, Object first, Object[] args) {
    switch (name) {
      case "forget" -> {
        variables.remove(first);
        System.gc();
      }
      case "release" -> ((Handle) variables.get(first)).close();
      case "await_notes" -> {
        while (notes.size() < (Long) first) {
          LockSupport.parkNanos(5_000_000);
        }
      }
      case "note" -> notes.add(first);
      case "reset" -> {
        notes.clear();
        variables.clear();
      }
      case "cancel" -> commands.get(first).interrupt();
      case "use_identity" -> Tessel.useIdentity(Path.of((String) first));
      case "connect" -> tessel = Tessel.connect(Arrays.copyOf(args, args.length, String[].class));
      case "close" -> tessel.close();
      case "check" -> tx.check((Boolean) first);
      case "keep_tx" -> keptTx = tx;
      case "after_commit" -> tx.afterCommit(() -> notes.add(first));
      case "failing_action" ->
          tx.afterCommit(
              () -> {
                throw new NoClassDefFoundError();
              });
      case "increase" -> ((TVar<Object>) first).modify(tx, value -> (Long) value + (Long) args[1]);
      case "wrap" -> ((TVar<Object>) first).modify(tx, value -> List.of(value));
      case "drop_unknown_fields" -> tx.dropUnknownFields();
      case "older" -> storeStock(tx, (Handle) args[1], readStock(tx, (Handle) first), 1);
      case "take_parcel" ->
          keptParcel =
              (Boolean) args[1]
                  ? ((Handle) first).as(new TypeOf<TBag<RoomyParcel>>() {}).take(tx)
                  : ((Handle) first).as(new TypeOf<TBag<Parcel>>() {}).take(tx);
      case "put_parcel" -> putParcel(tx, (Handle) first);
      case "keep_older" -> keptStock = readStock(tx, (Handle) first);
      case "keep_result" -> keptStock = ((Later<Stock>) first).get();
      case "store_kept" -> storeStock(tx, (Handle) first, keptStock, (Long) args[1]);
      case "load" -> {
        long count = (Long) args[1];
        Stream<Map.Entry<Long, Object>> entries =
            LongStream.range(0, count)
                .mapToObj(
                    i ->
                        Map.entry(
                            i % (Long) args[2], args[3 + (int) (i * (args.length - 3) / count)]));
        tessel.load((TMap<Long, Object>) first, entries::iterator, notes::add);
      }
      case "wait_out" -> ((Delay) first).await(tx);
      default -> throw new IllegalArgumentException("there is no expression " + name);
    }
    return null;
  }

  static Range range(Map<String, Object> options) {
    Range range = options.get("index") instanceof String index ? Range.by(index) : Range.all();
    for (String name : options.keySet()) {
      Object given = options.get(name);
      range =
          switch (name) {
            case "start" -> range.start(given);
            case "after" -> range.after(given);
            case "before" -> range.before(given);
            case "through" -> range.through(given);
            case "equal" -> range.equal(given);
            case "prefix" -> range.prefix(given);
            case "reverse" -> range.reverse();
            case "limit" -> range.limit((Long) given);
            case "resume" -> range.resume((byte[]) given);
            default -> range;
          };
    }
    return range;
  }

  static List<Object> scan(Tx snapshot, Handle collection) {
    Iterable scan =
        switch (collection) {
          case TMap map -> snapshot.scan(map);
          case TBag bag -> snapshot.scan(bag);
          case TBoundedBag bag -> snapshot.scan(bag);
          case TArray array when array.id().contains("counter") -> snapshot.scanCounters(array);
          case TArray array -> snapshot.scanVars(array);
          case TSpreadArray array when array.id().contains("counter") ->
              snapshot.scanCounters(array);
          case TSpreadArray array -> snapshot.scanVars(array);
          default -> snapshot.scan((TQueue) collection);
        };
    List<Object> items = new ArrayList<>();
    scan.forEach(items::add);
    return items;
  }

  /** The record that {@code take_parcel} reads. */
  public record Parcel(
      long count, float weight, List<String> tags, byte[] seal, List<Parcel> parts) {}

  public record RoomyParcel(
      long count,
      float weight,
      List<String> tags,
      byte[] seal,
      List<RoomyParcel> parts,
      @Field(Field.UNKNOWN) Map<String, Object> unknown) {}

  static volatile Record keptParcel;

  static void putParcel(Tx tx, Handle to) {
    if (keptParcel instanceof Parcel it) {
      to.as(new TypeOf<TBag<Parcel>>() {})
          .put(tx, new Parcel(it.count + 1, it.weight, it.tags, it.seal, it.parts));
    } else if (keptParcel instanceof RoomyParcel it) {
      to.as(new TypeOf<TBag<RoomyParcel>>() {})
          .put(
              tx, new RoomyParcel(it.count + 1, it.weight, it.tags, it.seal, it.parts, it.unknown));
    }
  }

  /** The record that {@code older} reads. */
  public record Stock(long count, List<Stock> parts) {}

  static volatile Stock keptStock;

  static Stock readStock(Tx tx, Handle from) {
    return switch (from) {
      case TVar<?> _ -> from.as(new TypeOf<TVar<Stock>>() {}).read(tx);
      case TMap<?, ?> _ -> from.as(new TypeOf<TMap<Long, Stock>>() {}).waitFor(tx, 0L);
      default -> from.as(new TypeOf<TBag<Stock>>() {}).take(tx);
    };
  }

  static void storeStock(Tx tx, Handle to, Stock old, long more) {
    Stock stock = more == 0 ? old : new Stock(old.count() + more, old.parts());
    switch (to) {
      case TMVar<?> _ -> to.as(new TypeOf<TMVar<Stock>>() {}).write(tx, stock);
      case TVar<?> _ -> to.as(new TypeOf<TVar<Stock>>() {}).write(tx, stock);
      case TMap<?, ?> _ -> to.as(new TypeOf<TMap<Long, Stock>>() {}).insert(tx, 0L, stock);
      case TBag<?> _ -> to.as(new TypeOf<TBag<Stock>>() {}).put(tx, stock);
      default -> ((TCounter) to).add(tx, stock.count());
    }
  }

  /** Calls the method that has the name of the verb. */
  static Object operation(Tx tx, String name, Object[] args) {
    String verb = name.substring(name.indexOf('.') + 1);
    String wanted = RENAMED.getOrDefault(verb, verb.replace("_", ""));
    boolean hasTarget = !name.startsWith("new.") && !name.startsWith("name.");
    Object target = hasTarget ? args[0] : tx;
    if (hasTarget) {
      args[0] = tx;
    }
    Method method =
        Stream.of(target.getClass().getMethods())
            .filter(candidate -> candidate.getName().equalsIgnoreCase(wanted))
            .findAny()
            .orElseThrow();
    try {
      return switch (method.invoke(target, args)) {
        case Optional<?> found -> found.stream().toList();
        case TMap.Page<?, ?> page -> Arrays.asList(page.entries(), page.next());
        case TOrderedMap.RangePage<?, ?> page -> Arrays.asList(page.entries(), page.bookmark());
        case Claim<?> claim -> plain(claim);
        case null -> null;
        case Object other -> other;
      };
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) e.getCause();
    } catch (IllegalAccessException e) {
      throw new AssertionError(e);
    }
  }

  static Object plain(Object result) {
    return switch (result) {
      case Claim<?> it -> Arrays.asList(it.lease(), it.tries(), it.job());
      case Result it when it.tries() > 0 ->
          Arrays.asList(it.lease().orElseThrow(), it.tries(), it.as(Object.class));
      case Result it -> it.as(Object.class);
      case null, default -> result;
    };
  }

  static Duration seconds(Object seconds) {
    return Duration.ofMillis((long) (((Number) seconds).doubleValue() * 1000));
  }

  static Object render(Object value) {
    return switch (value) {
      case Handle handle -> List.of("handle", handle.id());
      case byte[] bytes -> List.of("bytes", HexFormat.of().formatHex(bytes));
      case List<?> items -> call("list", items.stream());
      case Map.Entry<?, ?> entry -> call("list", Stream.of(entry.getKey(), entry.getValue()));
      case Map<?, ?> map ->
          call("map", map.entrySet().stream().flatMap(e -> Stream.of(e.getKey(), e.getValue())));
      case BigInteger number -> List.of("int", number.toString());
      case Instant time -> time.toEpochMilli() / 1000.0;
      case Delay _, Later<?> _ -> null;
      case null, default -> value;
    };
  }

  static Object call(String name, Stream<?> args) {
    return Stream.concat(Stream.of(name), args.map(Driver::render)).toList();
  }

  static String kindOf(Throwable error) {
    if (error instanceof TesselException known) {
      return Pattern.compile("_?([A-Z])([A-Z]*)")
          .matcher(known.kind().name())
          .replaceAll(word -> word.group(1) + word.group(2).toLowerCase());
    }
    if (error instanceof PartlyLoaded) {
      return "PartlyLoaded by " + kindOf(error.getCause());
    }
    return error.getClass().getSimpleName().replaceFirst("Exception$", "");
  }

  static String messageOf(Throwable error) {
    return switch (error) {
      case InDoubtException doubt -> doubt.id();
      case PartlyLoaded load -> String.join(" ", load.inDoubt());
      case PartlyAltered alter -> String.join(" ", alter.inDoubt());
      default -> error.toString();
    };
  }

  static void run(Object id, Object expression) {
    Map<String, Object> reply = new HashMap<>(Map.of("id", id));
    try {
      reply.put("value", render(eval(null, expression)));
    } catch (Throwable error) {
      reply.put("error", kindOf(error));
      reply.put("message", messageOf(error));
    }
    commands.remove(id);
    System.out.writeBytes((JSON.valueToTree(reply) + "\n").getBytes(UTF_8));
  }

  public static void main(String[] args) throws IOException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = input.readLine()) != null; ) {
      List<Object> command = JSON.readValue(line, List.class);
      Thread thread = Thread.ofVirtual().unstarted(() -> run(command.get(0), command.get(1)));
      commands.put(command.get(0), thread);
      thread.start();
    }
  }
}
