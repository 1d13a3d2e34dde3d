package tessel.programs;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import tessel.Feed;
import tessel.Guard;
import tessel.Later;
import tessel.Range;
import tessel.TOrderedMap;
import tessel.TQueue;
import tessel.TVar;
import tessel.TWorkQueue;
import tessel.Tessel;
import tessel.Tx;
import tessel.TypeOf;

/** The Java part of the benchmark that clients/conformance/benchmark.py describes. */
public final class Transfers {
  private static final LongAdder DONE = new LongAdder();
  private static volatile boolean stopping;

  public record Bin(String sku, long aisle, long stock, double weight, boolean open) {
    Bin added(long amount) {
      return new Bin(sku, aisle, stock + amount, weight, open);
    }
  }

  static <T> void move(Tx tx, TVar<T> from, TVar<T> to, BiFunction<T, Long, T> added) {
    List<T> held = tx.readVars(List.of(from, to));
    from.write(tx, added.apply(held.get(0), -1L));
    to.write(tx, added.apply(held.get(1), 1L));
  }

  static Later<String> turnLater(Tx tx, TQueue<String> queue) {
    Later<String> item = tx.takeLater(List.of(queue));
    queue.pushResult(tx, item);
    return item;
  }

  static <T> void transferUntilStopped(
      Tessel tessel, List<TVar<T>> bins, BiFunction<T, Long, T> added, String work) {
    while (work.equals("transfers") && !stopping) {
      int from = ThreadLocalRandom.current().nextInt(bins.size());
      int to = (from + ThreadLocalRandom.current().nextInt(1, bins.size())) % bins.size();
      tessel.run(tx -> move(tx, bins.get(from), bins.get(to), added));
      DONE.increment();
    }
    TVar<Long> number =
        tessel.atomically(tx -> tx.lookup("transfers/number", new TypeOf<TVar<Long>>() {}));
    TQueue<String> queue =
        tessel.atomically(tx -> tx.lookup("transfers/queue", new TypeOf<TQueue<String>>() {}));
    TWorkQueue<String> jobs =
        tessel.atomically(tx -> tx.lookup("transfers/jobs", new TypeOf<TWorkQueue<String>>() {}));
    TOrderedMap<Long, Bin> lots =
        tessel.atomically(
            tx -> tx.lookup("transfers/lots", new TypeOf<TOrderedMap<Long, Bin>>() {}));
    String job = work.equals("jobs") ? tessel.atomically(queue::peek) : null;
    Feed feed = work.equals("feed") ? tessel.feed(null, lots) : null;
    while (feed != null && !stopping) {
      for (Feed.Transaction transaction : feed.next()) {
        transaction.changes().forEach(it -> it.value(Bin.class));
        DONE.increment();
      }
    }
    while (!stopping) {
      switch (work) {
        case "jobs" -> {
          tessel.run(tx -> jobs.put(tx, job));
          var claim = tessel.atomically(tx -> tx.claimLater(List.of(jobs), Duration.ofMinutes(1)));
          tessel.run(claim.get().lease()::finish);
        }
        case "range" -> tessel.run(tx -> lots.range(tx, Range.all()));
        case "scan" ->
            tessel.snapshot(s -> StreamSupport.stream(s.scan(lots).spliterator(), false).toList());
        case "number" -> tessel.run(tx -> number.modify(tx, it -> it + 1));
        case "number-later" -> tessel.atomically(tx -> number.addLater(tx, 1, Guard.NONE)).get();
        case "queue" -> tessel.run(tx -> queue.push(tx, queue.pop(tx)));
        case "queue-later" -> tessel.atomically(tx -> turnLater(tx, queue)).get();
        default -> throw new IllegalArgumentException(work);
      }
      DONE.increment();
    }
  }

  public static void main(String[] args) throws InterruptedException {
    if (args[2].equals("records")) {
      run(args, new TypeOf<TVar<List<TVar<Bin>>>>() {}, Bin::added);
    } else {
      run(args, new TypeOf<TVar<List<TVar<Long>>>>() {}, Long::sum);
    }
  }

  static <T> void run(String[] args, TypeOf<TVar<List<TVar<T>>>> type, BiFunction<T, Long, T> added)
      throws InterruptedException {
    Duration span = Duration.parse("PT" + args[1] + "S");
    try (Tessel tessel = Tessel.connect()) {
      List<TVar<T>> bins =
          tessel.atomically(tx -> tx.lookup("transfers/" + args[2], type).read(tx));
      List<Thread> callers =
          IntStream.range(0, Integer.parseInt(args[0]))
              .mapToObj(
                  _ ->
                      Thread.startVirtualThread(
                          () -> transferUntilStopped(tessel, bins, added, args[3])))
              .toList();
      for (int i = 0; i < 2; i++) {
        Thread.sleep(span);
        System.out.println(DONE.sum());
      }
      stopping = true;
      for (Thread caller : callers) {
        caller.join();
      }
    }
  }
}
